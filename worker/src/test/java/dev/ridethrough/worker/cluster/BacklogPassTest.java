package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Backlogs that a worker cannot read at once. */
class BacklogPassTest extends WorkerFixture {
  private static final long ID_MULTIPLIER = 0x9E3779B97F4A7C15L;

  @Test
  void finishesBackfillWhoseBlocksAllPrecedeItsOnlyManifest() {
    addWorkers(1, 3 << 20);
    JobState job =
        submitJob(
            formatJob(
                "job",
                2,
                "  mode: backfill",
                formatQuery("", "COUNT(DISTINCT id) AS n", "'10' SECOND")));
    for (long window = 0; window < 100; window++) {
      long firstId = window * 5_000;
      long timeMillis = window * 10_000;
      ingestRows(job, 5_000, id -> List.of((firstId + id) * ID_MULTIPLIER, 1L, timeMillis));
    }

    closeWindows(job, 1_000_000);
    scheduler.runFor(60_000);

    assertThat(listResults(job, 0))
        .hasSize(100)
        .allMatch(
            result -> result.status() == ResultStatus.EXACT && getFirstValue(result) == 5_000);
  }

  /** Each window has one key, so that the rounds keep one worker at a time replaying for 180 s. */
  @Test
  void endsReplayLimitForRoundsThatAlternateBetweenWorkers() {
    addWorkers(2, 1 << 30);
    JobState job =
        submitJob(
            formatJob(
                "job",
                2,
                "  mode: live\n  allowed_lateness: 9m\n  revision_interval: 1s\n"
                    + "replay: {max_records_per_second: 50}",
                formatQuery("", "COUNT(*) AS n", "'2' SECOND")));
    long startMillis = scheduler.getEpochMillis() / 2_000 * 2_000 + 4_000;
    int windowCount = 72;
    for (int window = 0; window < windowCount; window++) {
      long timeMillis = startMillis + window * 2_000L;
      long key = window / 18 % 2;
      scheduler.runFor(timeMillis - scheduler.getEpochMillis());
      ingestRows(job, 500, _ -> List.of(key, 1L, timeMillis));
    }
    scheduler.runFor(10_000);
    workers.forEach(worker -> worker.killProcess());
    addWorkers(2, 1 << 30);
    scheduler.runFor(330_000);

    for (int window = 0; window < windowCount; window++) {
      long timeMillis = startMillis + window * 2_000L;
      ingestRows(job, 1, _ -> List.of(0L, 1L, timeMillis));
      scheduler.runFor(2_000);
    }

    assertThat(scheduler.runUntil(() -> job.getRevisions().listRounds().isEmpty(), 300_000))
        .isTrue();
    assertThat(getFirstValue(getResult(job, startMillis + (windowCount - 1) * 2_000L)))
        .isEqualTo(501);
  }
}
