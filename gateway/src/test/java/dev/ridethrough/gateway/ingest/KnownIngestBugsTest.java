package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts a promise that ingest does not keep. The README lists them as known issues. */
class KnownIngestBugsTest {
  private final IngestFixture fixture = new IngestFixture();

  @Test
  @ExpectedToFail(
      value = "a backfill's lone last record far ahead closes no window",
      withExceptions = AssertionError.class)
  void closesWindowsBeforeLoneLastRecordFarAhead() {
    fixture.postHistory(null, 1, 2);
    fixture.postHistory(null, 3_601);

    assertThat(fixture.runAndGetSealed(60_000)).isGreaterThan(HISTORY_MILLIS);
  }

  @Test
  @ExpectedToFail(
      value = "a live producer's first batch is late if it follows its second and a due result",
      withExceptions = AssertionError.class)
  void acceptsFirstLiveBatchThatArrivesAfterWindowOfSecondIsDue() {
    fixture.scheduler.runFor(19_000 - fixture.scheduler.getEpochMillis() % 10_000);
    long nowMillis = fixture.scheduler.getEpochMillis();
    fixture.postRows(createHeaders("a", 1), nowMillis, nowMillis, nowMillis, nowMillis);
    fixture.scheduler.runFor(2_000);
    fixture.postRows(createHeaders("a", 2), nowMillis + 2_000, nowMillis + 2_000);
    fixture.scheduler.runFor(1_000);

    assertThat(fixture.postRows(createHeaders("a", 0), nowMillis - 1_000)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a slow gateway delays a live close for a producer that does not hedge",
      withExceptions = AssertionError.class)
  void closesLiveWindowInTimeWhileSlowGatewayEncodesBatch() {
    fixture.scheduler.runFor(19_000 - fixture.scheduler.getEpochMillis() % 10_000);
    long nowMillis = fixture.scheduler.getEpochMillis();
    fixture.postRows(createHeaders("a", 0), nowMillis, nowMillis, nowMillis, nowMillis);
    BatchRequest request = new BatchRequest(createHeaders("a", 1), 1);
    fixture.<Admission>awaitResult(
        fixture.callGateway(
            1,
            (gateway, callback) ->
                gateway
                    .service()
                    .admitBatch(
                        JOB_ID,
                        fixture.plan,
                        request,
                        new BatchExtent(nowMillis, nowMillis),
                        callback)));

    assertThat(fixture.runAndGetSealed(3_000)).isGreaterThan(nowMillis);
  }

  @Test
  @ExpectedToFail(
      value = "wrong records before a pause equal correct input that ends after a gap",
      withExceptions = AssertionError.class)
  void acceptsBackfillThatPausesAfterRecordsWithWrongPastTime() {
    fixture.postHistory(createHeaders("a", 0), 1, 2, 3_600, 3_600, 3_600, 3_600);
    fixture.scheduler.runFor(2_000);

    assertThat(fixture.postHistory(createHeaders("a", 1), 3, 4)).isEmpty();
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

  @Test
  @ExpectedToFail(
      value = "the repeat is refused, since no hash covers which rows were late or future",
      withExceptions = AssertionError.class)
  void repeatsAnswerAfterUpdateHasMadeFutureRecordInvalid() {
    long futureMillis = fixture.scheduler.getEpochMillis() + 3_600_000;
    var batch = fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS, futureMillis);
    var firstReply = fixture.postBatch(0, batch);
    var updatedParse =
        new IngestFixture.Batch(batch.producer(), batch.firstKey(), List.of(HISTORY_MILLIS, -1L));

    var repeat = fixture.sendBatch(0, updatedParse);
    fixture.scheduler.runFor(1_000);

    assertThat(repeat).isCompletedWithValue(firstReply);
  }
}
