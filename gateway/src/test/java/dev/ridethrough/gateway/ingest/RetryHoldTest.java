package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.ingest.IngestFixture.Batch;
import dev.ridethrough.simulator.Scheduler;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The holds for the retries of a backfill's refused anonymous batches. Windows last 10 s. */
class RetryHoldTest {
  private final IngestFixture fixture =
      new IngestFixture(1, IngestFixture.planJob("max_log_size: 64MiB\n  log_partitions: 1", 10));

  @Test
  void holdsOnlyWindowsOfRefusedBatchUntilItsRetryAtAnotherGateway() {
    fixture.postHistory(null, 1, 2);
    Batch refused = createOvertakenBatch();
    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(HISTORY_MILLIS + 10_000);

    assertThat(fixture.postBatch(1, refused).acceptedCount()).isEqualTo(2);

    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 30_000);
    assertThat(fixture.getStatus(0).producers()).isEmpty();
  }

  @Test
  void keepsHoldWhileRetriesAreRefusedForLongerThanProducerTimeout() {
    Batch refused = createOvertakenBatch();
    setFull(true);
    for (int retry = 0; retry < 30; retry++) {
      assertRefused(retry % 2, refused);
      fixture.scheduler.runFor(1_000);
    }
    setFull(false);

    assertThat(fixture.postBatch(0, refused).acceptedCount()).isEqualTo(2);
  }

  @Test
  void endsHoldOfBatchThatIsNeverRetriedDespiteFurtherRefusals() {
    createOvertakenBatch();
    setFull(true);
    for (int index = 0; index < 12; index++) {
      assertRefused(0, createBatch(11, 40 + index));
      fixture.callGateway(0, (gateway, _) -> gateway.service().holdOpenWindows(JOB_ID));
      fixture.scheduler.runFor(1_000);
    }

    assertThat(fixture.getStatus(0).closedUntil())
        .isEqualTo(Instant.ofEpochMilli(HISTORY_MILLIS + 30_000));
  }

  @Test
  void admitsOnlyRetryThatDelaysCloseIntoFullLog() {
    Batch refused = createOvertakenBatch();
    var input = fixture.cluster.getBroker().findPartition(Topics.getInput(JOB_ID, 0));
    input.restoreRecord(new LogRecord(input.getOffsetRange().endOffset(), 0, new byte[64 << 20]));
    measureUsage();
    Batch later = createBatch(41, 42);
    assertRefused(0, later);
    assertRefused(0, later);

    assertThat(fixture.postBatch(0, refused).acceptedCount()).isEqualTo(2);

    assertRefused(0, later);
    assertThat(fixture.getStatus(0).watermark())
        .isEqualTo(Instant.ofEpochMilli(HISTORY_MILLIS + 30_500));
  }

  @Test
  void admitsRetriesInEventTimeOrderBelowDiskReserve() {
    Batch first = createBatch(11, 12);
    Batch second = createBatch(21, 22);
    setFull(true);
    assertRefused(0, second);
    assertRefused(0, first);
    setFull(false);
    fixture.cluster.getBroker().setUsableBytes(100L << 20);
    measureUsage();

    assertRefused(0, second);
    assertThat(fixture.postBatch(0, first).acceptedCount()).isEqualTo(2);
    assertThat(fixture.postBatch(0, second).acceptedCount()).isEqualTo(2);
    assertThat(fixture.postHistory(null, 31, 32)).isEmpty();
  }

  @Test
  void keepsNamedHolderWhileRefusedBatchDelaysNoClose() {
    fixture.postHistory(createHeaders("slow", 0), 1, 2);
    createOvertakenBatch();

    assertThat(fixture.getStatus(0).holdingProducer()).isEqualTo("slow");
  }

  @Test
  void passesHoldOfUnparsedRequestToItsRefusedRetry() {
    fixture.postHistory(null, 1, 2);
    fixture.callGateway(0, (gateway, _) -> gateway.service().holdOpenWindows(JOB_ID));
    fixture.postHistory(null, 31, 32);
    Batch refused = createBatch(11, 12);
    setFull(true);
    for (int retry = 0; retry < 15; retry++) {
      assertRefused(0, refused);
      fixture.scheduler.runFor(1_000);
    }
    setFull(false);

    assertThat(fixture.postBatch(0, refused).acceptedCount()).isEqualTo(2);
  }

  @Test
  void closesWindowsWhileOvertakenRequestsOverlap() {
    RetryHolds holds =
        fixture.getGateway(0).getAgent().service().findRetryHolds(JOB_ID).orElseThrow();
    fixture.postHistory(null, 1, 2);
    for (int index = 1; index < 5; index++) {
      long requestId = index;
      fixture.callGateway(0, (_, _) -> holds.holdOvertakenRequest(requestId));
      fixture.postHistory(null, 10 * index + 1, 10 * index + 2);
      fixture.callGateway(0, (_, _) -> holds.releaseOvertakenRequest(requestId - 1));
      fixture.scheduler.runFor(1_000);
    }

    assertThat(fixture.runAndGetSealed(0)).isEqualTo(HISTORY_MILLIS + 30_000);
  }

  @Test
  void holdsNoWindowOfLiveJob() {
    long nowMillis = fixture.scheduler.getEpochMillis();
    fixture.postRows(null, nowMillis, nowMillis);
    fixture.scheduler.runFor(2_000);
    setFull(true);

    assertRefused(0, fixture.createBatch(null, fixture.scheduler.getEpochMillis()));
    fixture.callGateway(0, (gateway, _) -> gateway.service().holdOpenWindows(JOB_ID));
    fixture.scheduler.runFor(1_000);

    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.LIVE);
    assertThat(fixture.getStatus(0).producers()).isEmpty();
  }

  @Test
  void closesFirstWindowOfRealTimeJobInTimeDespiteRefusalsFromItsStart() {
    fixture.scheduler.runFor(15_000 - fixture.scheduler.getEpochMillis() % 10_000);
    long endMillis = fixture.scheduler.getEpochMillis() + 5_000;

    sendCurrentRowsBetweenRefusals(6);

    assertThat(fixture.runAndGetSealed(0)).isEqualTo(endMillis);
  }

  @Test
  void turnsBackfillLiveDespiteRefusalsAndKeepsItsLastHoldUntilTimeout() {
    fixture.postHistory(null, 1, 2);
    while (fixture.getStatus(0).mode() == IngestStatus.Mode.BACKFILL) {
      assertThat(fixture.scheduler.getEpochMillis())
          .isLessThan(Scheduler.START_EPOCH_MILLIS + 30_000);
      sendCurrentRowsBetweenRefusals(1);
    }
    assertThat(fixture.postHistory(null, 11, 12)).isEmpty();

    sendCurrentRowsBetweenRefusals(12);

    assertThat(fixture.runAndGetSealed(0)).isGreaterThan(Scheduler.START_EPOCH_MILLIS);
  }

  private void sendCurrentRowsBetweenRefusals(int secondCount) {
    RetryHolds holds =
        fixture.getGateway(0).getAgent().service().findRetryHolds(JOB_ID).orElseThrow();
    for (int second = 0; second < secondCount; second++) {
      fixture.callGateway(0, (_, _) -> holds.holdOvertakenRequest(1));
      fixture.callGateway(0, (gateway, _) -> gateway.service().holdOpenWindows(JOB_ID));
      fixture.postRows(
          null, LongStream.generate(fixture.scheduler::getEpochMillis).limit(4).toArray());
      fixture.scheduler.runFor(1_000);
    }
  }

  /** Returns a refused batch of the seconds 11 and 12, after which 31 and 32 were acknowledged. */
  private Batch createOvertakenBatch() {
    Batch refused = createBatch(11, 12);
    setFull(true);
    assertRefused(0, refused);
    setFull(false);
    assertThat(fixture.postHistory(null, 31, 32)).isEmpty();
    return refused;
  }

  private Batch createBatch(long... offsetSeconds) {
    return fixture.createBatch(
        null, LongStream.of(offsetSeconds).map(each -> HISTORY_MILLIS + each * 1_000).toArray());
  }

  private void setFull(boolean isFull) {
    for (int index = 0; index < 2; index++) {
      fixture
          .getGateway(index)
          .getAgent()
          .service()
          .setResultRefusal(JOB_ID, isFull ? "at limit" : null);
    }
  }

  private void measureUsage() {
    fixture.scheduler.runFor(2_500);
    fixture.callGateway(0, (gateway, _) -> gateway.service().registerRequest(JOB_ID, null, true));
    fixture.scheduler.runFor(500);
  }

  private void assertRefused(int gatewayIndex, Batch batch) {
    CompletableFuture<IngestReply> reply = fixture.sendBatch(gatewayIndex, batch);
    Throwable failure = fixture.awaitResult(reply.handle((_, cause) -> cause));
    assertThat(failure).isInstanceOf(IngestRefusedException.class);
  }
}
