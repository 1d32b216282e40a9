package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of six workers is lost in a job with 84 MB of keys, whose cap has a base of 2 MB/s. */
class SurgeBackupTest extends WorkerFixture {
  private static final int KEY_COUNT = 420_000;
  private static final int USUAL_ROWS_PER_SECOND = 12_000;

  private static final String KEY_PREFIX = "k".repeat(200);

  private int nextKey;
  private String errorBudget = "0";

  @Test
  void keepsKeysOfMovedPartitionWithinCapInSurge() {
    JobState job = runUntilTakeover(4 * USUAL_ROWS_PER_SECOND);
    long sentBytes = sumBackupBytes();

    ingestFor(job, 10, 4 * USUAL_ROWS_PER_SECOND);

    // Two workers have half the cap, for 10 s and a burst of 2 s, and each overdraws by 3.4 MB.
    assertThat(sumBackupBytes() - sentBytes).isBetween(5_000_000L, 20_000_000L);
  }

  @Test
  void sendsKeysOfMovedPartitionAtOnceWithoutSurge() {
    JobState job = runUntilTakeover(USUAL_ROWS_PER_SECOND);
    long sentBytes = sumBackupBytes();

    ingestFor(job, 10, USUAL_ROWS_PER_SECOND);

    // Two partitions have a new standby.
    assertThat(sumBackupBytes() - sentBytes).isGreaterThan(28_000_000L);
  }

  @Test
  void sendsKeysFromNewWorkerSoonAfterItsCatchUp() {
    JobState job = startJob(5, "id");
    ingestFor(job, 37, 3 * USUAL_ROWS_PER_SECOND);
    addWorkers(1, 1 << 30);

    ingestFor(job, 12, 3 * USUAL_ROWS_PER_SECOND);

    // Its partition has 14 MB of keys, and the cap of a surge admits 0.3 MB/s.
    assertThat(workers.getLast().getAgent().getMetrics().backupBytes()).isGreaterThan(14_000_000L);
  }

  @Test
  void servesResultWithinTwoSecondsAfterSecondLossWithoutSurge() {
    assertUsableResultAfterSecondLoss(USUAL_ROWS_PER_SECOND);
  }

  @Test
  void servesResultWithinTwoSecondsAfterSecondLossInSurge() {
    errorBudget = "0.5%";
    assertUsableResultAfterSecondLoss(4 * USUAL_ROWS_PER_SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "In a surge, the cap delays the keys that a new standby needs for an exact backup",
      withExceptions = AssertionError.class)
  void servesResultWithinTwoSecondsAfterSecondLossInSurgeWithoutBudget() {
    assertUsableResultAfterSecondLoss(4 * USUAL_ROWS_PER_SECOND);
  }

  /** Kills the worker that has taken over a partition, 1 s before the long window's end. */
  private void assertUsableResultAfterSecondLoss(int rowsPerSecond) {
    JobState job = runUntilTakeover(rowsPerSecond, "amount");
    ingestFor(job, 12, rowsPerSecond);
    workers.stream()
        .filter(SimulatedProcess::isAlive)
        .max(Comparator.comparingLong(worker -> countPartitions(job, worker.getIdentity())))
        .orElseThrow()
        .killProcess();

    ingestFor(job, 3, rowsPerSecond);

    List<WindowResult> results = listResults(job, 0);
    assertThat(results).hasSize(1);
    assertThat(results.getFirst().groups())
        .singleElement()
        .matches(group -> group.status() != ResultStatus.UNAVAILABLE);
  }

  private static long countPartitions(JobState job, NodeIdentity primary) {
    return IntStream.range(0, job.getPlan().layout().partitionCount())
        .filter(partition -> primary.equals(job.getAssignment(partition).primary()))
        .count();
  }

  private JobState runUntilTakeover(int lastRowsPerSecond) {
    return runUntilTakeover(lastRowsPerSecond, "id");
  }

  private JobState runUntilTakeover(int lastRowsPerSecond, String partitionKey) {
    JobState job = startJob(6, partitionKey);
    ingestFor(job, 35, USUAL_ROWS_PER_SECOND);
    ingestFor(job, 12, lastRowsPerSecond);
    workers.getFirst().killProcess();
    return job;
  }

  private JobState startJob(int workerCount, String partitionKey) {
    addWorkers(workerCount, 1 << 30);
    workers.forEach(worker -> worker.setInputRecordNanos(10_000_000));
    JobState job =
        submitJob(
            formatJob(
                    "job",
                    6,
                    "  log_partitions: 6\nrecovery: {delay_target: 600ms}\nerror_budget: "
                        + errorBudget,
                    formatQuery("", "COUNT(DISTINCT amount) AS n", "'1' MINUTE"),
                    formatQuery("", "COUNT(*) AS n", "'10' SECOND"))
                .replace("partition_key: id", "partition_key: " + partitionKey)
                .replace("amount: BIGINT", "amount: VARCHAR"));
    scheduler.runFor(60_000 - scheduler.getEpochMillis() % 60_000);
    return job;
  }

  private long sumBackupBytes() {
    return workers.stream()
        .filter(SimulatedProcess::isAlive)
        .mapToLong(worker -> worker.getAgent().getMetrics().backupBytes())
        .sum();
  }

  private void ingestFor(JobState job, int durationSeconds, int rowsPerSecond) {
    for (int step = 0; step < 5 * durationSeconds; step++) {
      long timeMillis = scheduler.getEpochMillis();
      List<List<Object>> rows =
          IntStream.range(0, rowsPerSecond / 5)
              .map(_ -> nextKey++ % KEY_COUNT)
              .mapToObj(key -> List.<Object>of((long) key, KEY_PREFIX + key, timeMillis))
              .toList();
      RowBatch batch = RowBatch.fromRows(job.getPlan(), rows);
      gateway
          .getIngestService()
          .ingestBatch(job.getId(), new BatchRequest(null, 0), batch, Callback.ignoreOutcome());
      scheduler.runFor(200);
    }
  }
}
