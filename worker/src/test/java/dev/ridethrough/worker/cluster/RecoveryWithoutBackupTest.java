package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Workers are lost 6 s before the end of a window whose replay takes longer than that. A limit on
 * replay stands for the CPU time that the simulation does not charge.
 */
class RecoveryWithoutBackupTest extends WorkerFixture {
  private static final long WINDOW_MILLIS = 60_000;
  private static final String REASON = "no backup survives, so the result waits for replay";

  @Test
  void servesResultWithinTwoSecondsAfterLossOfPrimary() {
    assertResultWithinTwoSeconds(assignment -> getWorker(assignment.primary()).killProcess());
  }

  @Test
  @ExpectedToFail(value = REASON, withExceptions = AssertionError.class)
  void servesResultWithinTwoSecondsAfterLossOfPrimaryAndStandby() {
    assertResultAfterLossOfPrimaryAndStandby(SimulatedProcess::killProcess);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesResultWithinTwoSecondsAfterLossOfTwoRacksAtToleranceOfTwo(boolean isSilent) {
    cluster.getBroker().setFaultTolerance(2);
    assertResultAfterLossOfPrimaryAndStandby(
        isSilent ? SimulatedProcess::cutPower : SimulatedProcess::killProcess);
  }

  @Test
  @ExpectedToFail(value = REASON, withExceptions = AssertionError.class)
  void servesResultWithinTwoSecondsAfterRestartOfAllWorkers() {
    assertResultWithinTwoSeconds(
        _ -> {
          workers.forEach(SimulatedProcess::killProcess);
          addWorkers(5, 1 << 30);
        });
  }

  private void assertResultAfterLossOfPrimaryAndStandby(Consumer<SimulatedProcess<?>> fault) {
    assertResultWithinTwoSeconds(
        assignment ->
            List.of(getWorker(assignment.primary()), getWorker(assignment.standby()))
                .forEach(fault));
  }

  /** {@code fault} gets the assignment of the job's only partition. */
  private void assertResultWithinTwoSeconds(Consumer<Assignment> fault) {
    addWorkers(5, 1 << 30);
    JobState job =
        submitJob(
            formatJob(
                "job",
                1,
                "error_budget: 2%\nreplay: {max_records_per_second: 300}",
                formatQuery("", "SUM(amount) AS total", "'1' MINUTE"),
                formatQuery("", "COUNT(*) AS n", "'2' SECOND")));
    scheduler.runFor(WINDOW_MILLIS - scheduler.getEpochMillis() % WINDOW_MILLIS);
    long endMillis = scheduler.getEpochMillis() + WINDOW_MILLIS;
    ingestUntil(job, endMillis - 6_000);

    fault.accept(job.getAssignment(0));
    ingestUntil(job, endMillis + 1_800);

    assertThat(listResults(job, 0))
        .singleElement()
        .matches(result -> result.status() != ResultStatus.UNAVAILABLE);
  }

  private void ingestUntil(JobState job, long endMillis) {
    while (scheduler.getEpochMillis() < endMillis) {
      ingestRows(job, 20, id -> List.of(id, 100L, scheduler.getEpochMillis()));
      scheduler.runFor(200);
    }
  }
}
