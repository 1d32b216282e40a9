package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Two failures or moves of one partition in quick succession. Replay is too slow for the window, so
 * only a backup can give its result in time.
 */
class ContinuousProtectionTest extends WorkerFixture {
  private static final int KEY_COUNT = 400;
  private static final int STEP_MILLIS = 400;

  private JobState job;
  private long endMillis;

  @Test
  void servesResultAfterKillsOfPrimaryAndStandbyWithinSeconds() {
    startJob(4, 1);
    ingestUntil(endMillis - 3_500);
    Assignment assignment = job.getAssignment(0);

    getWorker(assignment.primary()).killProcess();
    ingestUntil(endMillis - 1_000);
    getWorker(assignment.standby()).killProcess();

    assertUsableResult();
  }

  @Test
  void servesResultAfterPrimaryAndThenStandbyFallSilent() {
    startJob(4, 1);
    ingestUntil(endMillis - 3_500);
    Assignment assignment = job.getAssignment(0);

    getWorker(assignment.primary()).cutPower();
    ingestUntil(endMillis - 1_000);
    getWorker(assignment.standby()).cutPower();

    assertUsableResult();
  }

  @Test
  void servesResultAfterStandbyAndThenPrimaryFallSilent() {
    startJob(4, 1);
    ingestUntil(endMillis - 3_500);
    Assignment assignment = job.getAssignment(0);

    getWorker(assignment.standby()).cutPower();
    ingestUntil(endMillis - 1_000);
    getWorker(assignment.primary()).cutPower();

    assertUsableResult();
  }

  @Test
  void servesEarlyApproximatePartialAlthoughOnlyTheRootRemains() {
    startJob(6, 1);
    ingestUntil(endMillis - 1_000);
    Assignment assignment = job.getAssignment(0);
    getWorker(assignment.primary()).killProcess();
    ingestUntil(endMillis);
    scheduler.runFor(endMillis + 480 - scheduler.getEpochMillis());

    NodeIdentity root = job.getMergerAssignment(job.getMergeTree().getRoot()).primary();
    assertThat(job.getAssignment(0).primary()).isNotEqualTo(root);
    workers.stream()
        .filter(worker -> worker.isAlive() && !worker.getIdentity().equals(root))
        .forEach(SimulatedProcess::cutPower);
    scheduler.runFor(120);

    assertThat(listResults(job, 0))
        .singleElement()
        .extracting(WindowResult::status)
        .isEqualTo(ResultStatus.APPROXIMATE);
  }

  @Test
  void holdsCompleteCopyAtTheMomentOfAPlannedMove() {
    startJob(2, 3);
    ingestUntil(endMillis - 25_000);
    addWorkers(1, 1 << 30);
    NodeIdentity newWorker = workers.getLast().getIdentity();
    ingestWhile(() -> findPartition(newWorker) < 0);
    NodeIdentity standby = job.getAssignment(findPartition(newWorker)).standby();
    long sentBytes = workers.getLast().getAgent().getMetrics().backupBytes();

    assertThat(standby).isNotNull();
    assertThat(sentBytes).as("bytes that the successor has sent").isGreaterThan(KEY_COUNT);
  }

  private int findPartition(NodeIdentity primary) {
    return IntStream.range(0, job.getPlan().layout().partitionCount())
        .filter(partition -> primary.equals(job.getAssignment(partition).primary()))
        .findFirst()
        .orElse(-1);
  }

  private void startJob(int workerCount, int partitionCount) {
    addWorkers(workerCount, 1 << 30);
    job =
        submitJob(
            formatJob(
                "job",
                partitionCount,
                "error_budget: 1%\nreplay: {max_records_per_second: 1000}",
                formatQuery(", id", "SUM(amount) AS total", "'1' MINUTE"),
                formatQuery("", "COUNT(*) AS n", "'10' SECOND")));
    scheduler.runFor(60_000 - scheduler.getEpochMillis() % 60_000);
    endMillis = scheduler.getEpochMillis() + 60_000;
  }

  private void assertUsableResult() {
    ingestUntil(endMillis + 2_000);
    assertThat(listResults(job, 0)).hasSize(1);
    WindowResult result = listResults(job, 0).getFirst();
    assertThat(result.groups())
        .hasSize(KEY_COUNT)
        .noneMatch(group -> group.status() == ResultStatus.UNAVAILABLE);
  }

  private void ingestUntil(long timeMillis) {
    ingestWhile(() -> scheduler.getEpochMillis() < timeMillis);
  }

  private void ingestWhile(BooleanSupplier condition) {
    while (condition.getAsBoolean()) {
      long timeMillis = scheduler.getEpochMillis();
      assertThat(timeMillis).isLessThan(endMillis + 300_000);
      List<List<Long>> rows =
          LongStream.range(0, KEY_COUNT)
              .mapToObj(id -> List.of(id, 10_007 * (1 + id), timeMillis))
              .toList();
      gateway
          .getIngestService()
          .ingestBatch(
              job.getId(),
              new BatchRequest(null, 0),
              RowBatch.fromRows(job.getPlan(), rows),
              Callback.ignoreOutcome());
      scheduler.runFor(STEP_MILLIS);
    }
  }
}
