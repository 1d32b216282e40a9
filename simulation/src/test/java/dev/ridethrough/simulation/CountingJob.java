package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** A job that counts rows in 1-second windows. */
public final class CountingJob {
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        partitions: %d
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end
      """;

  private CountingJob() {}

  public static JobState submitJob(Scheduler scheduler, GatewayNode gateway, int partitionCount) {
    return submitJob(scheduler, gateway, partitionCount, "");
  }

  /** Submits the job once the nodes have joined, and returns the gateway's view of it. */
  static JobState submitJob(
      Scheduler scheduler, GatewayNode gateway, int partitionCount, String settings) {
    return submitJobFile(scheduler, gateway, formatJobFile(partitionCount) + settings);
  }

  public static String formatJobFile(int partitionCount) {
    return JOB_FILE.formatted(partitionCount);
  }

  /** Like {@link #submitJob}, for any {@code jobFile} with the name {@code job}. */
  public static JobState submitJobFile(Scheduler scheduler, GatewayNode gateway, String jobFile) {
    scheduler.runFor(500);
    gateway.submitJob(
        jobFile, JobPlanner.planJob(jobFile, new ClusterSize(1, 1)), Callback.ignoreOutcome());
    scheduler.runFor(3_000);
    return gateway.getMember().getControlClient().getState().findJob("job");
  }

  static <T> T waitForResult(Scheduler scheduler, Consumer<Callback<T>> call) {
    CompletableFuture<T> future = new CompletableFuture<>();
    call.accept(Callback.of(future::complete, future::completeExceptionally));
    assertThat(scheduler.runUntil(future::isDone, 10_000)).isTrue();
    return future.join();
  }

  /** Sends four rows at {@code timeMillis}, without waiting for the answer. */
  public static void postRows(GatewayNode gateway, JobState job, long timeMillis) {
    postRows(gateway, job, timeMillis, 4);
  }

  public static void postRows(GatewayNode gateway, JobState job, long timeMillis, int rowCount) {
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(),
            LongStream.range(0, rowCount).mapToObj(item -> List.of(item, timeMillis)).toList());
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    gateway
        .getIngestService()
        .ingestBatch(job.getId(), new BatchRequest(null, 0), rows, Callback.ignoreOutcome());
  }
}
