package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small batches that alternate between old and current event times. */
class AlternatingTimesTest {
  private static final long SLOW_CLOCK_LAG_MILLIS = 7_200_000;

  private final IngestFixture fixture = new IngestFixture();
  private long nextSequence;

  @Test
  @ExpectedToFail(
      value = "no two consecutive batches agree on the current time",
      withExceptions = AssertionError.class)
  void closesCurrentWindowsIfSlowClockSendsEverySecondRecord() {
    assertCurrentWindowsClose(1, false);
  }

  @Test
  @ExpectedToFail(
      value = "each old batch discards the jump to the current time",
      withExceptions = AssertionError.class)
  void closesCurrentWindowsIfSlowClockSendsEverySecondBatch() {
    assertCurrentWindowsClose(3, true);
  }

  @Test
  @ExpectedToFail(
      value = "no two consecutive batches agree on the current time",
      withExceptions = AssertionError.class)
  void closesCurrentWindowsIfNamedProducerAlternatesSingleRecords() {
    assertCurrentWindowsClose(1, true);
  }

  @Test
  @ExpectedToFail(
      value = "each old batch discards the jump to the current time",
      withExceptions = AssertionError.class)
  void closesCurrentWindowsIfAnonymousProducerAlternatesBatchesOfTwo() {
    assertCurrentWindowsClose(2, false);
  }

  @Test
  @ExpectedToFail(
      value = "each old batch discards the jump to the current time",
      withExceptions = AssertionError.class)
  void closesCurrentWindowsIfNamedProducerAlternatesBatchesOfTwo() {
    assertCurrentWindowsClose(2, true);
  }

  @Test
  @ExpectedToFail(
      value = "each old batch discards the jump to the current time",
      withExceptions = AssertionError.class)
  void closesCurrentWindowsIfAnonymousProducerAlternatesBatchesOfThree() {
    assertCurrentWindowsClose(3, false);
  }

  @Test
  @ExpectedToFail(
      value = "the current record counts as an outlier",
      withExceptions = AssertionError.class)
  void turnsLiveIfEachBatchHasOneOldAndOneCurrentRecord() {
    assertMixedBatchesTurnJobLive(false);
  }

  @Test
  @ExpectedToFail(
      value = "the current record counts as an outlier",
      withExceptions = AssertionError.class)
  void turnsLiveIfEachBatchOfNamedProducerHasOneOldAndOneCurrentRecord() {
    assertMixedBatchesTurnJobLive(true);
  }

  @Test
  @ExpectedToFail(
      value = "no two consecutive batches agree on the current time",
      withExceptions = AssertionError.class)
  void turnsLiveAlthoughTwoSlowClocksAndAStoppedOneDiffer() {
    for (int step = 0; step < 90; step++) {
      long lagMillis = SLOW_CLOCK_LAG_MILLIS / (1 + step % 3);
      postTimes(false, step % 3 == 0 ? HISTORY_MILLIS : getNowMillis() - lagMillis);
      postTimes(false, getNowMillis());
      fixture.scheduler.runFor(400);
    }

    assertThat(fixture.getStatus(1).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  @ParameterizedTest
  @CsvSource({"1, false, 600", "1, true, 600", "2, false, 90000", "2, true, 90000"})
  void acceptsBackfillThatGainsOnTheClock(int recordCount, boolean isNamed, long stepMillis) {
    for (int step = 0; step < 300; step++) {
      assertThat(postRecords(isNamed, recordCount, HISTORY_MILLIS + step * stepMillis)).isEmpty();
      postTimes(isNamed, getNowMillis());
      fixture.scheduler.runFor(400);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "4, 1"})
  void acceptsSlowBackfillThatHasMostOfTheRecords(int recordCount, int batchCount) {
    for (int step = 0; step < 300; step++) {
      for (int batch = 0; batch < batchCount; batch++) {
        assertThat(postRecords(false, recordCount, HISTORY_MILLIS + step * 100)).isEmpty();
      }
      postTimes(false, getNowMillis());
      fixture.scheduler.runFor(400);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void acceptsSortedBackfillThatIsSlowerThanTheClock(int recordCount, boolean isNamed) {
    for (int step = 0; step < 300; step++) {
      assertThat(postRecords(isNamed, recordCount, HISTORY_MILLIS + step * 100)).isEmpty();
      assertThat(postTimes(isNamed, getNowMillis())).isEmpty();
      fixture.scheduler.runFor(400);
    }
  }

  @Test
  void keepsHoldOfAnotherProducersBackfill() {
    for (int step = 0; step < 150; step++) {
      if (step % 10 == 0) {
        assertThat(postRecords(true, 2, getNowMillis() - 2 * SLOW_CLOCK_LAG_MILLIS)).isEmpty();
      }
      postTimes(false, getNowMillis() - SLOW_CLOCK_LAG_MILLIS);
      postTimes(false, getNowMillis());
      fixture.scheduler.runFor(400);
    }

    assertThat(fixture.getStatus(1).mode()).isEqualTo(IngestStatus.Mode.BACKFILL);
  }

  private void assertCurrentWindowsClose(int recordCount, boolean isNamed) {
    for (int step = 0; step < 80; step++) {
      postRecords(isNamed, recordCount, getNowMillis() - SLOW_CLOCK_LAG_MILLIS);
      assertThat(postRecords(isNamed, recordCount, getNowMillis())).isEmpty();
      fixture.scheduler.runFor(400);
    }

    assertThat(fixture.getStatus(1).mode()).isEqualTo(IngestStatus.Mode.LIVE);
    long endMillis = getNowMillis();
    assertThat(fixture.runAndGetSealed(12_000)).isGreaterThan(endMillis);
  }

  private void assertMixedBatchesTurnJobLive(boolean isNamed) {
    for (int step = 0; step < 80; step++) {
      postTimes(isNamed, getNowMillis() - SLOW_CLOCK_LAG_MILLIS, getNowMillis());
      fixture.scheduler.runFor(400);
    }

    assertThat(fixture.getStatus(1).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  private long getNowMillis() {
    return fixture.scheduler.getEpochMillis();
  }

  private List<Rejection.Reason> postRecords(boolean isNamed, int recordCount, long timeMillis) {
    return postTimes(isNamed, LongStream.generate(() -> timeMillis).limit(recordCount).toArray());
  }

  private List<Rejection.Reason> postTimes(boolean isNamed, long... times) {
    return fixture.postRows(isNamed ? createHeaders("a", nextSequence++) : null, times);
  }
}
