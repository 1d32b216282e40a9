package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker is lost while another one's replay keeps the steps of a running total unfinished. */
class UnfinishedStepsBackupTest extends WorkerFixture {
  private static final long STEP_MILLIS = 10_000;
  private static final int ROWS_PER_BATCH = 200;

  /** The rows of id 0. */
  private final NavigableMap<Long, Long> amountsByTime = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(ints = {4, 12})
  void servesNextStepFromBackupAndEarlierOnesFromReplay(int unfinishedStepCount) {
    addWorkers(6, 1 << 30);
    JobState job =
        submitJob(
            formatJob(
                "job",
                2,
                "error_budget: 5%\nbackup: {mode: fixed_interval, interval: 1s}",
                RUNNING_TOTAL_QUERY));
    ingestUntil(job, (scheduler.getEpochMillis() / STEP_MILLIS + 3) * STEP_MILLIS + 3_000);
    cluster.getBroker().setReplayBlocked(true);
    getWorker(job.getAssignment(0).primary()).killProcess();
    long endMillis =
        (scheduler.getEpochMillis() / STEP_MILLIS + unfinishedStepCount + 1) * STEP_MILLIS;
    ingestUntil(job, endMillis - 3_000);
    assertThat(job.getFinishedEnds(0).findFirstAbsent(1))
        .isLessThanOrEqualTo(endMillis - unfinishedStepCount * STEP_MILLIS);

    getWorker(job.getAssignment(1).primary()).killProcess();
    getWorker(job.getMergerAssignment(job.getMergeTree().getRoot()).primary()).killProcess();
    ingestUntil(job, endMillis + 1_800);

    WindowResult live = listResults(job, 0).getLast();
    assertThat(live.windowEndMillis()).isEqualTo(endMillis);
    assertThat(live.status()).isEqualTo(ResultStatus.APPROXIMATE);
    cluster.getBroker().setReplayBlocked(false);
    ingestUntil(job, endMillis + 125_000);
    for (WindowResult result : listResults(job, 0)) {
      assertThat(result.status()).isEqualTo(ResultStatus.EXACT);
      assertThat(getFirstValue(result))
          .isEqualTo(
              amountsByTime.headMap(result.windowEndMillis()).values().stream()
                  .mapToLong(Long::longValue)
                  .sum());
    }
  }

  private void ingestUntil(JobState job, long endMillis) {
    while (scheduler.getEpochMillis() < endMillis) {
      long timeMillis = scheduler.getEpochMillis();
      ingestRows(job, ROWS_PER_BATCH, id -> List.of(id, 1_001 * (id + 1), timeMillis));
      amountsByTime.put(timeMillis, 1_001L);
      scheduler.runFor(200);
    }
  }
}
