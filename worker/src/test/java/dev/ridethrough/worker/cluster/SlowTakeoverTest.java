package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers that answer every probe, but would need over 10 s to read the open pane. */
class SlowTakeoverTest extends WorkerFixture {
  private static final long SLOW_RECORD_NANOS = 90_000_000;

  private JobState job;
  private long endMillis;
  private long rowCount;

  @Test
  void servesResultFromNextStandbyIfNewPrimaryIsSlow() {
    Assignment assignment = ingestUntilLoss();

    getWorker(assignment.standby()).setInputRecordNanos(SLOW_RECORD_NANOS);
    getWorker(assignment.primary()).killProcess();

    assertExactResultAfter(2_000);
  }

  @Test
  void servesResultFromNextReserveIfNextStandbyIsSlowToo() {
    Assignment assignment = ingestUntilLoss();

    getWorker(assignment.standby()).setInputRecordNanos(SLOW_RECORD_NANOS);
    getWorker(assignment.reserve()).setInputRecordNanos(SLOW_RECORD_NANOS);
    getWorker(assignment.primary()).killProcess();

    assertExactResultAfter(3_500);
  }

  private Assignment ingestUntilLoss() {
    addWorkers(6, 1 << 30);
    job = submitJob(formatJob("job", 1, "", formatQuery("", "COUNT(*) AS n", "'10' SECOND")));
    endMillis = (scheduler.getEpochMillis() / 10_000 + 3) * 10_000;
    while (scheduler.getEpochMillis() < endMillis - 500) {
      long timeMillis = scheduler.getEpochMillis();
      ingestRows(job, 1, id -> List.of(id, 1L, timeMillis));
      rowCount += timeMillis >= endMillis - 10_000 ? 1 : 0;
      scheduler.runFor(30);
    }
    return job.getAssignment(0);
  }

  private void assertExactResultAfter(long delayMillis) {
    scheduler.runFor(endMillis + delayMillis - scheduler.getEpochMillis());
    assertThat(listResults(job, 0).getLast())
        .satisfies(
            result -> assertThat(result.windowEndMillis()).isEqualTo(endMillis),
            result -> assertThat(result.status()).isEqualTo(ResultStatus.EXACT),
            result -> assertThat(getFirstValue(result)).isEqualTo(rowCount));
  }
}
