package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.UpdatePlanner;
import dev.ridethrough.worker.WorkerNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A job with allowed lateness on one worker. Each query counts rows with its own operator. */
final class RevisionFixture {
  private static final String SOURCE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        watermark_delay: 0s
        allowed_lateness: 2h
        revision_interval: %ds
        partitions: %d
      queries:
      """;
  private static final String QUERY =
      """
        counts_%1$d:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL %2$s))
            WHERE item >= -%1$d GROUP BY window_end
      """;

  final SimulatedCluster cluster = new SimulatedCluster(1);
  final Scheduler scheduler = cluster.getScheduler();
  final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
  final JobState job;
  SimulatedProcess<WorkerNode> worker;
  private long nextItem;

  RevisionFixture(int queryCount, int partitionCount, int intervalSeconds) {
    this(queryCount, partitionCount, intervalSeconds, "'1' SECOND", "");
  }

  RevisionFixture(
      int queryCount, int partitionCount, int intervalSeconds, String windowSize, String settings) {
    this(formatJob(queryCount, partitionCount, intervalSeconds, windowSize) + settings);
  }

  RevisionFixture(String jobFile) {
    startWorker();
    job = CountingJob.submitJobFile(scheduler, gateway, jobFile);
  }

  static String formatJob(
      int queryCount, int partitionCount, int intervalSeconds, String windowSize) {
    return SOURCE.formatted(intervalSeconds, partitionCount)
        + IntStream.range(0, queryCount)
            .mapToObj(index -> formatQuery(index, windowSize))
            .collect(Collectors.joining());
  }

  static String formatQuery(int queryIndex, String windowSize) {
    return QUERY.formatted(queryIndex, windowSize);
  }

  /** Starts a second worker, and waits until it is the standby of the first partition. */
  void startStandby() {
    NodeIdentity standby =
        cluster.startProcess("standby", Role.WORKER, "rack-2", WorkerNode::new).getIdentity();
    assertThat(scheduler.runUntil(() -> standby.equals(job.getAssignment(0).standby()), 60_000))
        .isTrue();
  }

  /** Returns 0 unless the window has an exact result with rows. */
  long readExactRowCount(int queryIndex, long endSeconds) {
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), queryIndex);
    List<ServedResult> results =
        CountingJob.waitForResult(
            scheduler,
            callback -> gateway.getResultService().listLatestResults(query, 1_000, callback));
    return results.stream()
        .map(ServedResult::decodeResult)
        .filter(
            result ->
                result.windowEndMillis() == endSeconds * 1_000
                    && result.status() == ResultStatus.EXACT)
        .flatMap(result -> result.groups().stream())
        .mapToLong(
            group -> ((BigDecimal) group.rows().getFirst().values().getLast()).longValueExact())
        .sum();
  }

  void addQuery(String windowSize) {
    String jobFile =
        job.getSourceText()
            .replace(
                "queries:\n",
                "queries:\n" + formatQuery(job.getPlan().queries().size(), windowSize));
    gateway.updateJob(
        job.getId(),
        UpdatePlanner.planUpdate(job.getSourceText(), job.getPlan(), jobFile, Set.of()),
        Callback.ignoreOutcome());
    assertThat(scheduler.runUntil(() -> job.getSourceText().equals(jobFile), 10_000)).isTrue();
  }

  void startWorker() {
    worker = cluster.startProcess("worker", Role.WORKER, "rack-1", WorkerNode::new);
  }

  /** Sends one row for each event time, and waits until all are acknowledged. */
  void postRows(LongStream timesSeconds) {
    List<List<Long>> rows =
        timesSeconds.mapToObj(seconds -> List.of(nextItem++, seconds * 1_000)).toList();
    RowBatch batch = RowBatch.fromRows(job.getPlan(), rows);
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(batch);
    IngestReply reply =
        CountingJob.waitForResult(
            scheduler,
            callback ->
                gateway
                    .getIngestService()
                    .ingestBatch(job.getId(), new BatchRequest(null, nextItem), batch, callback));
    assertThat(reply.acceptedCount()).isEqualTo(rows.size());
  }

  void closeWindows(long timeSeconds) {
    gateway
        .getIngestService()
        .closeWindows(job.getId(), timeSeconds * 1_000, Callback.ignoreOutcome());
    scheduler.runFor(3_000);
  }

  /** Returns the number of windows with a result, in all queries. */
  long countResults() {
    return gateway.getResultService().summarizeQueries(job.getId()).stream()
        .mapToLong(summary -> summary.windowCount())
        .sum();
  }
}
