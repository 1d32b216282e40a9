package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A primary falls silent 1.8 s before a window's end. */
class HedgeLeadTest extends WorkerFixture {
  @ParameterizedTest
  @CsvSource({"10000000, 1", "0, 0"})
  void hedgesAfterShortSilenceOnlyIfTakeoverCouldLastUntilWindowEnd(
      long recordNanos, long expectedHedgeCount) {
    addWorkers(3, 1 << 30);
    workers.forEach(worker -> worker.setInputRecordNanos(recordNanos));
    JobState job =
        submitJob(formatJob("job", 3, "", formatQuery("", "COUNT(*) AS n", "'10' SECOND")));
    long endMillis = (scheduler.getEpochMillis() / 10_000 + 3) * 10_000;
    ingestCurrentRows(job, endMillis - 1_800);
    Assignment assignment = job.getAssignment(0);

    getWorker(assignment.primary()).cutPower();
    scheduler.runFor(250);

    assertThat(getWorker(assignment.standby()).getAgent().getMetrics().hedgeCount())
        .isEqualTo(expectedHedgeCount);
  }
}
