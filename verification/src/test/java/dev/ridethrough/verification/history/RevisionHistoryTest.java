package dev.ridethrough.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.history.RevisionHistory.Revision;
import dev.ridethrough.verification.history.RevisionHistory.SentRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevisionHistoryTest {
  private static final long END_MILLIS = 2_000;
  private static final long ON_TIME_ID = 1;
  private static final long LATE_ID = 2;
  private static final long REJECTED_ID = 3;
  private static final long UNSENT_ID = 4;

  private final Violations violations = new Violations(_ -> {});
  private final RevisionHistory history = new RevisionHistory(10_000, 1_000, violations);
  private long version;

  @BeforeEach
  void addRecords() {
    history.addRecord(END_MILLIS, new SentRecord(ON_TIME_ID, true, 1_000, 1_000));
    history.addRecord(END_MILLIS, new SentRecord(LATE_ID, true, 3_000, 3_000));
    history.addRecord(END_MILLIS, new SentRecord(REJECTED_ID, false, 12_500, 12_500));
  }

  @Test
  void acceptsGrowingRevisions() {
    addRevision(2_600, 0, false, ON_TIME_ID);
    addRevision(6_000, 1, false, ON_TIME_ID, LATE_ID);
    addRevision(13_000, 1, true, ON_TIME_ID, LATE_ID);
    assertThat(checkHistory()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {LATE_ID, REJECTED_ID, UNSENT_ID})
  void detectsRepeatedRejectedOrUnsentRecord(long extraId) {
    addRevision(4_000, 0, true, ON_TIME_ID, LATE_ID, extraId);
    assertThat(checkHistory()).containsExactly(Promise.REVISION_COUNTS_ITS_RECORDS);
  }

  @Test
  void detectsFirstRevisionWithoutOnTimeRecord() {
    addRevision(2_600, 0, false);
    addRevision(4_000, 1, true, ON_TIME_ID, LATE_ID);
    assertThat(checkHistory()).containsExactly(Promise.REVISION_COUNTS_ITS_RECORDS);
  }

  @Test
  void detectsRevisionThatDropsRecordOfEarlierOne() {
    addRevision(4_000, 1, false, ON_TIME_ID, LATE_ID);
    addRevision(5_000, 2, false, ON_TIME_ID);
    addRevision(13_000, 3, true, ON_TIME_ID, LATE_ID);
    assertThat(checkHistory()).containsExactly(Promise.REVISION_COUNTS_ITS_RECORDS);
  }

  @Test
  void detectsFinalVersionWithoutLateRecord() {
    addRevision(13_000, 0, true, ON_TIME_ID);
    assertThat(checkHistory()).contains(Promise.REVISION_COUNTS_ITS_RECORDS);
  }

  @Test
  void detectsWindowThatNeverBecomesFinal() {
    addRevision(4_000, 1, false, ON_TIME_ID, LATE_ID);
    assertThat(checkHistory()).containsExactly(Promise.FINAL_RESULT_FOLLOWS);
  }

  @Test
  void detectsLateRecordThatWaitsForFinalVersion() {
    addRevision(13_000, 1, true, ON_TIME_ID, LATE_ID);
    assertThat(checkHistory()).containsExactly(Promise.REVISION_FOLLOWS);
  }

  @Test
  void limitsRevisionAndFinalVersionToFiveMinutesAfterRepair() {
    addRevision(320_001, 1, true, ON_TIME_ID, LATE_ID);
    assertThat(checkHistory(new FaultPeriod("loss", 3_000, 20_001, 30_000, false))).isEmpty();
    assertThat(checkHistory(new FaultPeriod("loss", 3_000, 20_000, 30_000, false)))
        .containsExactly(Promise.REVISION_FOLLOWS, Promise.FINAL_RESULT_FOLLOWS);
  }

  private void addRevision(long receivedAtMillis, long revision, boolean isFinal, long... ids) {
    Map<Long, Long> countsById = new HashMap<>();
    for (long id : ids) {
      countsById.merge(id, 1L, Long::sum);
    }
    history.addRevision(
        END_MILLIS, new Revision(++version, revision, isFinal, countsById), receivedAtMillis);
  }

  private Set<Promise> checkHistory(FaultPeriod... faults) {
    history.checkContents();
    history.checkDelays(List.of(faults));
    return violations.getCounts().keySet();
  }
}
