package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A live job's only worker is lost. Each of two partitions takes 800 s to replay at the limit. */
class ReplayLimitExpiryTest extends WorkerFixture {
  private static final int ROW_COUNT = 80_000;
  private static final long WINDOW_MILLIS = 60_000;

  private final JobState job = submitLimitedJob();
  private final long startMillis = scheduler.getEpochMillis();

  @Test
  void becomesExactInFiveMinutesIfPartitionMovesToNewWorker() {
    replaceWorker(WINDOW_MILLIS - 5_000, 0);
    scheduler.runFor(180_000);

    addWorkers(1, 1 << 30);
    scheduler.runFor(110_000);

    assertExactRowCount(ROW_COUNT);
  }

  @Test
  void becomesExactInFiveMinutesDespiteSecondTakeover() {
    replaceWorker(WINDOW_MILLIS - 5_000, 0);
    addWorkers(1, 1 << 30);
    scheduler.runFor(180_000);

    workers.getLast().killProcess();
    addWorkers(1, 1 << 30);
    scheduler.runFor(110_000);

    assertExactRowCount(ROW_COUNT);
  }

  @Test
  void becomesExactInFiveMinutesIfAllWorkersAreReplacedInTurn() {
    replaceWorker(WINDOW_MILLIS - 5_000, 0);
    scheduler.runFor(120_000);

    for (int round = 0; round < 2; round++) {
      addWorkers(1, 1 << 30);
      workers.get(workers.size() - 2).killProcess();
      scheduler.runFor(10_000);
    }
    scheduler.runFor(150_000);

    assertExactRowCount(ROW_COUNT);
  }

  @Test
  void becomesExactInFiveMinutesAfterLongOutageIfOnlyWorkerRestartsAgain() {
    replaceWorker(WINDOW_MILLIS - 5_000, 600_000);
    scheduler.runFor(120_000);

    workers.getLast().killProcess();
    scheduler.runFor(10_000);
    addWorkers(1, 1 << 30);
    scheduler.runFor(160_000);

    assertExactRowCount(ROW_COUNT);
  }

  @Test
  void revisesInFiveMinutesIfPartitionMovesToNewWorker() {
    replaceWorker(WINDOW_MILLIS + 5_000, 0);
    ingestRows(job, 10, id -> List.of(id, 1L, startMillis));
    scheduler.runFor(180_000);

    addWorkers(1, 1 << 30);
    scheduler.runFor(110_000);

    assertExactRowCount(ROW_COUNT + 10);
  }

  @Test
  void appliesLimitAfterLongOutageOfAllWorkers() {
    replaceWorker(WINDOW_MILLIS - 5_000, 600_000);

    scheduler.runFor(100_000);

    assertThat(workers.getLast().getAgent().getMetrics().replayRows()).isBetween(2_500L, 7_500L);
  }

  private JobState submitLimitedJob() {
    addWorkers(1, 1 << 30);
    JobState submitted =
        submitJob(
            formatJob(
                "job",
                2,
                "  allowed_lateness: 2m\nreplay: {max_records_per_second: 50}",
                formatQuery("", "COUNT(*) AS n", "'1' MINUTE"),
                formatQuery("", "SUM(amount) AS total", "'10' SECOND")));
    scheduler.runFor(WINDOW_MILLIS - scheduler.getEpochMillis() % WINDOW_MILLIS);
    return submitted;
  }

  /** Fills the first window, and kills the worker {@code lossMillis} after that window's start. */
  private void replaceWorker(long lossMillis, long outageMillis) {
    for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex += 1_000) {
      ingestRows(job, 1_000, id -> List.of(id, 1L, scheduler.getEpochMillis()));
    }
    scheduler.runFor(startMillis + lossMillis - scheduler.getEpochMillis());
    workers.getLast().killProcess();
    scheduler.runFor(outageMillis);
    addWorkers(1, 1 << 30);
  }

  private void assertExactRowCount(int rowCount) {
    WindowResult result = getResult(job, startMillis);
    assertThat(result.status()).isEqualTo(ResultStatus.EXACT);
    assertThat(getFirstValue(result)).isEqualTo(rowCount);
  }
}
