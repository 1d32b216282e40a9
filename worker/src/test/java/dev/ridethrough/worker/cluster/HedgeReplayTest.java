package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A primary without backups falls silent in a long window, and is not evicted before its end. */
class HedgeReplayTest extends WorkerFixture {
  private static final long WINDOW_MILLIS = 20_000;

  private JobState job;
  private long endMillis;

  @BeforeEach
  void startJob() {
    addWorkers(5, 1 << 30);
    workers.forEach(worker -> worker.getAgent().getMember().setMinFailureTimeoutMillis(60_000));
    job =
        submitJob(
            formatJob(
                "job",
                1,
                "backup: {mode: none}",
                formatQuery("", "COUNT(*) AS n", "'20' SECOND"),
                formatQuery("", "COUNT(*) AS n", "'2' SECOND")));
    endMillis = (scheduler.getEpochMillis() / WINDOW_MILLIS + 2) * WINDOW_MILLIS;
  }

  @Test
  void hedgeReplaysTheEarlierPanes() {
    ingestCurrentRows(job, endMillis - 3_000);
    Assignment assignment = job.getAssignment(0);
    getWorker(assignment.primary()).cutPower();

    ingestCurrentRows(job, endMillis + 1_800);

    assertThat(job.getAssignment(0).primary()).isEqualTo(assignment.primary());
    assertThat(listResults(job, 0))
        .filteredOn(result -> result.windowEndMillis() == endMillis)
        .singleElement()
        .matches(result -> result.status() == ResultStatus.EXACT);
  }
}
