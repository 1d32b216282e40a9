package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.Revision;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.StoredPartition;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Late rows in a backfill with a short, a hopping and a daily window. Times are in seconds. */
class LatenessTest {
  private record Version(long rowCount, long revision, boolean isFinal) {}

  private static final int SHORT_QUERY = 0;
  private static final int HOPPING_QUERY = 1;
  private static final int DAILY_QUERY = 2;
  private static final long DAY_SECONDS = 86_400;
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        watermark_delay: 0s
        allowed_lateness: 1h
        revision_interval: 1s
        partitions: 2
      queries:
        short:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_end
        hopping:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' SECOND))
            GROUP BY window_end
        daily:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' DAY))
            GROUP BY window_end
      """;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private SimulatedProcess<GatewayNode> gateway = startGateway();
  private SimulatedProcess<WorkerNode> worker = startWorker();
  private final JobState job = submitJob();
  private long nextItem;

  @Test
  void revisesClosedWindowsAndCountsRowOnTimeInOpenOnes() {
    postRows(null, 101);
    closeWindows(120);
    assertThat(readVersion(SHORT_QUERY, 110)).isEqualTo(new Version(1, 0, false));

    assertThat(postRows(null, 102, 103).acceptedCount()).isEqualTo(2);

    assertThat(readVersion(SHORT_QUERY, 110)).isEqualTo(new Version(3, 1, false));
    assertThat(readVersion(HOPPING_QUERY, 110)).isEqualTo(new Version(3, 1, false));
    assertThat(readVersion(HOPPING_QUERY, 120)).isEqualTo(new Version(3, 1, false));
    closeWindows(DAY_SECONDS);
    assertThat(readVersion(SHORT_QUERY, 110)).isEqualTo(new Version(3, 1, true));
    assertThat(readVersion(HOPPING_QUERY, 130)).isEqualTo(new Version(3, 0, true));
    assertThat(readVersion(DAILY_QUERY, DAY_SECONDS)).isEqualTo(new Version(3, 0, false));
  }

  @Test
  void publishesWindowThatWasEmptyAtItsClose() {
    postRows(null, 101);
    closeWindows(200);

    postRows(null, 151);

    assertThat(readVersion(SHORT_QUERY, 160).rowCount()).isOne();
  }

  @Test
  void rejectsRowOnceItsShortestWindowIsFinal() {
    postRows(null, 101, 111);
    closeWindows(110 + 3_600);

    IngestReply reply = postRows(null, 109, 110);

    assertThat(reply.rejections())
        .extracting(Rejection::reason)
        .containsExactly(Rejection.Reason.LATE);
    assertThat(readVersion(SHORT_QUERY, 110)).isEqualTo(new Version(1, 0, true));
    assertThat(readVersion(SHORT_QUERY, 120)).isEqualTo(new Version(2, 1, false));
  }

  @Test
  void countsRetryOnceAfterTheUsualRetentionOfAnswers() {
    ProducerHeaders headers = new ProducerHeaders("producer", 0L, null);
    postRows(headers, 101);
    closeWindows(120);
    // Answers expire, and the ledger is trimmed, only by the time in which it has entries.
    for (int index = 0; index < 15 * 120; index++) {
      gateway
          .getAgent()
          .getIngestService()
          .deleteProducer(job.getId(), new ProducerKey("absent"), Callback.ignoreOutcome());
      scheduler.runFor(500);
    }
    gateway.killProcess();
    gateway = startGateway();
    scheduler.runFor(10_000);
    nextItem = 0;

    assertThat(postRows(headers, 101).acceptedCount()).isOne();

    closeWindows(DAY_SECONDS);
    assertThat(readVersion(SHORT_QUERY, 110)).isEqualTo(new Version(1, 0, true));
  }

  @Test
  void keepsInputForRevisionsOnNewWorkerUntilDailyWindowIsFinal() {
    postRows(null, 1, 40_000, DAY_SECONDS - 1);
    closeWindows(DAY_SECONDS + 600);
    postRows(null, DAY_SECONDS - 2);
    scheduler.runFor(120_000);
    assertThat(getInputStartOffset()).isZero();
    worker.killProcess();
    worker = startWorker();

    postRows(null, DAY_SECONDS - 3);
    scheduler.runFor(10_000);

    assertThat(readVersion(DAILY_QUERY, DAY_SECONDS)).isEqualTo(new Version(5, 2, false));
    closeWindows(DAY_SECONDS + 7_200);
    assertThat(readVersion(DAILY_QUERY, DAY_SECONDS)).isEqualTo(new Version(5, 2, true));
    assertThat(scheduler.runUntil(() -> getInputStartOffset() > 0, 120_000)).isTrue();
  }

  @Test
  void listsOnlyNewLateBlocksInEachRevisionManifest() {
    postRows(null, 101);
    closeWindows(120);
    for (int index = 0; index < 100; index++) {
      postRows(null, 102, 103, 104, 105);
    }
    var input = cluster.getBroker().findPartition(Topics.getInput(job.getId(), 0));

    assertThat(
            LongStream.range(0, input.getOffsetRange().endOffset())
                .mapToInt(offset -> input.getRecord(offset).byteCount())
                .max()
                .orElseThrow())
        .isLessThan(500);
    assertThat(readVersion(SHORT_QUERY, 110).rowCount()).isEqualTo(401);

    worker.killProcess();
    worker = startWorker();
    postRows(null, 102);
    scheduler.runFor(10_000);

    assertThat(readVersion(SHORT_QUERY, 110).rowCount()).isEqualTo(402);
  }

  @Test
  void publishesNoWindowDuringWhichOnlyLateRowsArrived() {
    long nowSeconds = gateway.getClock().getEpochMillis() / 1_000;
    postRows(null, LongStream.generate(() -> nowSeconds).limit(10).toArray());
    scheduler.runFor(60_000);
    worker.killProcess();

    postRows(null, nowSeconds);
    scheduler.runFor(60_000);

    assertThat(job.isLive()).isTrue();
    assertThat(
            gateway
                .getAgent()
                .getResultService()
                .summarizeQueries(job.getId())
                .getFirst()
                .windowCount())
        .isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revisesWindowAfterTheLogHasLostItsLastManifest(boolean restartsGateway) {
    postRows(null, DAY_SECONDS - 1);
    closeWindows(DAY_SECONDS);
    StoredPartition input = cluster.getBroker().findPartition(Topics.getInput(job.getId(), 0));
    long endOffset = input.getOffsetRange().endOffset();
    closeWindows(DAY_SECONDS + 600);
    worker.killProcess();
    for (long offset = endOffset; offset < input.getOffsetRange().endOffset(); offset++) {
      for (int replicaIndex = 0; replicaIndex < StoredPartition.REPLICA_COUNT; replicaIndex++) {
        input.setDefect(replicaIndex, offset, RecordDefect.SKIPPED);
      }
    }
    if (restartsGateway) {
      gateway.killProcess();
      gateway = startGateway();
    }
    worker = startWorker();
    scheduler.runFor(10_000);

    postRows(null, DAY_SECONDS - 2);
    scheduler.runFor(restartsGateway ? 0 : 120_000);

    assertThat(readVersion(DAILY_QUERY, DAY_SECONDS)).isEqualTo(new Version(2, 1, false));
  }

  private SimulatedProcess<GatewayNode> startGateway() {
    return cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new);
  }

  private SimulatedProcess<WorkerNode> startWorker() {
    return cluster.startProcess("worker", Role.WORKER, "rack-1", WorkerNode::new);
  }

  private JobState submitJob() {
    scheduler.runFor(500);
    gateway
        .getAgent()
        .submitJob(
            JOB_FILE,
            JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1)),
            Callback.ignoreOutcome());
    scheduler.runFor(3_000);
    return gateway.getAgent().getMember().getControlClient().getState().findJob("job");
  }

  /** Returns after the rows' revisions are due. */
  private IngestReply postRows(@Nullable ProducerHeaders producer, long... timesSeconds) {
    BatchRequest request = new BatchRequest(producer, nextItem);
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(),
            LongStream.of(timesSeconds)
                .mapToObj(seconds -> List.of(nextItem++, seconds * 1_000))
                .toList());
    IngestReply reply =
        CountingJob.waitForResult(
            scheduler,
            callback ->
                gateway
                    .getAgent()
                    .getIngestService()
                    .ingestBatch(job.getId(), request, rows, callback));
    scheduler.runFor(5_000);
    return reply;
  }

  private void closeWindows(long timeSeconds) {
    gateway
        .getAgent()
        .getIngestService()
        .closeWindows(job.getId(), timeSeconds * 1_000, Callback.ignoreOutcome());
    scheduler.runFor(10_000);
  }

  private Version readVersion(int queryIndex, long endSeconds) {
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), queryIndex);
    List<ServedResult> results =
        CountingJob.waitForResult(
            scheduler,
            callback ->
                gateway.getAgent().getResultService().listLatestResults(query, 1_000, callback));
    ServedResult result =
        results.stream()
            .filter(each -> each.version().windowEndMillis() == endSeconds * 1_000)
            .findFirst()
            .orElseThrow();
    BigDecimal rowCount =
        (BigDecimal) result.decodeResult().groups().getFirst().rows().getFirst().values().getLast();
    Revision revision = result.version().revision();
    return new Version(rowCount.longValueExact(), revision.number(), revision.isFinal());
  }

  private long getInputStartOffset() {
    return cluster
        .getBroker()
        .findPartition(Topics.getInput(job.getId(), 0))
        .getOffsetRange()
        .startOffset();
  }
}
