package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyJobsTest extends WorkerFixture {
  private static final int JOB_COUNT = 40;

  @Test
  void hedgesNoJobWhileAPrimaryIsBusyWithTheClosesOfOthers() {
    addWorkers(3, 1 << 30);
    String query = formatQuery("", "COUNT(*) AS n", "'10' SECOND");
    List<JobState> jobs =
        IntStream.range(0, JOB_COUNT)
            .mapToObj(index -> submitJob(formatJob("job" + index, 3, "  mode: live", query)))
            .toList();
    scheduler.runFor(10_000 - scheduler.getEpochMillis() % 10_000 + 2_000);
    long startMillis = scheduler.getEpochMillis() - 2_000;
    jobs.forEach(job -> ingestRows(job, 30, id -> List.of(id, 1L, scheduler.getEpochMillis())));
    workers.getFirst().setInputRecordNanos(20_000_000);

    scheduler.runFor(12_000);

    assertThat(jobs).allMatch(job -> getFirstValue(getResult(job, startMillis)) == 30);
    assertThat(workers).allMatch(worker -> worker.getAgent().getMetrics().hedgeCount() == 0);
  }
}
