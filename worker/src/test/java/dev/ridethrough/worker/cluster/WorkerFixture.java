package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.status.JobStatusReport;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** A gateway and workers on a simulated cluster, with jobs over (id, amount, ts). */
abstract class WorkerFixture {
  /** The sum of each id over the day so far, every 10 s. */
  static final String RUNNING_TOTAL_QUERY =
      "SELECT window_start, window_end, id, SUM(amount) AS total FROM TABLE(CUMULATE(TABLE events,"
          + " DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '1' DAY))"
          + " GROUP BY window_start, window_end, id";

  final SimulatedCluster cluster = new SimulatedCluster(getSeed());
  final Scheduler scheduler = cluster.getScheduler();
  final SimulatedProcess<GatewayNode> gatewayProcess =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-g", GatewayNode::new);
  final GatewayNode gateway = gatewayProcess.getAgent();
  final List<SimulatedProcess<WorkerNode>> workers = new ArrayList<>();

  long getSeed() {
    return 1;
  }

  /** {@code settings} continue the source section if they are indented. */
  static String formatJob(String name, int partitionCount, String settings, String... queries) {
    StringBuilder text =
        new StringBuilder(
            """
            name: %s
            source:
              name: events
              columns: {id: BIGINT, amount: BIGINT, ts: TIMESTAMP}
              partition_key: id
              event_time: ts
              partitions: %d
            %s
            queries:
            """
                .formatted(name, partitionCount, settings));
    for (int index = 0; index < queries.length; index++) {
      text.append("  q%d:\n    sql: %s\n".formatted(index, queries[index]));
    }
    return text.toString();
  }

  /** {@code keys} is empty or starts with a comma. */
  static String formatQuery(String keys, String aggregates, String interval) {
    return ("SELECT window_start, window_end%s, %s FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts),"
            + " INTERVAL %s)) GROUP BY window_start, window_end%s")
        .formatted(keys, aggregates, interval, keys);
  }

  static JobPlan planJob(String text) {
    return JobPlanner.planJob(text, new ClusterSize(1, 1));
  }

  static long getFirstValue(WindowResult result) {
    return ((BigDecimal) result.groups().getFirst().rows().getFirst().values().getFirst())
        .longValueExact();
  }

  void addWorkers(int workerCount, long heapBytes) {
    for (int count = 0; count < workerCount; count++) {
      int index = workers.size();
      workers.add(
          cluster.startProcess("worker-" + index, Role.WORKER, "rack-" + index, WorkerNode::new));
      workers.getLast().setHeapBytes(heapBytes);
    }
    scheduler.runFor(1_000);
  }

  SimulatedProcess<WorkerNode> getWorker(NodeIdentity identity) {
    return workers.stream()
        .filter(worker -> worker.getIdentity().equals(identity))
        .findAny()
        .orElseThrow();
  }

  JobState submitJob(String text) {
    return submitJob(text, planJob(text));
  }

  JobState submitJob(String text, JobPlan plan) {
    UUID jobId = callGateway(callback -> gateway.submitJob(text, plan, callback));
    scheduler.runFor(3_000);
    return gateway.getMember().getControlClient().getState().findJob(jobId);
  }

  void ingestRows(JobState job, int rowCount, LongFunction<? extends List<?>> rowFactory) {
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(), LongStream.range(0, rowCount).mapToObj(rowFactory).toList());
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    this.<IngestReply>callGateway(
        callback ->
            gateway
                .getIngestService()
                .ingestBatch(job.getId(), new BatchRequest(null, 0), rows, callback));
  }

  /** Ingests rows of the current time every 100 ms, until {@code epochMillis}. */
  void ingestCurrentRows(JobState job, long epochMillis) {
    while (scheduler.getEpochMillis() < epochMillis) {
      ingestRows(job, 100, id -> List.of(id, 1L, scheduler.getEpochMillis()));
      scheduler.runFor(100);
    }
  }

  void closeWindows(JobState job, long timeMillis) {
    this.<IngestStatus>callGateway(
        callback -> gateway.getIngestService().closeWindows(job.getId(), timeMillis, callback));
  }

  /** Returns one page of the newest results, oldest first. */
  List<WindowResult> listResults(JobState job, int queryIndex) {
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), queryIndex);
    List<ServedResult> results =
        callGateway(
            callback -> gateway.getResultService().listLatestResults(query, 1_000, callback));
    return results.stream()
        .map(ServedResult::decodeResult)
        .sorted(Comparator.comparingLong(WindowResult::windowEndMillis))
        .toList();
  }

  /** Returns the first query's result for the window that starts at {@code startMillis}. */
  WindowResult getResult(JobState job, long startMillis) {
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), 0);
    ResultPage page =
        callGateway(
            callback ->
                gateway
                    .getResultService()
                    .listResults(query, startMillis, startMillis + 1, 1, callback));
    return page.results().getFirst().decodeResult();
  }

  JobStatusReport fetchStatus(JobState job) {
    return callGateway(callback -> gateway.getStatusClient().fetchStatus(job.getId(), callback));
  }

  <T> T callGateway(Consumer<Callback<T>> call) {
    CompletableFuture<T> future = new CompletableFuture<>();
    call.accept(Callback.of(future::complete, future::completeExceptionally));
    assertThat(scheduler.runUntil(future::isDone, 30_000)).isTrue();
    return future.join();
  }
}
