package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.core.block.Rejection.Reason.LATE;
import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BackfillClosingTest {
  private final IngestFixture fixture = new IngestFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesInOrderInputByEventTimeWithoutRejectingIt(boolean isNamed) {
    for (int batch = 0; batch < 20; batch++) {
      ProducerHeaders headers = isNamed ? createHeaders("a", batch) : null;
      assertThat(fixture.postHistory(headers, LongStream.range(batch * 7, batch * 7 + 7).toArray()))
          .isEmpty();
    }
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 130_000);
    assertThat(fixture.listCountedKeys()).hasSize(140);
    assertThat(fixture.postHistory(null, 129, 130)).containsExactly(LATE);
  }

  @Test
  void closesSparseOneRecordBatches() {
    LongStream.range(0, 5).forEach(hour -> fixture.postHistory(null, hour * 3_600 + 1));
    assertThat(fixture.runAndGetSealed(2_300)).isEqualTo(HISTORY_MILLIS + 3 * 3_600_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {30, 3_600, 86_400})
  void ignoresOneRecordWithAWrongClock(long wrongSeconds) {
    IngestFixture.Batch lone =
        fixture.createBatch(createHeaders("b", 0), HISTORY_MILLIS + wrongSeconds * 1_000);
    fixture.postBatch(0, lone);
    fixture.postBatch(1, lone);
    fixture.scheduler.runFor(2_000);
    assertThat(fixture.postHistory(null, 1, 2, 3)).isEmpty();
    assertThat(fixture.postHistory(null, 4, wrongSeconds, 5)).isEmpty();
    assertThat(fixture.postHistory(null, 6)).isEmpty();
    assertThat(fixture.postHistory(null, wrongSeconds)).isEmpty();
    fixture.scheduler.runFor(5_000);
    assertThat(fixture.postHistory(null, 7)).isEmpty();
    assertThat(fixture.runAndGetSealed(30_000)).isLessThanOrEqualTo(HISTORY_MILLIS);
    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.BACKFILL);
  }

  @Test
  void ignoresOneNearbyWrongRecordInEveryBatch() {
    for (int second = 0; second < 8; second++) {
      assertThat(fixture.postHistory(null, second, second + 30, second + 1)).isEmpty();
    }
    assertThat(fixture.runAndGetSealed(1_000)).isEqualTo(HISTORY_MILLIS);
  }

  @Test
  void countsALoneNearbyRecordOnceInputHasStopped() {
    fixture.postHistory(null, 1, 2, 3, 11);
    assertThat(fixture.runAndGetSealed(9_000)).isEqualTo(HISTORY_MILLIS);
    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(HISTORY_MILLIS + 10_000);
  }

  @Test
  void countsALoneRecordInTheNextLongWindowOnceInputHasStopped() {
    IngestFixture longWindow = new IngestFixture(1, IngestFixture.planJob("", 10, 90));
    longWindow.postHistory(createHeaders("a", 0), 1, 2, 3);
    longWindow.postHistory(createHeaders("a", 1), 121);
    assertThat(longWindow.runAndGetSealed(9_000)).isEqualTo(HISTORY_MILLIS);
    assertThat(longWindow.runAndGetSealed(3_000)).isEqualTo(HISTORY_MILLIS + 120_000);
  }

  @Test
  void rejectsARowOnlyAfterAWindowThatHoldsItHasClosed() {
    IngestFixture mixed = new IngestFixture(1, IngestFixture.planJob("", 4, 6));
    mixed.awaitResult(mixed.closeWindows(0, HISTORY_MILLIS + 11_000));
    assertThat(mixed.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 8_000);
    assertThat(mixed.postHistory(null, 7)).containsExactly(LATE);
    assertThat(mixed.postHistory(null, 8)).isEmpty();
  }

  @Test
  void holdsWindowsForAMissingSequence() {
    fixture.postHistory(createHeaders("a", 0), 1, 2);
    fixture.postHistory(createHeaders("a", 2), 31, 32);
    assertThat(fixture.runAndGetSealed(5_000)).isEqualTo(HISTORY_MILLIS);
    assertThat(fixture.getStatus(1).holdingProducer()).isEqualTo("a");
    assertThat(fixture.postHistory(createHeaders("a", 1), 3, 4)).isEmpty();
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 30_000);
  }

  @Test
  void followsAProducerThatRestartsAtSequenceZero() {
    IntStream.range(0, 5).forEach(i -> fixture.postHistory(createHeaders("a", i), i, i));
    fixture.postHistory(createHeaders("a", 1), 21, 22);
    assertThat(fixture.postHistory(createHeaders("a", 0), 5, 6)).isEmpty();
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 20_000);
    assertThat(fixture.listCountedKeys()).hasSize(14);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresThreeConsecutiveRecordsWithTheCurrentTime(boolean isOneBatch) {
    long nowMillis = fixture.scheduler.getEpochMillis();
    fixture.postHistory(null, 1, 2, 3, 4);
    if (isOneBatch) {
      fixture.postRows(null, HISTORY_MILLIS + 5_000, nowMillis, nowMillis, nowMillis);
    } else {
      LongStream.range(0, 3).forEach(offset -> fixture.postRows(null, nowMillis + offset));
    }
    fixture.scheduler.runFor(800);
    assertThat(fixture.postHistory(null, 6)).isEmpty();
    assertThat(fixture.postHistory(null, 11, 12)).isEmpty();
    assertThat(fixture.runAndGetSealed(30_000)).isEqualTo(HISTORY_MILLIS + 10_000);
    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.BACKFILL);
  }

  @Test
  void ignoresALoneCurrentFirstRecordJustBeforeItsWindowIsDue() {
    fixture.scheduler.runFor(10_400 - fixture.scheduler.getEpochMillis() % 10_000);
    fixture.postRows(null, fixture.scheduler.getEpochMillis() - 500);
    fixture.scheduler.runFor(800);
    assertThat(fixture.postHistory(null, 1, 2, 3, 4)).isEmpty();
    assertThat(fixture.runAndGetSealed(30_000)).isEqualTo(HISTORY_MILLIS);
  }

  @Test
  void keepsAJumpWhenOnlyAnEarlierSequenceOrAnotherProducerIsBehindIt() {
    fixture.postHistory(createHeaders("a", 0), 1, 2, 3, 4);
    fixture.postHistory(createHeaders("a", 2), 3_601, 3_602);
    fixture.postHistory(null, 5, 6);
    assertThat(fixture.postHistory(createHeaders("a", 1), 7, 8)).isEmpty();
    assertThat(fixture.runAndGetSealed(1_300)).isEqualTo(HISTORY_MILLIS + 3_600_000);
  }

  @Test
  void releasesWindowsWhenTheHolderIsDeleted() {
    fixture.postHeartbeat("slow", HISTORY_MILLIS + 12_000);
    fixture.postHistory(null, 13, 41, 42);
    assertThat(fixture.runAndGetSealed(1_000)).isEqualTo(HISTORY_MILLIS + 10_000);
    fixture.<IngestStatus>callGateway(
        1,
        (gateway, callback) ->
            gateway
                .service()
                .deleteProducer(IngestFixture.JOB_ID, new ProducerKey("slow"), callback));
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 40_000);
  }

  @Test
  void releasesWindowsWhenAWatermarkStandsStillDespiteHeartbeats() {
    fixture.postHeartbeat("slow", HISTORY_MILLIS);
    fixture.postHistory(null, 1, 41, 42);
    assertThat(fixture.runAndGetSealed(9_500)).isEqualTo(HISTORY_MILLIS);
    fixture.postHeartbeat("slow", HISTORY_MILLIS);
    assertThat(fixture.runAndGetSealed(1_200)).isEqualTo(HISTORY_MILLIS + 40_000);
  }

  @Test
  void ignoresAProducerThatIsBehindClosedWindows() {
    fixture.postHistory(null, 21, 22);
    assertThat(fixture.postHistory(createHeaders("backlog", 0), 1, 2)).containsExactly(LATE, LATE);
    fixture.postHistory(null, 41, 42);
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 40_000);
    assertThat(fixture.getStatus(0).producers().getFirst().state())
        .isEqualTo(IngestStatus.HoldState.BEHIND);
  }

  @Test
  void appendsNothingWhileIdle() {
    fixture.postHistory(createHeaders("a", 0), 1, 21, 22);
    fixture.scheduler.runFor(12_000);
    long appendCount = fixture.getAppendCount();
    fixture.scheduler.runFor(60_000);
    assertThat(fixture.getAppendCount()).isEqualTo(appendCount);
  }

  @Test
  void ignoresRecordsWithCurrentTimeIfBackfillContinuesSecondsLater() {
    int recordCount = 4;
    fixture.postHistory(null, 1, 2, 3, 4);
    fixture.postRows(
        null, LongStream.generate(fixture.scheduler::getEpochMillis).limit(recordCount).toArray());
    fixture.scheduler.runFor(8_000);

    assertThat(fixture.postHistory(null, 5, 11, 12)).isEmpty();
    assertThat(fixture.runAndGetSealed(30_000)).isEqualTo(HISTORY_MILLIS + 10_000);
  }

  @Test
  void turnsLiveAlthoughOneMeterKeepsSendingOldRecords() {
    fixture.postHistory(null, 1, 2, 3, 4);
    for (int second = 0; second < 30; second++) {
      fixture.postRows(
          null, LongStream.generate(fixture.scheduler::getEpochMillis).limit(4).toArray());
      fixture.scheduler.runFor(1_000);
      if (second % 5 == 4) {
        long oldMillis = fixture.scheduler.getEpochMillis() - 7_200_000;
        fixture.postRows(null, oldMillis, oldMillis);
      }
    }

    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  @Test
  void closesWindowsIfEveryBatchEndsWithCurrentTimestamps() {
    for (long sequence = 0; sequence < 8; sequence++) {
      long timeMillis = HISTORY_MILLIS + sequence * 30_000;
      fixture.postRows(
          new ProducerHeaders("a", sequence, null),
          LongStream.range(0, 52)
              .map(row -> row < 50 ? timeMillis : fixture.scheduler.getEpochMillis())
              .toArray());
    }

    assertThat(fixture.runAndGetSealed(2_000))
        .isBetween(HISTORY_MILLIS + 180_000, HISTORY_MILLIS + 210_000);
  }

  @Test
  void turnsLiveWhenNothingContradictsJumpToCurrentTime() {
    fixture.postHistory(null, 1, 2, 3, 4);
    for (int second = 0; second < 11; second++) {
      fixture.postRows(
          null, LongStream.generate(fixture.scheduler::getEpochMillis).limit(4).toArray());
      fixture.scheduler.runFor(1_000);
    }

    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  @Test
  void acceptsBackfillAfterFourRecordsWithWrongPastTime() {
    fixture.postHistory(createHeaders("a", 0), 1, 2, 3_600, 3_600, 3_600, 3_600);

    assertThat(fixture.postHistory(createHeaders("a", 1), 3, 4)).isEmpty();
  }

  @Test
  void takesNoRepeatOfAWrongBatchAsItsConfirmation() {
    fixture.postHistory(createHeaders("a", 0), 1, 2, 3, 4);
    long nowMillis = fixture.scheduler.getEpochMillis();
    IngestFixture.Batch wrongBatch =
        fixture.createBatch(createHeaders("a", 1), nowMillis, nowMillis, nowMillis, nowMillis);
    List.of(fixture.sendBatch(0, wrongBatch), fixture.sendBatch(1, wrongBatch))
        .forEach(fixture::awaitResult);
    fixture.postBatch(1, wrongBatch);

    assertThat(fixture.postHistory(createHeaders("a", 2), 5, 11, 12)).isEmpty();
    assertThat(fixture.runAndGetSealed(30_000)).isEqualTo(HISTORY_MILLIS + 10_000);
  }

  @Test
  void ignoresEachBatchWithCurrentTimeWhileBackfillGainsOnTheClock() {
    for (long seconds = 0; seconds < 1_000; seconds += 200) {
      assertThat(fixture.postHistory(null, LongStream.range(seconds, seconds + 200).toArray()))
          .isEmpty();
      fixture.postRows(
          null, LongStream.generate(fixture.scheduler::getEpochMillis).limit(100).toArray());
      fixture.scheduler.runFor(8_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 14", "2, 14", "4, 1"})
  void turnsLiveAlthoughASlowClockSendsBetweenAllCurrentBatches(int recordCount, int maxSeconds) {
    for (int second = 0; second <= maxSeconds + 1; second += 2) {
      long oldMillis = fixture.scheduler.getEpochMillis() - 7_200_000;
      fixture.postRows(null, oldMillis, oldMillis);
      for (int count = 0; count < 2; count += recordCount) {
        fixture.postRows(
            null,
            LongStream.generate(fixture.scheduler::getEpochMillis).limit(recordCount).toArray());
      }
      fixture.scheduler.runFor(2_000);
    }

    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "50, false", "50, true"})
  void turnsLiveWithinTwoSecondsIfFirstBatchHasOneStaleRecord(int currentCount, boolean isNamed) {
    fixture.postRows(
        isNamed ? createHeaders("a", 0) : null,
        LongStream.rangeClosed(0, currentCount)
            .map(row -> row == 0 ? HISTORY_MILLIS : fixture.scheduler.getEpochMillis())
            .toArray());
    fixture.scheduler.runFor(1_400);

    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  @Test
  void closesWindowsAtOnceAfterUploadOfTheLastSixHours() {
    long startMillis = fixture.scheduler.getEpochMillis() - 6 * 3_600_000;
    fixture.postRows(
        null, LongStream.rangeClosed(0, 72).map(row -> startMillis + row * 300_000).toArray());

    assertThat(fixture.runAndGetSealed(200)).isGreaterThan(startMillis + 5 * 3_600_000);
  }

  /** Up to the last request, this equals a finished backfill with a gap and one older record. */
  @Test
  void acceptsBackfillThatPausesOneRecordAfterBatchWithWrongPastTime() {
    fixture.postHistory(null, 1, 2, 3, 4);
    fixture.postHistory(null, 3_601, 3_602, 3_603, 3_604);
    fixture.postHistory(null, 5);
    fixture.scheduler.runFor(60_000);

    assertThat(fixture.postHistory(null, 6)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a backfill's lone last record far ahead closes no window",
      withExceptions = AssertionError.class)
  void closesWindowsBeforeLoneLastRecordFarAhead() {
    fixture.postHistory(null, 1, 2);
    fixture.postHistory(null, 3_601);

    assertThat(fixture.runAndGetSealed(60_000)).isGreaterThan(HISTORY_MILLIS);
  }

  /** Without a mode, this equals correct input after a gap; see journal/proof-watermarks.md. */
  @ParameterizedTest
  @CsvSource({"'mode: backfill', 0", "'', 2"})
  void acceptsBackfillThatPausesAfterRecordsWithWrongTimeOnlyInBackfillMode(
      String setting, int lateCount) {
    IngestFixture job = new IngestFixture(1, IngestFixture.planJob(setting, 10));
    job.postHistory(createHeaders("a", 0), 1, 2, 3_600, 3_600, 3_600, 3_600);
    job.scheduler.runFor(2_000);

    assertThat(job.postHistory(createHeaders("a", 1), 3, 4))
        .isEqualTo(Collections.nCopies(lateCount, LATE));
    assertThat(job.listCountedKeys()).hasSize(8 - lateCount);
  }

  @Test
  @ExpectedToFail(
      value = "an older record after a gap equals correct input after a batch with wrong times",
      withExceptions = AssertionError.class)
  void closesWindowsBeforeGapWhenOlderRecordFollowsLastBatch() {
    fixture.postHistory(null, 1, 2, 3, 4);
    fixture.postHistory(null, 3_601, 3_602, 3_603, 3_604);
    fixture.postHistory(null, 5);

    assertThat(fixture.runAndGetSealed(60_000)).isGreaterThan(HISTORY_MILLIS);
  }
}
