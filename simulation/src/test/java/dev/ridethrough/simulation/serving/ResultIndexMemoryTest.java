package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReport.EventTimes;
import dev.ridethrough.gateway.entry.SourceReport.WritePattern;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.ingest.SourceIngest;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResultIndexMemoryTest extends GatewayFixture {
  private static final long POOL_BYTES = 100_000;
  private static final String HOLDER = "holder";

  private SimulatedProcess<WorkerNode> worker;
  private JobPlan heldPlan;
  private UUID heldJobId;
  private long startMillis;

  @Test
  void pausesALiveJobWhoseIndexFillsThePoolUntilResultsExpire() {
    second.killProcess();
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    String text = SOURCE_TEXT + "results: {retention: 10m}\n";
    JobPlan plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    UUID jobId =
        awaitOutcome(
            this.<UUID>startCall(
                first, (gateway, callback) -> gateway.submitJob(text, plan, callback)));
    first.getMemoryPool().setCapacityBytes(POOL_BYTES);

    int acceptedCount = sendOneRowEachSecond(jobId, plan, 500);

    assertThat(findJob(first).isLive()).isTrue();
    assertThat(first.getMemoryPool().getReservedBytes()).isLessThanOrEqualTo(POOL_BYTES);
    assertThat(acceptedCount).isGreaterThan(150);
    assertThat(first.getAgent().getResultService().summarizeQueries(jobId).getFirst().windowCount())
        .isEqualTo(acceptedCount);
    assertThat(first.getAgent().getIngestService().registerRequest(jobId, null, true).orElseThrow())
        .contains("results.retention", "heap");
    assertThat(sendOneRowEachSecond(jobId, plan, 300)).isGreaterThan(50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsTheIndexOfALiveJobThatReceivesAnUnpacedBacklog(boolean isWorkerPaused) {
    startHeldJob();
    cluster.getScheduler().runFor(800_000);
    if (isWorkerPaused) {
      worker.pauseProcess(30_000);
    }

    int sentSeconds = sendBacklog(HOLDER, 0, 800);
    cluster.getScheduler().runFor(60_000);

    assertThat(findJob(first).isLive()).isTrue();
    assertThat(getIndexBytes()).isLessThanOrEqualTo(POOL_BYTES);
    assertThat(sentSeconds).isGreaterThan(100);
    // Open versions, which cannot expire, must not block the backlog that would finish them.
    for (int minute = 0; minute < 60 && sentSeconds < 800; minute++) {
      sentSeconds = sendBacklog(HOLDER, sentSeconds, 800);
      cluster.getScheduler().runFor(60_000);
      assertThat(getIndexBytes()).isLessThanOrEqualTo(POOL_BYTES);
    }
    assertThat(sentSeconds).isEqualTo(800);
  }

  @Test
  void refusesALeadingProducerButNotTheOneThatHoldsItsWindows() {
    startHeldJob();
    cluster.getScheduler().runFor(800_000);

    assertThat(sendBacklog("leader", 100, 800)).isBetween(250, 330);
    cluster.getScheduler().runFor(15_000);

    assertThat(summarizeQuery().inexactWindowCount()).isGreaterThan(150);
    assertThat(sendBacklog(HOLDER, 0, 40)).isEqualTo(40);
  }

  @Test
  void servesTheHolderOfABackfillUntilClosedWindowsFillTheIndex() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
    assertThat(postRows(HOLDER, IntStream.of(0), 0)).isTrue();
    int leaderSecond = sendBacklog("leader", 0, 800);
    assertThat(leaderSecond).isBetween(100, 180);

    int holderSecond = 0;
    for (int attempt = 0; attempt < 10; attempt++) {
      holderSecond = sendBacklog(HOLDER, holderSecond, 800);
      cluster.getScheduler().runFor(5_000);
    }

    assertThat(findJob(first).isLive()).isFalse();
    assertThat(holderSecond).isBetween(leaderSecond - 20, 180);
    assertThat(summarizeQuery().windowCount()).isGreaterThanOrEqualTo(leaderSecond - 20);
  }

  @Test
  void readsOnlyTheSlowestKafkaPartitionUntilClosedWindowsFillTheIndex() {
    submitHeldJob("kafka: {topic: input}", "24h");
    startMillis -= 86_400_000;
    var topic = TopicRanges.createUnbounded(new TopicIdentity(null, "input"), List.of(0L));
    getSource().openTopic(topic, Callback.ignoreOutcome());
    assertThat(reportSourceTime(0).isResultIndexFull()).isFalse();
    // These rows stand for those of a leading partition.
    assertThat(postRows("leader", IntStream.range(0, 300), 300)).isTrue();

    SourceProgress progress = reportSourceTime(100);
    assertThat(summarizeQuery().windowCount()).isEqualTo(99);
    assertThat(progress.isResultIndexFull()).isTrue();
    assertThat(progress.isPaused()).isFalse();
    assertThat(reportSourceTime(170).isPaused()).isTrue();
  }

  @Test
  void countsThePendingWindowsOfOtherJobsAgainstABackfill() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
    int windowCount = 0;
    for (String name : List.of("first", "second", "third")) {
      submitJobFile(SOURCE_TEXT.replace("clicks", name), "producer_timeout: 1h");
      assertThat(postRows(HOLDER, IntStream.of(0), 0)).isTrue();
      windowCount += sendBacklog("leader", 0, 140);
      cluster.getScheduler().runFor(1_000);
    }

    assertThat(windowCount * 256L).isBetween(POOL_BYTES * 7 / 10, POOL_BYTES * 9 / 10);
  }

  @Test
  void leavesMemoryForReadsBesideManyEqualBackfills() {
    submitHeldJob("producer_timeout: 1h", "24h");
    long poolBytes = 100 * POOL_BYTES;
    first.getMemoryPool().setCapacityBytes(poolBytes);
    startMillis -= 86_400_000;
    Map<UUID, JobPlan> plansByJobId = new LinkedHashMap<>();
    // One row has 100 windows, so the ledgers take little of the pool.
    String jobFile =
        SOURCE_TEXT
            .replace("TUMBLE", "HOP")
            .replace("'1' SECOND", "'1' SECOND, INTERVAL '100' SECOND(3)");
    for (int index = 0; index < 12; index++) {
      submitJobFile(jobFile.replace("clicks", "job" + index), "producer_timeout: 1h");
      assertThat(postRows(HOLDER, IntStream.of(0), 0)).isTrue();
      plansByJobId.put(heldJobId, heldPlan);
    }
    int windowCount = 0;

    for (int second = 0; second < 4_000; second += 100) {
      for (Map.Entry<UUID, JobPlan> job : plansByJobId.entrySet()) {
        heldJobId = job.getKey();
        heldPlan = job.getValue();
        windowCount += postRows("leader", IntStream.of(second), second) ? 100 : 0;
      }
    }

    assertThat(windowCount * 256L).isBetween(poolBytes * 7 / 10, poolBytes * 8 / 10);
  }

  @Test
  void boundsTheOpenWindowsOfSeveralLiveJobs() {
    submitHeldJob("producer_timeout: 1h", "24h");
    int windowCount = 0;
    for (String name : List.of("first", "second", "third")) {
      submitDelayedLiveJob(name);
      windowCount += sendBacklog("leader", 0, 780);
    }

    // Each job may exceed its limit by one batch.
    assertThat((windowCount - 3 * 20) * 256L).isBetween(POOL_BYTES / 2, POOL_BYTES * 85 / 100);
  }

  @Test
  void boundsTheClosedWindowsOfSeveralLiveJobs() {
    submitHeldJob("producer_timeout: 1h", "24h");
    Map<UUID, JobPlan> plansByJobId = new LinkedHashMap<>();
    for (String name : List.of("first", "second", "third")) {
      submitLiveJob(SOURCE_TEXT.replace("clicks", name));
      plansByJobId.put(heldJobId, heldPlan);
    }
    cluster.getScheduler().runFor(800_000);
    worker.pauseProcess(30_000);
    int windowCount = 0;

    for (Map.Entry<UUID, JobPlan> job : plansByJobId.entrySet()) {
      heldJobId = job.getKey();
      heldPlan = job.getValue();
      windowCount += sendBacklog(HOLDER, 0, 800);
    }

    // Each job may exceed its limit by one batch.
    assertThat((windowCount - 3 * 20) * 256L).isBetween(POOL_BYTES / 2, POOL_BYTES * 85 / 100);
  }

  @Test
  void acceptsTheBacklogOfALiveJobBesideABackfillWhoseForecastExceedsThePool() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
    sendSparseBacklog();
    submitLiveJob(SOURCE_TEXT.replace("clicks", "live"));
    cluster.getScheduler().runFor(200_000);

    assertThat(sendBacklog("leader", 0, 100)).isEqualTo(100);
    int sentSeconds = 0;
    for (int attempt = 0; attempt < 8; attempt++) {
      sentSeconds = sendBacklog(HOLDER, sentSeconds, 160);
      cluster.getScheduler().runFor(2_000);
    }
    assertThat(sentSeconds).isEqualTo(160);
  }

  @ParameterizedTest
  @ValueSource(strings = {"producer_timeout: 1h", "watermark_delay: 25s"})
  void acceptsCurrentRowsBesideALiveJobWhoseForecastExceedsThePool(String sourceSetting) {
    exceedPoolWithForecast();
    submitJobFile(SOURCE_TEXT.replace("clicks", "live"), sourceSetting);

    assertThat(sendOneRowEachSecond(heldJobId, heldPlan, 30)).isEqualTo(30);
  }

  @Test
  void acceptsCurrentRowsOfSlidingWindowsBesideALiveJobWhoseForecastExceedsThePool() {
    exceedPoolWithForecast();
    submitJobFile(
        SOURCE_TEXT
            .replace("clicks", "live")
            .replace("TUMBLE", "HOP")
            .replace("'1' SECOND", "'1' SECOND, INTERVAL '60' SECOND"),
        "producer_timeout: 1h");
    assertThat(heldPlan.queries().getFirst().window().getSliceCount()).isEqualTo(60);

    assertThat(sendOneRowEachSecond(heldJobId, heldPlan, 30)).isEqualTo(30);
  }

  @Test
  void acceptsSmallBackfillsBesideOneWhoseForecastExceedsThePool() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
    sendSparseBacklog();

    submitJobFile(SOURCE_TEXT.replace("clicks", "second"), "producer_timeout: 1h");

    sendSparseBacklog();
  }

  @Test
  @ExpectedToFail("the forecast counts a sparse pane once for each of its blocks")
  void grantsABackfillItsShareBesideASparseOne() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
    sendSparseBacklog();

    submitJobFile(SOURCE_TEXT.replace("clicks", "second"), "producer_timeout: 1h");
    cluster.getScheduler().runFor(1_000);

    assertThat(sendBacklog(HOLDER, 0, 100)).isEqualTo(100);
  }

  @Test
  void leavesMemoryForReadsWhenALiveHolderAndALeaderHaveDisjointWindows() {
    startHeldJob();
    cluster.getScheduler().runFor(800_000);

    int leaderWindowCount = sendBacklog("leader", 400, 800) - 400;
    int holderWindowCount = 0;
    for (int attempt = 0; attempt < 10; attempt++) {
      holderWindowCount = sendBacklog(HOLDER, holderWindowCount, 400);
      cluster.getScheduler().runFor(5_000);
    }

    assertThat((leaderWindowCount + holderWindowCount) * 256L)
        .isBetween(POOL_BYTES * 7 / 10, POOL_BYTES * 9 / 10);
  }

  @Test
  void acceptsASparseBacklogThatSpansMoreWindowsThanTheIndexHolds() {
    startHeldJob();
    cluster.getScheduler().runFor(800_000);

    assertThat(postRows("leader", IntStream.range(1, 40).map(index -> 20 * index), 0)).isTrue();

    assertThat(postRows("leader", IntStream.of(790), 0)).isTrue();
  }

  @Test
  void publishesAHeldWindowWithRowsWhileTheIndexIsFull() {
    long endMillis = fillIndexWithCurrentRows();

    cluster.getScheduler().runFor(endMillis + 15_000 - cluster.getScheduler().getEpochMillis());

    assertThat(summarizeQuery().latest().windowEndMillis()).isEqualTo(endMillis);
    assertThat(summarizeQuery().latest().status()).isEqualTo(ResultStatus.UNAVAILABLE);
  }

  @Test
  @ExpectedToFail("a version for each second of a refusal would grow the index without a bound")
  void publishesAHeldWindowWhoseRowsWereAllRefused() {
    long endMillis = fillIndexWithCurrentRows() + 1_000;

    cluster.getScheduler().runFor(endMillis + 15_000 - cluster.getScheduler().getEpochMillis());

    assertThat(summarizeQuery().latest().windowEndMillis()).isEqualTo(endMillis);
  }

  @Test
  @ExpectedToFail("the holding producer is not refused for windows that it has not released")
  void boundsTheIndexWhenOneBatchReleasesMoreWindowsThanItHolds() {
    startHeldJob();
    cluster.getScheduler().runFor(800_000);

    postRows(HOLDER, IntStream.range(0, 800), 800);
    cluster.getScheduler().runFor(60_000);

    assertThat(getIndexBytes()).isLessThanOrEqualTo(POOL_BYTES);
  }

  /** Starts a live job whose windows {@link #HOLDER} holds from {@link #startMillis} on. */
  private void startHeldJob() {
    submitHeldJob("producer_timeout: 1h", "5m");
    for (int second = 0; second < 3; second++) {
      assertThat(postRows(HOLDER, IntStream.of(second), second)).isTrue();
      cluster.getScheduler().runFor(1_000);
    }
    startMillis += 3_000;
  }

  /** Submits a job whose windows {@link #HOLDER} holds from the current time on. */
  private void submitLiveJob(String jobFile) {
    submitJobFile(jobFile, "producer_timeout: 1h");
    startMillis = cluster.getScheduler().getEpochMillis() / 1_000 * 1_000;
    assertThat(postRows(HOLDER, IntStream.of(0), 0)).isTrue();
    cluster.getScheduler().runFor(2_000);
    assertThat(postRows(HOLDER, IntStream.of(1), 1)).isTrue();
    startMillis += 1_000;
  }

  /** Submits a live job whose windows of the last 800 s are open, and not overdue. */
  private void submitDelayedLiveJob(String name) {
    submitJobFile(SOURCE_TEXT.replace("clicks", name), "watermark_delay: 800s");
    startMillis = cluster.getScheduler().getEpochMillis() / 1_000 * 1_000 - 790_000;
    assertThat(postRows("leader", IntStream.of(0), 0)).isTrue();
    cluster.getScheduler().runFor(2_000);
    assertThat(
            first.getAgent().getMember().getControlClient().getState().findJob(heldJobId).isLive())
        .isTrue();
  }

  private void exceedPoolWithForecast() {
    submitHeldJob("producer_timeout: 1h", "24h");
    submitDelayedLiveJob("delayed");
    assertThat(postRows("leader", IntStream.range(0, 780), 780)).isTrue();
  }

  private void submitHeldJob(String sourceSetting, String retention) {
    second.killProcess();
    worker = cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    submitJobFile(SOURCE_TEXT + "results: {retention: %s}\n".formatted(retention), sourceSetting);
    first.getMemoryPool().setCapacityBytes(POOL_BYTES);
    startMillis = cluster.getScheduler().getEpochMillis() / 1_000 * 1_000;
  }

  private void submitJobFile(String jobFile, String sourceSetting) {
    String text = jobFile.replace("event_time: ts", "event_time: ts, " + sourceSetting);
    heldPlan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    heldJobId =
        awaitOutcome(
            this.<UUID>startCall(
                first, (gateway, callback) -> gateway.submitJob(text, heldPlan, callback)));
  }

  /** Sends a row each second until one is refused, and returns the last accepted row's window. */
  private long fillIndexWithCurrentRows() {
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
  private int sendBacklog(String producerId, int fromSecond, int toSecond) {
    int second = fromSecond;
    while (second < toSecond
        && postRows(producerId, IntStream.range(second, second + 20), second + 20)) {
      second += 20;
    }
    return second;
  }

  /** Closes one window, and then sends 15 batches with rows in the same 39 open windows. */
  private void sendSparseBacklog() {
    assertThat(postRows(HOLDER, IntStream.of(0), 1)).isTrue();
    for (int batch = 0; batch < 15; batch++) {
      assertThat(postRows(HOLDER, IntStream.range(1, 40).map(index -> 20 * index), 1)).isTrue();
      cluster.getScheduler().runFor(1_000);
    }
  }

  /** Returns false if the gateway refuses the batch. Times count from {@link #startMillis}. */
  private boolean postRows(String producerId, IntStream seconds, int watermarkSecond) {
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

  private SourceIngest getSource() {
    return first.getAgent().getIngestService().findSource(heldJobId).orElseThrow();
  }

  /** Returns the source's progress once the windows before {@code second} have their results. */
  private SourceProgress reportSourceTime(int second) {
    long timeMillis = startMillis + second * 1_000L;
    EventTimes times = new EventTimes(timeMillis, timeMillis, 0, Long.MAX_VALUE);
    var report = new SourceReport(0, 0, 0, times, 0, WritePattern.BUSY, null, HoldReason.SILENT, 0);
    getSource().submitReports("input", List.of(report));
    cluster.getScheduler().runFor(5_000);
    return getSource().startCycle(null);
  }

  /** Omits the result cache, which keeps 12 MiB however small the pool is. */
  private long getIndexBytes() {
    return first
        .getMemoryPool()
        .getReservedBytesByOwner()
        .getOrDefault("result index of job=clicks", 0L);
  }

  private ResultService.QuerySummary summarizeQuery() {
    return first.getAgent().getResultService().summarizeQueries(heldJobId).getFirst();
  }

  /** Returns the number of rows that the gateway did not refuse. */
  private int sendOneRowEachSecond(UUID jobId, JobPlan plan, int rowCount) {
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
