package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyJobsTest extends WorkerFixture {
  private static final int JOB_COUNT = 40;

  private List<JobState> jobs;
  private long startMillis;

  @Test
  void hedgesNoJobWhileAPrimaryIsBusyWithTheClosesOfOthers() {
    startJobs();
    workers.getFirst().setInputRecordNanos(20_000_000);

    scheduler.runFor(12_000);

    assertThat(jobs).allMatch(job -> getFirstValue(getResult(job, startMillis)) == 30);
    assertThat(workers).allMatch(worker -> worker.getAgent().getMetrics().hedgeCount() == 0);
  }

  @Test
  void publishesEveryExactResultWithinTwoSecondsAfterAKillBeforeTheClose() {
    startJobs();
    scheduler.runFor(startMillis + 9_500 - scheduler.getEpochMillis());

    workers.getFirst().killProcess();
    scheduler.runFor(2_500);

    assertThat(jobs)
        .map(job -> getResult(job, startMillis))
        .allMatch(result -> result.status() == ResultStatus.EXACT && getFirstValue(result) == 30);
  }

  /** Sends 30 rows to each job, in the window that starts at {@code startMillis}. */
  private void startJobs() {
    addWorkers(3, 1 << 30);
    String query = formatQuery("", "COUNT(*) AS n", "'10' SECOND");
    jobs =
        IntStream.range(0, JOB_COUNT)
            .mapToObj(index -> submitJob(formatJob("job" + index, 3, "  mode: live", query)))
            .toList();
    scheduler.runFor(10_000 - scheduler.getEpochMillis() % 10_000 + 2_000);
    startMillis = scheduler.getEpochMillis() - 2_000;
    jobs.forEach(job -> ingestRows(job, 30, id -> List.of(id, 1L, scheduler.getEpochMillis())));
  }
}
