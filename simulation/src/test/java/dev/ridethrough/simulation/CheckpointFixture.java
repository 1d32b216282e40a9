package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.checkpoint.StoredObject;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.StoredPartition;
import dev.ridethrough.sql.UpdatePlanner;
import dev.ridethrough.worker.WorkerNode;
import dev.ridethrough.worker.checkpoint.CheckpointPolicy;
import dev.ridethrough.worker.memory.HeapMonitor;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A backfill on two workers, with panes of a minute. Its first query counts the rows and the items
 * of a given window. Each minute has one row for each of some items.
 */
final class CheckpointFixture {
  /** Makes a checkpoint due at every seal, whatever the sizes. */
  static final CheckpointPolicy EAGER_POLICY = new CheckpointPolicy(60_000, 0, 0, 0, 0, 1 << 20);

  static final long MINUTE_MILLIS = 60_000;
  static final long START_MILLIS = 19_000 * 86_400_000L;

  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        watermark_delay: 0s
        log_partitions: 1
        %s
      queries:
        totals:
          sql: >
            SELECT window_end, COUNT(DISTINCT item) AS item_count, COUNT(*) AS row_count
            FROM TABLE(%s) GROUP BY window_start, window_end
      """;
  static final String MINUTE_QUERY =
      """
        minutes:
          sql: >
            SELECT window_end, MAX(item) AS max_item
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
            GROUP BY window_end
      """;

  final SimulatedCluster cluster = new SimulatedCluster(1);
  final Scheduler scheduler = cluster.getScheduler();
  final List<SimulatedProcess<WorkerNode>> workers = new ArrayList<>();
  final JobState job;

  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
  private final CheckpointPolicy policy;
  private long requestCount;
  private int closedMinute;

  /** Each of {@code sourceSettings} is a line of the job file's source section. */
  CheckpointFixture(CheckpointPolicy policy, String window, String... sourceSettings) {
    this(formatJobFile(window, sourceSettings) + MINUTE_QUERY, policy);
  }

  CheckpointFixture(String jobFile, CheckpointPolicy policy) {
    this.policy = policy;
    startWorkers();
    job = CountingJob.submitJobFile(scheduler, gateway, jobFile);
  }

  /** Creates the job without its query of one minute. */
  static CheckpointFixture createWithOneQuery(
      CheckpointPolicy policy, String window, String... sourceSettings) {
    return new CheckpointFixture(formatJobFile(window, sourceSettings), policy);
  }

  static String formatJobFile(String window, String... sourceSettings) {
    return JOB_FILE.formatted(String.join("\n  ", sourceSettings), window);
  }

  /** Returns the SQL of a window function whose intervals are {@code minutes}. */
  static String formatWindow(String function, int... minutes) {
    return "%s(TABLE events, DESCRIPTOR(ts), %s)"
        .formatted(
            function,
            String.join(
                ", ",
                IntStream.of(minutes)
                    .mapToObj(count -> "INTERVAL '%d' SECOND".formatted(60 * count))
                    .toList()));
  }

  static long getMillis(int minute) {
    return START_MILLIS + minute * MINUTE_MILLIS;
  }

  /** Updates the job with one text of its file replaced, and throws if that is refused. */
  void updateJob(String text, String replacement) {
    updateJob(text, replacement, Set.of());
  }

  void updateJob(String text, String replacement, Set<String> discardedNames) {
    JobUpdate update =
        UpdatePlanner.planUpdate(
            job.getSourceText(),
            job.getPlan(),
            job.getSourceText().replace(text, replacement),
            discardedNames);
    CountingJob.<JobState>waitForResult(
        scheduler, callback -> gateway.updateJob(job.getId(), update, callback));
  }

  void killWorkers() {
    workers.forEach(SimulatedProcess::killProcess);
    workers.clear();
  }

  void startWorkers() {
    for (int index = 0; index < 2; index++) {
      workers.add(
          cluster.startProcess(
              "worker-" + index,
              Role.WORKER,
              "rack-" + (index + 1),
              environment -> new WorkerNode(environment, HeapMonitor.DISABLED, policy)));
    }
  }

  /**
   * Fills and closes the minutes before {@code endMinute}, with time for checkpoints after each.
   */
  void runUntilMinute(int endMinute, int itemCount) {
    while (closedMinute < endMinute) {
      postRows(closedMinute, 0, itemCount);
      closeUntilMinute(closedMinute + 1);
    }
  }

  void closeUntilMinute(int minute) {
    closedMinute = minute;
    gateway
        .getIngestService()
        .closeWindows(job.getId(), getMillis(minute), Callback.ignoreOutcome());
    scheduler.runFor(4_000);
  }

  void postRows(int minute, long firstItem, int itemCount) {
    RowBatch batch =
        RowBatch.fromRows(
            job.getPlan(),
            LongStream.range(firstItem, firstItem + itemCount)
                .mapToObj(item -> List.of(item * 0x9E3779B97F4A7C15L, getMillis(minute)))
                .toList());
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(batch);
    BatchRequest request = new BatchRequest(null, requestCount++);
    IngestReply reply =
        CountingJob.waitForResult(
            scheduler,
            callback ->
                gateway.getIngestService().ingestBatch(job.getId(), request, batch, callback));
    assertThat(reply.acceptedCount()).isEqualTo(itemCount);
  }

  /** Returns the item count and the row count of a window, if it has an exact result. */
  Optional<List<Long>> findExactCounts(int endMinute) {
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), 0);
    List<ServedResult> results =
        CountingJob.waitForResult(
            scheduler,
            callback -> gateway.getResultService().listLatestResults(query, 1_000, callback));
    return results.stream()
        .map(ServedResult::decodeResult)
        .filter(result -> result.windowEndMillis() == getMillis(endMinute))
        .filter(result -> result.status() == ResultStatus.EXACT)
        .map(CheckpointFixture::listCounts)
        .findFirst();
  }

  void assertCounts(int endMinute, long itemCount, long rowCount) {
    Optional<List<Long>> expected = Optional.of(List.of(itemCount, rowCount));
    for (int count = 0; count < 60 && !findExactCounts(endMinute).equals(expected); count++) {
      scheduler.runFor(1_000);
    }
    assertThat(findExactCounts(endMinute)).isEqualTo(expected);
  }

  /** Returns the minute of the oldest record that the input still has. */
  long findOldestInputMinute() {
    StoredPartition input = cluster.getBroker().findPartition(Topics.getInput(job.getId(), 0));
    return LongStream.range(
            input.getOffsetRange().startOffset(), input.getOffsetRange().endOffset())
        .map(offset -> (input.getRecord(offset).timestampMillis() - START_MILLIS) / MINUTE_MILLIS)
        .min()
        .orElse(closedMinute);
  }

  /** Adds {@code byteCount} bytes of copies of a block to a minute, as failed attempts do. */
  void repeatLargestRecord(int minute, int byteCount) {
    StoredPartition input = cluster.getBroker().findPartition(Topics.getInput(job.getId(), 0));
    byte[] block =
        LongStream.range(input.getOffsetRange().startOffset(), input.getOffsetRange().endOffset())
            .mapToObj(offset -> input.getRecord(offset).value())
            .max(Comparator.comparingInt(value -> value.length))
            .orElseThrow();
    for (int addedBytes = 0; addedBytes < byteCount; addedBytes += block.length) {
      input.restoreRecord(
          new LogRecord(input.getOffsetRange().endOffset(), getMillis(minute + 1) - 1, block));
    }
  }

  StoredPartition getCheckpointTopic() {
    return cluster.getBroker().findPartition(Topics.getCheckpoints(job.getId(), 0));
  }

  /** Returns the first partition's checkpoints of an operator of the first query. */
  CheckpointChain getChain() {
    return job.getCheckpoints().listOperators().stream()
        .filter(operator -> operator.key().queryIndexes().contains(0))
        .findFirst()
        .orElseThrow()
        .getChain(0);
  }

  /** Damages the index of {@code checkpoint} on some replicas. */
  void damageCheckpoint(Checkpoint checkpoint, RecordDefect defect, int... replicaIndexes) {
    StoredObject index = Objects.requireNonNull(checkpoint).index();
    StoredPartition topic = getCheckpointTopic();
    for (long offset = 0; offset < topic.getOffsetRange().endOffset(); offset++) {
      if (topic.getRecord(offset).timestampMillis() == index.timestampMillis()) {
        for (int replicaIndex : replicaIndexes) {
          topic.setDefect(replicaIndex, offset, defect);
        }
      }
    }
  }

  private static List<Long> listCounts(WindowResult result) {
    List<?> values = result.groups().getFirst().rows().getFirst().values();
    return values.subList(values.size() - 2, values.size()).stream()
        .map(value -> ((BigDecimal) value).longValueExact())
        .toList();
  }
}
