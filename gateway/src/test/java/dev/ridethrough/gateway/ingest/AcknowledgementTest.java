package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.core.block.Rejection.Reason.FUTURE;
import static dev.ridethrough.core.block.Rejection.Reason.INVALID;
import static dev.ridethrough.core.block.Rejection.Reason.LATE;
import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.simulator.StoredPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AcknowledgementTest {
  private final IngestFixture fixture = new IngestFixture();

  @Test
  void keepsTheFutureLimitAfterTheLedgerClockStepsBack() {
    fixture.postHistory(null, 11, 12);
    fixture.cluster.getBroker().getClock().setSkewMillis(-90_000);

    IngestReply reply =
        fixture.postBatch(
            0, fixture.createBatch(createHeaders("a", 0), fixture.scheduler.getEpochMillis()));

    assertThat(reply.rejections()).isEmpty();
  }

  @Test
  void repeatsAResponseAfterItsWindowClosedAndItsFutureRowBecameCurrent() {
    fixture.postHistory(null, 11, 12);
    long futureMillis = fixture.scheduler.getEpochMillis() + 70_000;
    IngestFixture.Batch batch =
        fixture.createBatch(
            createHeaders("a", 0), HISTORY_MILLIS, HISTORY_MILLIS + 13_000, futureMillis, -1);
    IngestReply reply = fixture.postBatch(0, batch);
    assertThat(reply.rejections())
        .extracting(Rejection::reason)
        .containsExactly(LATE, FUTURE, INVALID);
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS + 60_000));
    fixture.getGateway(1).killProcess();
    fixture.scheduler.runFor(30_000);
    fixture.startGateway(1);
    fixture.scheduler.runFor(500);

    assertThat(fixture.postBatch(1, batch)).isEqualTo(reply);
    assertThat(fixture.listCountedKeys()).hasSize(3);
    assertThat(readRejectedPage(0).records())
        .extracting(RejectedRecord::index)
        .containsExactly(0, 2, 3);
  }

  @Test
  void waitsForARequestInFlightBeforeClosing() {
    fixture.postHistory(null, 1);
    Runnable endOutage = fixture.cluster.getBroker().addOutage(p -> p.topic().endsWith("input"));
    CompletableFuture<IngestReply> reply =
        fixture.sendBatch(0, fixture.createBatch(null, HISTORY_MILLIS));
    fixture.scheduler.runFor(50);
    CompletableFuture<IngestStatus> close = fixture.closeWindows(1, HISTORY_MILLIS + 10_000);
    fixture.scheduler.runFor(4_000);
    assertThat(close).isNotDone();
    endOutage.run();
    assertThat(fixture.awaitResult(reply).acceptedCount()).isEqualTo(1);
    assertThat(fixture.runAndGetSealed(500)).isEqualTo(HISTORY_MILLIS + 10_000);
    assertThat(fixture.listCountedKeys()).hasSize(2);
  }

  @Test
  void respondsToAQueuedRetryWithoutStoringItOnceAnotherAttemptIsCommitted() {
    fixture.postHistory(null, 1);
    long[] times = LongStream.range(0, 200_000).map(row -> HISTORY_MILLIS + row % 10_000).toArray();
    IngestFixture.Batch largeBatch = fixture.createBatch(null, times);
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS + 10_000);
    Runnable endOutage = fixture.cluster.getBroker().addOutage(p -> p.topic().endsWith("input"));
    // About 32 MB, which exceeds the gateway's limit of bytes in flight.
    List<CompletableFuture<IngestReply>> backlog =
        Stream.generate(() -> fixture.sendBatch(0, largeBatch)).limit(40).toList();
    CompletableFuture<IngestReply> retry = fixture.sendBatch(0, batch);
    CompletableFuture<IngestReply> attempt = fixture.sendBatch(1, batch);
    fixture.scheduler.runFor(100);
    fixture.getGateway(0).pauseProcess(2_000);
    endOutage.run();
    assertThat(fixture.awaitResult(attempt).acceptedCount()).isEqualTo(1);
    fixture.getGateway(0).resumeProcess();

    assertThat(fixture.awaitResult(retry).acceptedCount()).isEqualTo(1);
    assertThat(backlog).allMatch(reply -> fixture.awaitResult(reply).acceptedCount() == 200_000);
    assertThat(
            IntStream.range(0, fixture.plan.layout().logPartitionCount())
                .boxed()
                .flatMap(partition -> fixture.listInputRecords(partition).stream()))
        .filteredOn(
            record -> record instanceof Block block && block.getPaneStartMillis() > HISTORY_MILLIS)
        .hasSize(1);
  }

  @Test
  void reportsUnknownFromAStaleGatewayAndThenDefinitely() {
    fixture.postHistory(null, 1);
    fixture.getGateway(0).getLog().setBlockedReads(Set.of(Log.ReadClass.CONTROL));
    fixture.awaitResult(fixture.closeWindows(1, HISTORY_MILLIS + 10_000));
    IngestFixture.Batch batch =
        fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS, HISTORY_MILLIS + 10_000);
    CompletableFuture<IngestReply> attempt = fixture.sendBatch(0, batch);
    fixture.scheduler.runFor(500);
    fixture.getGateway(0).getLog().setBlockedReads(Set.of());
    fixture.scheduler.runFor(2_000);
    assertThat(attempt.exceptionNow()).isNotInstanceOf(IngestRefusedException.class);
    assertThat(fixture.postBatch(0, batch).rejections())
        .extracting(Rejection::reason)
        .containsExactly(LATE);
    assertThat(fixture.listCountedKeys()).contains(batch.firstKey() + 1);
  }

  @Test
  void acknowledgesARetryWhenTheSealIsReportedBeforeTheFirstAttemptIsApplied() {
    fixture.postHistory(null, 1);
    Runnable endOutage = fixture.cluster.getBroker().addOutage(p -> p.topic().endsWith("input"));
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS);
    CompletableFuture<IngestReply> firstAttempt = fixture.sendBatch(0, batch);
    fixture.scheduler.runFor(100);
    CompletableFuture<IngestStatus> close = fixture.closeWindows(1, HISTORY_MILLIS + 10_000);
    fixture.scheduler.runFor(100);
    CompletableFuture<IngestReply> retry = fixture.sendBatch(1, batch);
    fixture.scheduler.runFor(300);

    // Gateway 1 applies JobClosed from the control topic, but not the commit of firstAttempt.
    fixture.getGateway(1).getLog().setBlockedReadPartitions(Set.of(Topics.getLedger(JOB_ID)));
    endOutage.run();
    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(HISTORY_MILLIS + 10_000);
    fixture.getGateway(1).getLog().setBlockedReadPartitions(Set.of());

    fixture.awaitResult(close);
    assertThat(fixture.listCountedKeys()).containsOnlyOnce(batch.firstKey());
    assertThat(fixture.awaitResult(firstAttempt).rejections()).isEmpty();
    assertThat(fixture.awaitResult(retry).rejections()).isEmpty();
    assertThat(readRejectedPage(0).records()).isEmpty();
  }

  @Test
  void sealsForAGatewayThatDiesAfterItsClose() {
    fixture.postHistory(null, 1);
    fixture
        .cluster
        .getBroker()
        .addOutage(p -> p.topic().endsWith("input") && fixture.getGateway(0).isAlive());
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS + 10_000));
    fixture.getGateway(0).killProcess();
    assertThat(fixture.runAndGetSealed(1_500)).isEqualTo(HISTORY_MILLIS + 10_000);
    assertThat(
            fixture
                .getGateway(1)
                .getAgent()
                .control()
                .getState()
                .findJob(JOB_ID)
                .getClosedTimeMillis())
        .isEqualTo(HISTORY_MILLIS + 10_000);
  }

  @Test
  void restoresResponsesAndProducersFromATrimmedLedger() {
    List<IngestFixture.Batch> batches = new ArrayList<>();
    for (int index = 0; index < 900; index++) {
      long timeMillis = HISTORY_MILLIS + index * 1_000L;
      batches.add(fixture.createBatch(createHeaders("a", index), timeMillis, timeMillis));
      fixture.postBatch(0, batches.getLast());
      fixture.scheduler.runFor(990);
    }
    StoredPartition ledger = fixture.cluster.getBroker().findPartition(Topics.getLedger(JOB_ID));
    assertThat(ledger.getOffsetRange().startOffset()).isPositive();
    fixture.startGateway(2);
    fixture.scheduler.runFor(1_000);
    assertThat(fixture.getStatus(2)).isEqualTo(fixture.getStatus(0));
    assertThat(fixture.postBatch(2, batches.get(305)).acceptedCount()).isEqualTo(2);
    assertThat(fixture.listCountedKeys()).hasSize(1_800).doesNotHaveDuplicates();
  }

  @Test
  void trimsAndRestoresLedgerWhoseSnapshotExceedsOneRecord() {
    for (EndpointRole role : EndpointRole.values()) {
      fixture
          .getGateway(0)
          .getAgent()
          .service()
          .setEndpointError(JOB_ID, role, "x".repeat(Log.MAX_RECORD_BYTES * 2 / 3));
    }
    for (int index = 0; index < 900; index++) {
      fixture.postHistory(createHeaders("a", index), index);
      fixture.scheduler.runFor(990);
    }
    StoredPartition ledger = fixture.cluster.getBroker().findPartition(Topics.getLedger(JOB_ID));
    assertThat(ledger.getOffsetRange().startOffset()).isPositive();
    fixture.startGateway(2);
    fixture.scheduler.runFor(1_000);
    assertThat(fixture.getStatus(2)).isEqualTo(fixture.getStatus(0));
    assertThat(fixture.getStatus(2).toString().length()).isGreaterThan(Log.MAX_RECORD_BYTES);
  }

  @Test
  void listsNoFutureRowAndCountsItOnceWhenRetryOfUnknownAttemptAcceptsIt() {
    Runnable endOutage = fixture.cluster.getBroker().addOutage(p -> p.topic().endsWith("input"));
    long nowMillis = fixture.scheduler.getEpochMillis();
    IngestFixture.Batch batch =
        fixture.createBatch(createHeaders("a", 0), nowMillis + 50_000, nowMillis + 70_000);
    CompletableFuture<IngestReply> attempt = fixture.sendBatch(0, batch);
    fixture.scheduler.runFor(20_000);
    assertThat(attempt).isCompletedExceptionally();
    endOutage.run();

    assertThat(fixture.postBatch(1, batch).rejections()).isEmpty();

    assertThat(fixture.listCountedKeys())
        .containsExactlyInAnyOrder(batch.firstKey(), batch.firstKey() + 1);
    assertThat(readRejectedPage(0L).records()).isEmpty();
  }

  @Test
  void pagesRejectedRecords() {
    fixture.postRows(null, LongStream.range(-2_500, 0).toArray());
    List<RejectedRecord> records = new ArrayList<>();
    for (Long offset = 0L; offset != null; ) {
      RejectedPage page = readRejectedPage(offset);
      assertThat(page.records().size()).isLessThan(2_000);
      records.addAll(page.records());
      offset = page.nextOffset();
    }
    assertThat(records).hasSize(2_500).allMatch(record -> record.message().contains("1970"));
  }

  @Test
  void servesOnlyTheHolderNearTheLogLimitAndKeepsARefusedProducersHold() {
    IngestFixture small = new IngestFixture(1, planSmallLog());
    small.postHeartbeat("holder", HISTORY_MILLIS);
    long[] times =
        new SplittableRandom(1)
            .longs(10_000, HISTORY_MILLIS + 5_000, HISTORY_MILLIS + 9_000)
            .toArray();
    CompletableFuture<IngestReply> attempt;
    IngestFixture.Batch batch;
    long sequence = 0;
    do {
      batch = small.createBatch(createHeaders("other", sequence++), times);
      attempt = small.sendBatch(0, batch);
      small.scheduler.runUntil(attempt::isDone, 1_000);
    } while (!attempt.isCompletedExceptionally());
    assertThat(attempt.exceptionNow()).isInstanceOf(IngestRefusedException.class);
    assertThat(small.postHistory(createHeaders("holder", 0), 1, 2)).isEmpty();
    for (int retry = 0; retry < 20; retry++) {
      small.sendBatch(0, batch);
      small.scheduler.runFor(1_000);
    }
    assertThat(small.getStatus(0).producers())
        .extracting(IngestStatus.Producer::state)
        .containsExactly(IngestStatus.HoldState.TIMED_OUT, IngestStatus.HoldState.ACTIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverCountsAFutureRowOnAStaleGatewayAfterClocksStepBack(boolean stepsGatewayClock) {
    fixture.cluster.getBroker().getClock().setSkewMillis(600_000);
    fixture.getGateway(1).getClock().setSkewMillis(stepsGatewayClock ? 600_000 : 0);
    fixture.postBatch(1, fixture.createBatch(null, HISTORY_MILLIS));
    fixture.getGateway(1).getLog().setBlockedReads(Set.of(Log.ReadClass.CONTROL));
    fixture.cluster.getBroker().getClock().setSkewMillis(0);
    fixture.postHistory(null, 1);
    IngestFixture.Batch batch =
        fixture.createBatch(createHeaders("a", 0), fixture.scheduler.getEpochMillis() + 120_000);
    IngestReply reply = fixture.postBatch(0, batch);

    CompletableFuture<IngestReply> repeat = fixture.sendBatch(1, batch);
    fixture.scheduler.runFor(300);
    fixture.getGateway(1).getLog().setBlockedReads(Set.of());
    assertThat(fixture.awaitResult(repeat)).isEqualTo(reply);
    assertThat(fixture.listCountedKeys()).hasSize(2 + reply.acceptedCount());
  }

  @Test
  void reportsUnknownIfClocksPassAFutureRowBeforeItsCommit() {
    Runnable endOutage = fixture.cluster.getBroker().addOutage(p -> p.topic().endsWith("input"));
    IngestFixture.Batch batch =
        fixture.createBatch(
            createHeaders("a", 0), HISTORY_MILLIS, fixture.scheduler.getEpochMillis() + 120_000);
    CompletableFuture<IngestReply> attempt = fixture.sendBatch(0, batch);
    fixture.scheduler.runFor(300);
    fixture.cluster.getBroker().getClock().setSkewMillis(600_000);
    fixture.getGateway(1).getClock().setSkewMillis(600_000);
    fixture.postBatch(1, fixture.createBatch(null));
    endOutage.run();
    fixture.scheduler.runFor(1_000);
    assertThat(attempt.exceptionNow()).hasMessageContaining("future records");
    assertThat(fixture.postBatch(0, batch).rejections())
        .extracting(Rejection::reason)
        .containsExactly(FUTURE);
  }

  @Test
  void refusesRecordsWhileABrokersDiskIsFullAndKeepsTheProducersHold() {
    fixture.postHistory(createHeaders("a", 0), 1, 2);
    fixture.cluster.getBroker().setUsableBytes(50L << 20);
    fixture.scheduler.runFor(2_000);
    fixture.postHistory(null, 21, 22, 23, 24);
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("a", 1), HISTORY_MILLIS + 3_000);
    for (int retry = 0; retry < 15; retry++) {
      CompletableFuture<IngestReply> attempt = fixture.sendBatch(0, batch);
      fixture.scheduler.runFor(1_000);
      assertThat(attempt.exceptionNow())
          .isInstanceOf(IngestRefusedException.class)
          .hasMessageContaining("52428800 bytes of free disk space");
    }
    assertThat(fixture.listCountedKeys()).hasSize(6);

    fixture.cluster.getBroker().setUsableBytes(1L << 30);
    fixture.scheduler.runFor(2_000);
    fixture.sendBatch(0, batch);
    fixture.scheduler.runFor(1_000);
    assertThat(fixture.postBatch(0, batch).acceptedCount()).isEqualTo(1);
    assertThat(fixture.listCountedKeys()).hasSize(7);
  }

  @Test
  void deletesTheOlderHalfOfARejectedListAboveItsLimit() {
    fixture.postRows(null, -1);
    LogPartition partition = Topics.getRejected(JOB_ID);
    byte[] filler = new byte[1 << 20];
    for (int index = 0; index < 257; index++) {
      fixture.cluster.getBroker().appendRecord(partition, 0, filler);
    }
    StoredPartition stored = fixture.cluster.getBroker().findPartition(partition);
    for (int index = 0; index < 300; index++) {
      fixture.cluster.getBroker().appendRecord(partition, 0, stored.getRecord(0).value());
    }
    fixture.postRows(createHeaders("last", 0), -1);
    fixture.scheduler.runFor(6_000);

    assertThat(stored.getOffsetRange().startOffset()).isEqualTo(559 / 2);
    RejectedPage page = readRejectedPage(0);
    assertThat(page.records()).hasSize(559 - 559 / 2);
    assertThat(page.records().getLast().producerId()).isEqualTo("last");
  }

  @Test
  void refusesBatchesOfADeletedJob() {
    fixture.appendControlRecord(new ControlRecord.JobDeleted(JOB_ID));
    CompletableFuture<IngestReply> attempt =
        fixture.sendBatch(0, fixture.createBatch(null, HISTORY_MILLIS));
    fixture.scheduler.runFor(100);
    assertThat(attempt.exceptionNow()).hasMessageContaining("was deleted");
  }

  private RejectedPage readRejectedPage(long offset) {
    return fixture.awaitResult(
        fixture.callGateway(
            1,
            (gateway, callback) -> gateway.service().readRejectedPage(JOB_ID, offset, callback)));
  }

  /** Returns a plan with a log limit of 1 MiB, which is below the minimum of a job file. */
  private static JobPlan planSmallLog() {
    JobPlan plan = IngestFixture.planJob("", 10);
    SourcePlan source = plan.source();
    return new JobPlan(
        plan.name(),
        new SourcePlan(
            source.name(),
            source.columns(),
            source.partitionKeyIndex(),
            source.eventTimeIndex(),
            source.watermarkDelayMillis(),
            source.producerTimeoutMillis(),
            1 << 20,
            source.textFormat(),
            source.kafka()),
        plan.derivedColumns(),
        plan.layout(),
        plan.paneMillis(),
        plan.aggregations(),
        plan.queries(),
        plan.recovery(),
        plan.resultRetentionMillis(),
        plan.resultSink(),
        null);
  }
}
