package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A named producer without {@code Producer-Watermark}, whose batches share one event time. */
class EqualTimesTest {
  private IngestFixture fixture = new IngestFixture();
  private long nextSequence;

  @Test
  void keepsHoldOfBackfillWhileItStoresRows() {
    sendEqualTimes(1);
    fixture.postHistory(null, 41, 42);

    assertThat(sendEqualTimes(590)).isEmpty();
    assertThat(fixture.runAndGetSealed(12_000)).isEqualTo(HISTORY_MILLIS + 40_000);
  }

  @Test
  void endsHoldOfStoppedClockAfterSixtyTimeouts() {
    sendEqualTimes(1);
    fixture.postHistory(null, 41, 42);

    sendEqualTimes(615);

    assertThat(fixture.runAndGetSealed(0)).isEqualTo(HISTORY_MILLIS + 40_000);
  }

  @Test
  void endsHoldAfterOneTimeoutIfSequenceIsMissing() {
    sendEqualTimes(1);
    fixture.postHistory(null, 41, 42);
    nextSequence++;

    sendEqualTimes(12);

    assertThat(fixture.getStatus(0).producers().getFirst().nextSequence()).isGreaterThan(2);
  }

  @Test
  void turnsLiveBesideStoppedClockOnceOtherRecordsAreCurrent() {
    sendEqualTimesBesideCurrentRows();

    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  @Test
  void turnsLiveBesideStoppedClockIfCurrentRecordsAreMinutesApart() {
    fixture = new IngestFixture(1, IngestFixture.planJob("producer_timeout: 90s", 10));
    sendEqualTimes(3);
    for (int index = 0; index < 3; index++) {
      fixture.postRows(
          null, LongStream.generate(fixture.scheduler::getEpochMillis).limit(4).toArray());
      sendEqualTimes(80);
    }

    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  @Test
  @ExpectedToFail(
      value = "beside current records, such a backfill is indistinguishable from a stopped clock",
      withExceptions = AssertionError.class)
  void keepsHoldOfBackfillBesideCurrentRecords() {
    sendEqualTimesBesideCurrentRows();

    assertThat(sendEqualTimes(1)).isEmpty();
  }

  private void sendEqualTimesBesideCurrentRows() {
    for (int second = 0; second < 14; second++) {
      sendEqualTimes(1);
      fixture.postRows(
          null, LongStream.generate(fixture.scheduler::getEpochMillis).limit(4).toArray());
    }
  }

  /** Sends one batch each second, and returns the rejections of the last. */
  private List<Rejection.Reason> sendEqualTimes(int batchCount) {
    List<Rejection.Reason> rejections = List.of();
    for (int index = 0; index < batchCount; index++) {
      long dueMillis = fixture.scheduler.getEpochMillis() + 1_000;
      rejections = fixture.postHistory(createHeaders("a", nextSequence++), 2, 2);
      fixture.scheduler.runFor(dueMillis - fixture.scheduler.getEpochMillis());
    }
    return rejections;
  }
}
