package dev.ridethrough.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.generator.BatchOutcome;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IngestHistoryTest {
  private static final BitSet FIRST_ROW = BitSet.valueOf(new long[] {1});

  private final Violations violations = new Violations(_ -> {});
  private final RequestHistory requests = new RequestHistory();
  private final IngestHistory history =
      new IngestHistory(violations, requests, 0, 2, sequence -> 100 * sequence - 100);

  @Test
  void detectsUnaccountedRecords() {
    history.recordOutcome(
        new BatchOutcome(0, 0, false, 10, 9, new BitSet(), Set.of(), false, 0, 50));
    assertThat(violations.getCounts()).containsOnlyKeys(Promise.ANSWER_ACCOUNTS_FOR_EVERY_RECORD);
  }

  @Test
  void detectsRejectedRepetition() {
    history.recordOutcome(
        new BatchOutcome(0, 0, true, 10, 9, FIRST_ROW, Set.of("late"), false, 0, 50));
    assertThat(violations.getCounts()).containsOnlyKeys(Promise.RETRY_GETS_SAME_ANSWER);
  }

  @Test
  void detectsLateRejectionAfterOutageOfAllIngest() {
    recordRejection("late", 60_000);
    assertThat(violations.getCounts()).containsOnlyKeys(Promise.HELD_RECORD_IS_ON_TIME);
  }

  @Test
  void allowsLateRejectionAfterProducerTimeout() {
    for (int second = 0; second < 11; second++) {
      history.recordOutcome(
          new BatchOutcome(
              1, second, false, 10, 10, new BitSet(), Set.of(), false, 0, second * 1_000L));
    }
    recordRejection("late", 11_000);
    assertThat(violations.getCounts()).isEmpty();
    assertThat(history.findRejection(0, 0)).isPresent();
  }

  @Test
  void detectsLateRejectionOnceProducerHasCaughtUpAfterTimeout() {
    for (int second = 0; second < 11; second++) {
      recordAcknowledgement(1, second, second * 1_000L);
    }
    for (int sequence = 0; sequence < 50; sequence++) {
      recordAcknowledgement(0, sequence, 11_000 + sequence);
    }
    history.recordOutcome(
        new BatchOutcome(0, 50, false, 10, 9, FIRST_ROW, Set.of("late"), false, 11_050, 11_050));
    for (int sequence = 51; sequence < 111; sequence++) {
      recordAcknowledgement(0, sequence, 11_000 + sequence);
    }
    assertThat(violations.getCounts()).isEmpty();

    history.recordOutcome(
        new BatchOutcome(0, 111, false, 10, 9, FIRST_ROW, Set.of("late"), false, 11_200, 13_000));
    assertThat(violations.getCounts()).containsOnlyKeys(Promise.HELD_RECORD_IS_ON_TIME);
  }

  @Test
  void detectsUnknownReasonInAnswer() {
    recordRejection(BatchOutcome.UNKNOWN_REASON, 50);
    assertThat(violations.getCounts()).containsOnlyKeys(Promise.VALID_RECORD_IS_ACCEPTED);
  }

  @Test
  void detectsUnansweredAnonymousBatchWithoutFault() {
    Set<String> reasons = Set.of(BatchOutcome.UNKNOWN_REASON);
    history.recordOutcome(new BatchOutcome(2, 0, false, 1, 0, FIRST_ROW, reasons, true, 0, 50));
    requests.checkRequests(List.of(), false, violations);
    assertThat(violations.getCounts()).containsOnlyKeys(Promise.REQUEST_IS_ANSWERED);
  }

  @Test
  void allowsLateRejectionOfAnonymousProducer() {
    history.recordOutcome(
        new BatchOutcome(2, 0, false, 10, 9, FIRST_ROW, Set.of("late"), false, 0, 50));
    assertThat(violations.getCounts()).isEmpty();
  }

  @Test
  void allowsFutureRejectionOnlyUnderClockFault() {
    history.setClockFaultInjected(true);
    recordRejection("future", 50);
    assertThat(violations.getCounts()).isEmpty();
    history.setClockFaultInjected(false);
    recordRejection("future", 50);
    assertThat(violations.getCounts()).containsOnlyKeys(Promise.VALID_RECORD_IS_ACCEPTED);
  }

  private void recordAcknowledgement(int producerIndex, long sequence, long timeMillis) {
    history.recordOutcome(
        new BatchOutcome(
            producerIndex,
            sequence,
            false,
            10,
            10,
            new BitSet(),
            Set.of(),
            false,
            timeMillis,
            timeMillis));
  }

  private void recordRejection(String reason, long answeredAtMillis) {
    history.recordOutcome(
        new BatchOutcome(0, 0, false, 10, 9, FIRST_ROW, Set.of(reason), true, 0, answeredAtMillis));
  }
}
