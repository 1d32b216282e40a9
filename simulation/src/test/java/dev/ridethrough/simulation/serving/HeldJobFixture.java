package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReport.EventTimes;
import dev.ridethrough.gateway.entry.SourceReport.WritePattern;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.ingest.SourceIngest;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** A gateway with a small memory pool, and jobs whose windows one producer holds. */
abstract class HeldJobFixture extends GatewayFixture {
  static final long POOL_BYTES = 100_000;
  static final String HOLDER = "holder";

  SimulatedProcess<WorkerNode> worker;
  JobPlan heldPlan;
  UUID heldJobId;
  long startMillis;

  /** Starts a live job whose windows {@link #HOLDER} holds from {@link #startMillis} on. */
  void startHeldJob() {
    submitHeldJob("producer_timeout: 1h", "5m");
    for (int second = 0; second < 3; second++) {
      assertThat(postRows(HOLDER, IntStream.of(second), second)).isTrue();
      cluster.getScheduler().runFor(1_000);
    }
    startMillis += 3_000;
  }

  /** Submits a job whose windows {@link #HOLDER} holds from the current time on. */
  void submitLiveJob(String jobFile) {
    submitJobFile(jobFile, "producer_timeout: 1h");
    startMillis = cluster.getScheduler().getEpochMillis() / 1_000 * 1_000;
    assertThat(postRows(HOLDER, IntStream.of(0), 0)).isTrue();
    cluster.getScheduler().runFor(2_000);
    assertThat(postRows(HOLDER, IntStream.of(1), 1)).isTrue();
    startMillis += 1_000;
  }

  /** Submits a live job whose windows of the last 800 s are open, and not overdue. */
  void submitDelayedLiveJob(String name) {
    submitJobFile(SOURCE_TEXT.replace("clicks", name), "watermark_delay: 800s");
    startMillis = cluster.getScheduler().getEpochMillis() / 1_000 * 1_000 - 790_000;
    assertThat(postRows("leader", IntStream.of(0), 0)).isTrue();
    cluster.getScheduler().runFor(2_000);
    assertThat(
            first.getAgent().getMember().getControlClient().getState().findJob(heldJobId).isLive())
        .isTrue();
  }

  void exceedPoolWithForecast() {
    submitHeldJob("producer_timeout: 1h", "24h");
    submitDelayedLiveJob("delayed");
    assertThat(postRows("leader", IntStream.range(0, 780), 780)).isTrue();
  }

  void submitHeldJob(String sourceSetting, String retention) {
    second.killProcess();
    worker = cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    submitJobFile(SOURCE_TEXT + "results: {retention: %s}\n".formatted(retention), sourceSetting);
    first.getMemoryPool().setCapacityBytes(POOL_BYTES);
    startMillis = cluster.getScheduler().getEpochMillis() / 1_000 * 1_000;
  }

  void submitJobFile(String jobFile, String sourceSetting) {
    String text = jobFile.replace("event_time: ts", "event_time: ts, " + sourceSetting);
    heldPlan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    heldJobId =
        awaitOutcome(
            this.<UUID>startCall(
                first, (gateway, callback) -> gateway.submitJob(text, heldPlan, callback)));
  }

  /** Sends a row each second until one is refused, and returns the last accepted row's window. */
  long fillIndexWithCurrentRows() {
    startHeldJob();
    int second = 0;
    while (postRows(HOLDER, IntStream.of(second), second)) {
      second++;
      assertThat(second).isLessThan(290);
      long dueMillis = startMillis + second * 1_000L;
      cluster
          .getScheduler()
          .runFor(Math.max(0, dueMillis - cluster.getScheduler().getEpochMillis()));
    }
    return startMillis + second * 1_000L;
  }

  /** Sends batches of 20 windows without a pause, and returns the first second that is not sent. */
  int sendBacklog(String producerId, int fromSecond, int toSecond) {
    int second = fromSecond;
    while (second < toSecond
        && postRows(producerId, IntStream.range(second, second + 20), second + 20)) {
      second += 20;
    }
    return second;
  }

  /** Closes one window, and then sends 15 batches with rows in the same 39 open windows. */
  void sendSparseBacklog() {
    assertThat(postRows(HOLDER, IntStream.of(0), 1)).isTrue();
    for (int batch = 0; batch < 15; batch++) {
      assertThat(postRows(HOLDER, IntStream.range(1, 40).map(index -> 20 * index), 1)).isTrue();
      cluster.getScheduler().runFor(1_000);
    }
  }

  /** Returns false if the gateway refuses the batch. Times count from {@link #startMillis}. */
  boolean postRows(String producerId, IntStream seconds, int watermarkSecond) {
    IngestService ingest = first.getAgent().getIngestService();
    var producer = new ProducerHeaders(producerId, null, startMillis + watermarkSecond * 1_000L);
    if (ingest.registerRequest(heldJobId, producer, true).isPresent()) {
      return false;
    }
    RowBatch rows =
        RowBatch.fromRows(
            heldPlan,
            seconds.mapToObj(second -> List.of(1L, startMillis + second * 1_000L)).toList());
    IngestReply reply =
        awaitOutcome(
            this.<IngestReply>startCall(
                first,
                (_, callback) ->
                    ingest.ingestBatch(heldJobId, new BatchRequest(producer, 0), rows, callback)));
    assertThat(reply.acceptedCount()).isEqualTo(rows.getRowCount());
    return true;
  }

  SourceIngest getSource() {
    return first.getAgent().getIngestService().findSource(heldJobId).orElseThrow();
  }

  /** Returns the source's progress once the windows before {@code second} have their results. */
  SourceProgress reportSourceTime(int second) {
    long timeMillis = startMillis + second * 1_000L;
    EventTimes times = new EventTimes(timeMillis, timeMillis, 0, Long.MAX_VALUE);
    var report = new SourceReport(0, 0, 0, times, 0, WritePattern.BUSY, null, HoldReason.SILENT, 0);
    getSource().submitReports("input", List.of(report));
    cluster.getScheduler().runFor(5_000);
    return getSource().startCycle(null);
  }

  /** Omits the result cache, which keeps 12 MiB however small the pool is. */
  long getIndexBytes() {
    return first
        .getMemoryPool()
        .getReservedBytesByOwner()
        .getOrDefault("result index of job=clicks", 0L);
  }

  ResultService.QuerySummary summarizeQuery() {
    return first.getAgent().getResultService().summarizeQueries(heldJobId).getFirst();
  }

  /** Returns the number of rows that the gateway did not refuse. */
  int sendOneRowEachSecond(UUID jobId, JobPlan plan, int rowCount) {
    IngestService ingest = first.getAgent().getIngestService();
    int acceptedCount = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (ingest.registerRequest(jobId, null, true).isEmpty()) {
        RowBatch rows =
            RowBatch.fromRows(plan, List.of(List.of(1L, cluster.getScheduler().getEpochMillis())));
        awaitOutcome(
            this.<IngestReply>startCall(
                first,
                (_, callback) ->
                    ingest.ingestBatch(jobId, new BatchRequest(null, 0), rows, callback)));
        acceptedCount++;
      }
      cluster.getScheduler().runFor(1_000);
    }
    return acceptedCount;
  }
}
