package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Producers whose first completed sequence is not 0. */
class RunStartTest {
  private static final String BACKFILL_DELAY_REASON =
      "a backfill's run starts after 10 s instead of 1 s";

  private final IngestFixture fixture = new IngestFixture();

  /** A window start under a minute behind the clock, for which the start delay is 1 s. */
  private final long recentMillis = fixture.scheduler.getEpochMillis() / 10_000 * 10_000 - 40_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 1_800_000_000_000L})
  void sealsEveryLiveWindowInTimeFromTheFirst(long firstSequence) {
    fixture.scheduler.runFor(9_900 - fixture.scheduler.getEpochMillis() % 10_000);
    for (int index = 0; index < 120; index++) {
      long nowMillis = fixture.scheduler.getEpochMillis();
      assertThat(fixture.postRows(createHeaders("a", firstSequence + index), nowMillis)).isEmpty();
      long sealedMillis = fixture.runAndGetSealed(100);
      if (fixture.scheduler.getEpochMillis() % 10_000 > 1_300 && index > 0) {
        assertThat(sealedMillis).isEqualTo(nowMillis / 10_000 * 10_000);
      }
    }
  }

  @Test
  void includesEarlierSequencesThatArriveWithinTheStartDelay() {
    fixture.postHistory(createHeaders("a", 8), 21, 22, 23, 24);
    fixture.scheduler.runFor(800);
    assertThat(fixture.postHistory(createHeaders("a", 7), 1, 2)).isEmpty();
    assertThat(fixture.runAndGetSealed(10_300)).isEqualTo(HISTORY_MILLIS + 20_000);
  }

  @Test
  void restartsTheStartDelayWithEachEarlierSequence() {
    for (int sequence = 4; sequence >= 0; sequence--) {
      int second = 10 * sequence + 1;
      assertThat(fixture.postHistory(createHeaders("a", sequence), second, second)).isEmpty();
      fixture.scheduler.runFor(700);
    }
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 40_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void waitsForAnEarlierSequenceWhoseBodyIsStillArriving(long sequence) {
    fixture.postHistory(createHeaders("a", sequence + 1), 21, 22, 23, 24);
    fixture.callGateway(
        1,
        (gateway, _) ->
            gateway
                .service()
                .registerRequest(IngestFixture.JOB_ID, createHeaders("a", sequence), true));
    assertThat(fixture.runAndGetSealed(8_000)).isZero();
    assertThat(fixture.postHistory(createHeaders("a", sequence), 1, 2)).isEmpty();
    assertThat(fixture.runAndGetSealed(sequence == 0 ? 200 : 2_200))
        .isEqualTo(HISTORY_MILLIS + 20_000);
  }

  @Test
  void waitsForAnEarlierSequenceAfterAnOutage() {
    fixture.postHistory(createHeaders("a", 1), 21, 22, 23, 24);
    fixture.scheduler.scheduleMillis(6_000, fixture.cluster.getBroker().addOutage(_ -> true));
    assertThat(fixture.runAndGetSealed(12_000)).isZero();
    assertThat(fixture.postHistory(createHeaders("a", 0), 1, 2)).isEmpty();
  }

  @Test
  void continuesTheRunAfterAnEarlierSequenceThatCameTooLate() {
    fixture.postHistory(createHeaders("a", 1), 21, 22, 23, 24);
    fixture.postHistory(createHeaders("a", 2), 25, 26);
    fixture.scheduler.runFor(12_000);
    assertThat(fixture.postHistory(createHeaders("a", 0), 1))
        .containsExactly(Rejection.Reason.LATE);
    fixture.postHistory(createHeaders("a", 3), 31, 32);
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 30_000);
  }

  @Test
  void followsARestartAtTheSameFirstSequence() {
    for (int sequence = 1; sequence < 5; sequence++) {
      fixture.postHistory(createHeaders("a", sequence), sequence, sequence);
    }
    fixture.scheduler.runFor(11_000);
    fixture.postHistory(createHeaders("a", 2), 21, 22);
    assertThat(fixture.postHistory(createHeaders("a", 1), 5, 6)).isEmpty();
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 20_000);
  }

  @Test
  void waitsForSequenceThatIsInFlightWhenStartDelayOfBackfillEnds() {
    fixture.postHistory(createHeaders("a", 2), 3, 4);
    fixture.scheduler.runFor(500);
    fixture.postHistory(createHeaders("a", 1), 1, 2);
    fixture.scheduler.runFor(9_000);
    fixture.postHistory(createHeaders("a", 4), 31, 32);
    fixture.scheduler.runFor(5_000);

    assertThat(fixture.postHistory(createHeaders("a", 3), 5, 6)).isEmpty();
  }

  @Test
  void acceptsFirstLiveBatchThatArrivesSecondsAfterSecond() {
    long nowMillis = fixture.scheduler.getEpochMillis();
    fixture.postRows(createHeaders("a", 1), nowMillis, nowMillis, nowMillis, nowMillis);
    fixture.scheduler.runFor(3_000);

    assertThat(fixture.postRows(createHeaders("a", 0), nowMillis - 11_000)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {600, 3_000, 8_000})
  void sealsFirstLiveWindowWithoutDelayIfSequenceZeroNeverArrives(long offsetMillis) {
    fixture.scheduler.runFor(10_000 + offsetMillis - fixture.scheduler.getEpochMillis() % 10_000);
    long endMillis = fixture.scheduler.getEpochMillis() / 10_000 * 10_000 + 10_000;
    for (long sequence = 1; fixture.scheduler.getEpochMillis() < endMillis + 600; sequence++) {
      long nowMillis = fixture.scheduler.getEpochMillis();
      fixture.postRows(createHeaders("a", sequence), nowMillis, nowMillis);
      fixture.scheduler.runFor(50);
    }

    assertThat(fixture.runAndGetSealed(100)).isEqualTo(endMillis);
  }

  @Test
  void startsRunAfterTenSecondsIfFirstWindowIsLong() {
    IngestFixture hourly =
        new IngestFixture(1, IngestFixture.planJob("producer_timeout: 60s", 3_600));
    long nowMillis = hourly.scheduler.getEpochMillis();
    hourly.postRows(createHeaders("a", 1), nowMillis, nowMillis);
    hourly.scheduler.runFor(10_500);

    assertThat(hourly.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  @Test
  void startsRunOfRecentRecordsAfterOneSecond() {
    assertRunStartsAfterOneSecond(recentMillis);
  }

  @Test
  @ExpectedToFail(value = BACKFILL_DELAY_REASON, withExceptions = AssertionError.class)
  void startsRunOfBackfillAfterOneSecond() {
    assertRunStartsAfterOneSecond(HISTORY_MILLIS);
  }

  @Test
  void startsRunOfRecentRecordsOnceSlowUploadIsCompleted() {
    assertRunStartsAfterSlowUpload(recentMillis);
  }

  @Test
  @ExpectedToFail(value = BACKFILL_DELAY_REASON, withExceptions = AssertionError.class)
  void startsRunOfBackfillOnceSlowUploadIsCompleted() {
    assertRunStartsAfterSlowUpload(HISTORY_MILLIS);
  }

  @Test
  void continuesRunOfRecentRecordsAfterSequenceThatIsThreeSecondsLate() {
    assertRunContinuesAfterLateSequence(recentMillis);
  }

  @Test
  @ExpectedToFail(value = BACKFILL_DELAY_REASON, withExceptions = AssertionError.class)
  void continuesRunOfBackfillAfterSequenceThatIsThreeSecondsLate() {
    assertRunContinuesAfterLateSequence(HISTORY_MILLIS);
  }

  @Test
  void followsRestartOfRecentRecordsAfterTwoSeconds() {
    assertRunRestartsAfterTwoSeconds(recentMillis);
  }

  @Test
  @ExpectedToFail(value = BACKFILL_DELAY_REASON, withExceptions = AssertionError.class)
  void followsRestartOfBackfillAfterTwoSeconds() {
    assertRunRestartsAfterTwoSeconds(HISTORY_MILLIS);
  }

  private void assertRunStartsAfterOneSecond(long baseMillis) {
    postRecords(8, baseMillis, 21, 22, 23, 24);
    fixture.scheduler.runFor(800);
    assertThat(postRecords(7, baseMillis, 1, 2)).isEmpty();
    assertThat(fixture.runAndGetSealed(1_300)).isEqualTo(baseMillis + 20_000);
  }

  private void assertRunStartsAfterSlowUpload(long baseMillis) {
    postRecords(8, baseMillis, 21, 22, 23, 24);
    fixture.callGateway(
        1,
        (gateway, _) ->
            gateway.service().registerRequest(IngestFixture.JOB_ID, createHeaders("a", 7), true));
    assertThat(fixture.runAndGetSealed(8_000)).isZero();
    assertThat(postRecords(7, baseMillis, 1, 2)).isEmpty();
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(baseMillis + 20_000);
  }

  private void assertRunContinuesAfterLateSequence(long baseMillis) {
    postRecords(1, baseMillis, 21, 22, 23, 24);
    postRecords(2, baseMillis, 25, 26);
    fixture.scheduler.runFor(3_000);
    assertThat(postRecords(0, baseMillis, 1)).containsExactly(Rejection.Reason.LATE);
    postRecords(3, baseMillis, 31, 32);
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(baseMillis + 30_000);
  }

  private void assertRunRestartsAfterTwoSeconds(long baseMillis) {
    for (int sequence = 1; sequence < 5; sequence++) {
      postRecords(sequence, baseMillis, sequence, sequence);
    }
    fixture.scheduler.runFor(2_000);
    postRecords(2, baseMillis, 21, 22);
    assertThat(postRecords(1, baseMillis, 5, 6)).isEmpty();
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(baseMillis + 20_000);
  }

  private List<Rejection.Reason> postRecords(
      long sequence, long baseMillis, long... offsetSeconds) {
    return fixture.postRows(
        createHeaders("a", sequence),
        LongStream.of(offsetSeconds).map(seconds -> baseMillis + seconds * 1_000).toArray());
  }

  /** Until sequence 0 arrives, this equals a run from 1; see journal/proof-watermarks.md. */
  @ParameterizedTest
  @CsvSource({"'allowed_lateness: 2m', 0", "'', 1"})
  void acceptsFirstLiveBatchAfterWindowOfSecondIsDueOnlyWithLateness(
      String setting, int lateCount) {
    IngestFixture job = new IngestFixture(1, IngestFixture.planJob(setting, 10));
    job.scheduler.runFor(19_000 - job.scheduler.getEpochMillis() % 10_000);
    long nowMillis = job.scheduler.getEpochMillis();
    job.postRows(createHeaders("a", 1), nowMillis, nowMillis, nowMillis, nowMillis);
    job.scheduler.runFor(2_000);
    job.postRows(createHeaders("a", 2), nowMillis + 2_000, nowMillis + 2_000);
    job.scheduler.runFor(1_000);

    assertThat(job.postRows(createHeaders("a", 0), nowMillis - 1_000))
        .isEqualTo(Collections.nCopies(lateCount, Rejection.Reason.LATE));
    assertThat(job.listCountedKeys()).hasSize(7 - lateCount);
  }
}
