package dev.ridethrough.simulation.stored;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Random batches, closes and updates of a job whose panes are long enough to be split. It uses only
 * what every release with updates has, so that each can write samples with it.
 */
final class RandomUpdateJob {
  static final long MINUTE_MILLIS = 60_000;

  private static final long START_MILLIS = 19_000 * 86_400_000L;
  private static final String SETTINGS =
      """
      name: sales
      error_budget: 1%%
      source:
        name: sales
        columns: {item: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        partitions: 2
        log_partitions: 2
      %squeries:
      """;
  private static final List<String> WINDOWS =
      List.of(
          "TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' HOUR)",
          "TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' HOUR)",
          "TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '4' HOUR)",
          "TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '10' MINUTE)",
          "HOP(TABLE sales, DESCRIPTOR(ts), INTERVAL '20' MINUTE, INTERVAL '4' HOUR)",
          "HOP(TABLE sales, DESCRIPTOR(ts), INTERVAL '30' MINUTE, INTERVAL '2' HOUR)",
          "HOP(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' HOUR, INTERVAL '3' HOUR)");

  /** The event time of each acknowledged row. */
  final List<Long> rowTimes;

  private final SampleCluster sample;
  private final Random random;
  private long timeMillis;

  RandomUpdateJob(SampleCluster sample, Random random, List<Long> rowTimes) {
    this.sample = sample;
    this.random = random;
    this.rowTimes = new ArrayList<>(rowTimes);
    timeMillis = rowTimes.stream().reduce(START_MILLIS, Math::max);
  }

  void submitJob() {
    String text =
        SETTINGS.formatted(random.nextInt(3) == 0 ? "  allowed_lateness: 90m\n" : "")
            + formatQuery("query_0", WINDOWS.get(random.nextInt(3)));
    JobPlan plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    sample.<UUID>callGateway((node, callback) -> node.submitJob(text, plan, callback));
    postRows();
  }

  void runStep() {
    switch (random.nextInt(10)) {
      case 0 -> updateJob();
      case 1 -> closeUntil(timeMillis);
      default -> postRows();
    }
    sample.cluster.getScheduler().runFor(random.nextInt(1_500));
  }

  /** Posts rows after the previous ones, and sometimes rows behind the watermark too. */
  void postRows() {
    postRows(_ -> {});
  }

  /** Posts rows beyond the boundary of an update of the budget, which precedes their commit. */
  void postRowsDuringUpdate() {
    JobState job = sample.findJob();
    String text = job.getSourceText().replace("error_budget: 1%", "error_budget: 50%");
    JobUpdate update = UpdatePlanner.planUpdate(job.getSourceText(), job.getPlan(), text, Set.of());
    timeMillis += 360 * MINUTE_MILLIS;
    postRows(node -> node.updateJob(job.getId(), update, Callback.ignoreOutcome()));
  }

  private void postRows(Consumer<GatewayNode> concurrentCall) {
    timeMillis += random.nextLong(25 * MINUTE_MILLIS);
    long firstMillis = timeMillis - random.nextLong(random.nextBoolean() ? 1 : 100 * MINUTE_MILLIS);
    List<Long> times =
        LongStream.of(firstMillis, firstMillis, timeMillis, timeMillis).boxed().toList();
    JobState job = sample.findJob();
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(), times.stream().map(time -> List.of(random.nextLong(), time)).toList());
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    BatchRequest request = new BatchRequest(null, random.nextLong());
    IngestReply reply =
        sample.callGateway(
            (node, callback) -> {
              concurrentCall.accept(node);
              node.getIngestService().ingestBatch(job.getId(), request, rows, callback);
            });
    rowTimes.addAll(times.subList(times.size() - reply.acceptedCount(), times.size()));
  }

  void closeUntil(long endMillis) {
    UUID jobId = sample.findJob().getId();
    sample.<IngestStatus>callGateway(
        (node, callback) -> node.getIngestService().closeWindows(jobId, endMillis, callback));
  }

  /** Changes the budget, and adds, removes, discards or redefines a query. */
  void updateJob() {
    JobState job = sample.findJob();
    String text =
        job.getSourceText()
            .replaceFirst(
                "error_budget: .*", "error_budget: %d%%".formatted(2 + job.getPlan().getVersion()));
    String name = "query_" + random.nextInt(3);
    String otherText = text.replaceFirst("  " + name + ":.*\n", "");
    boolean isRunning = !otherText.equals(text);
    boolean discards = isRunning && random.nextBoolean();
    String query = formatQuery(name, WINDOWS.get(random.nextInt(WINDOWS.size())));
    if (random.nextInt(3) == 0 || text.contains(query)) {
      updateJob(job, text, Set.of());
    } else if (!isRunning || (discards && random.nextBoolean())) {
      updateJob(job, otherText + query, discards ? Set.of(name) : Set.of());
    } else if (otherText.contains("query_")) {
      updateJob(job, otherText, discards ? Set.of(name) : Set.of());
    }
  }

  void updateJob(JobState job, String text, Set<String> discardedNames) {
    JobUpdate update =
        UpdatePlanner.planUpdate(job.getSourceText(), job.getPlan(), text, discardedNames);
    sample.<JobState>callGateway((node, callback) -> node.updateJob(job.getId(), update, callback));
  }

  private static String formatQuery(String name, String window) {
    return "  %s: {sql: \"SELECT window_end, COUNT(*) AS row_count FROM TABLE(%s) GROUP BY window_start, window_end\"}\n"
        .formatted(name, window);
  }
}
