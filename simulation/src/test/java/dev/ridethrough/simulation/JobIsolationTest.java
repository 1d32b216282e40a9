package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.status.JobStatusReport;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A healthy live job beside one that needs too much memory or time. */
class JobIsolationTest {
  private static final long HEAP_BYTES = 6 << 20;
  private static final int KEY_COUNT = 250_000;
  private static final String LARGE_JOB_FILE =
      """
      name: large
      source:
        name: events
        columns: {item: BIGINT, tag: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        partitions: 8
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(DISTINCT %s) AS item_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
            GROUP BY window_start, window_end
      """;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
  private final List<SimulatedProcess<WorkerNode>> workers = new ArrayList<>();
  private final JobState healthyJob;
  private long maxHealthyDelayMillis;

  JobIsolationTest() {
    addWorkers(2);
    healthyJob = CountingJob.submitJob(scheduler, gateway, 4);
    runHealthyJob(3_000);
    maxHealthyDelayMillis = 0;
  }

  @AfterEach
  void assertHealthyJobWasOnTime() {
    assertThat(maxHealthyDelayMillis).isBetween(1L, 2_000L);
    assertThat(healthyJob.listRecoveries()).isEmpty();
    assertThat(fetchStatus(healthyJob).suspensionReason()).isNull();
  }

  @Test
  void suspendsJobWithTooManyKeysUntilWorkersJoin() {
    JobState job = loadLargeJob("item");
    assertThat(fetchStatus(job).suspensionReason())
        .containsPattern("needs at least [45] MiB on worker-[01], for 4 partitions")
        .contains("6 MiB heap", "add workers", "-Xmx");

    addWorkers(6);
    runHealthyJob(20_000);
    assertExactResult(job);
  }

  @Test
  void suspendsJobWhoseMergerIsTooLargeUntilMemoryIsFree() {
    addWorkers(6);
    JobState job = loadLargeJob("tag");
    NodeIdentity root = job.getMergerAssignment(job.getMergeTree().getRoot()).primary();
    assertThat(fetchStatus(job).suspensionReason()).contains(root.id(), "1 mergers");

    workers.forEach(worker -> worker.setHeapBytes(10 * HEAP_BYTES));
    runHealthyJob(12_000);
    assertExactResult(job);
  }

  @Test
  void runsLiveJobBeforeBackfillThatSaturatesWorkers() {
    JobState job = submitLargeJob("item");
    // The healthy job's blocks and seals then take about two thirds of each worker's time.
    workers.forEach(worker -> worker.setInputRecordNanos(55_000_000));
    for (int index = 0; index < 200; index++) {
      postKeys(job, index, index + 100, 0);
      runHealthyJob(100);
    }
    assertThat(workers)
        .allSatisfy(
            worker ->
                assertThat(worker.getAgent().getMetrics().busyNanos())
                    .isGreaterThan(18_000_000_000L));
  }

  private void addWorkers(int workerCount) {
    for (int count = 0; count < workerCount; count++) {
      int index = workers.size();
      workers.add(
          cluster.startProcess("worker-" + index, Role.WORKER, "rack-" + index, WorkerNode::new));
      workers.getLast().setHeapBytes(HEAP_BYTES);
    }
  }

  private JobState submitLargeJob(String countedExpression) {
    String jobFile = LARGE_JOB_FILE.formatted(countedExpression);
    runHealthyJob(1_000);
    gateway.submitJob(
        jobFile, JobPlanner.planJob(jobFile, new ClusterSize(1, 1)), Callback.ignoreOutcome());
    runHealthyJob(3_000);
    return gateway.getMember().getControlClient().getState().findJob("large");
  }

  private JobState loadLargeJob(String countedExpression) {
    JobState job = submitLargeJob(countedExpression);
    for (int firstKey = 0; firstKey < KEY_COUNT; firstKey += 10_000) {
      postKeys(job, firstKey, firstKey + 10_000, 0);
      runHealthyJob(100);
    }
    postKeys(job, 0, 4, 600_000);
    runHealthyJob(15_000);
    return job;
  }

  private void postKeys(JobState job, long firstKey, long endKey, long timeMillis) {
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(),
            LongStream.range(firstKey, endKey)
                .mapToObj(key -> List.of(key * 1_000_003, key * 7_919, timeMillis))
                .toList());
    gateway
        .getIngestService()
        .ingestBatch(job.getId(), new BatchRequest(null, 0), rows, Callback.ignoreOutcome());
  }

  private void runHealthyJob(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      CountingJob.postRows(gateway, healthyJob, scheduler.getEpochMillis());
      scheduler.runFor(100);
      long pendingEndMillis =
          Math.ceilDiv(healthyJob.getFinishedEnds(0).findFirstAbsent(1), 1_000) * 1_000;
      maxHealthyDelayMillis =
          Math.max(maxHealthyDelayMillis, scheduler.getEpochMillis() - pendingEndMillis);
    }
  }

  private void assertExactResult(JobState job) {
    assertThat(fetchStatus(job).suspensionReason()).isNull();
    assertThat(job.getFinishedEnds(0).containsTime(60_000)).isTrue();
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), 0);
    ResultPage page =
        callGateway(callback -> gateway.getResultService().listResults(query, 0, 1, 1, callback));
    WindowResult result = page.results().getFirst().decodeResult();
    assertThat(result.status()).isEqualTo(ResultStatus.EXACT);
    assertThat(result.groups().getFirst().rows().getFirst().values())
        .containsExactly(BigDecimal.valueOf(KEY_COUNT));
  }

  private JobStatusReport fetchStatus(JobState job) {
    return callGateway(callback -> gateway.getStatusClient().fetchStatus(job.getId(), callback));
  }

  private <T> T callGateway(Consumer<Callback<T>> call) {
    CompletableFuture<T> future = new CompletableFuture<>();
    call.accept(Callback.of(future::complete, future::completeExceptionally));
    scheduler.runUntil(future::isDone, 2_000);
    return future.resultNow();
  }
}
