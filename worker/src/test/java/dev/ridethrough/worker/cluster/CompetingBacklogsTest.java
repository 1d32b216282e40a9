package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Several jobs have a backlog, and a worker's pool holds the window of only one at a time. */
class CompetingBacklogsTest extends WorkerFixture {
  private static final String QUERY = formatQuery("", "COUNT(DISTINCT id) AS n", "'1' MINUTE");
  private static final int KEY_COUNT = 240_000;
  private static final int BATCH_KEY_COUNT = 30_000;

  @ParameterizedTest
  @ValueSource(ints = {8_700, 9_500})
  void finishesEveryJobInTurn(int heapKibibytes) {
    assertJobsFinish(createBacklogs(6, heapKibibytes));
  }

  @Test
  void finishesOneJobThatNeedsMostOfThePool() {
    assertJobsFinish(createBacklogs(1, 7_000));
  }

  @Test
  @ExpectedToFail("the last job does not fit beside the memory that the finished ones keep")
  void finishesJobsThatEachNeedMostOfThePool() {
    assertJobsFinish(createBacklogs(6, 8_000));
  }

  @Test
  void finishesTheOtherJobsBesideOneThatNeverFits() {
    addWorkers(3, 9_500 << 10);
    List<JobState> jobs = submitJobs(4);
    ingestBacklogs(jobs.subList(0, 1), KEY_COUNT, 3 * KEY_COUNT);
    ingestBacklogs(jobs, 0, KEY_COUNT);
    closeBacklogs(jobs);

    assertJobsFinish(jobs.subList(1, 4));
    assertThat(fetchStatus(jobs.getFirst()).suspensionReason()).contains("larger -Xmx");
  }

  private List<JobState> createBacklogs(int jobCount, int heapKibibytes) {
    addWorkers(3, heapKibibytes << 10);
    List<JobState> jobs = submitJobs(jobCount);
    ingestBacklogs(jobs, 0, KEY_COUNT);
    closeBacklogs(jobs);
    return jobs;
  }

  private void assertJobsFinish(List<JobState> jobs) {
    scheduler.runUntil(() -> jobs.stream().allMatch(CompetingBacklogsTest::isFinished), 300_000);

    assertThat(jobs.stream().map(CompetingBacklogsTest::isFinished)).containsOnly(true);
    assertThat(jobs.stream().map(job -> getFirstValue(getResult(job, 0))))
        .containsOnly((long) KEY_COUNT);
  }

  private static boolean isFinished(JobState job) {
    return job.getFinishedEnds(0).containsTime(60_000);
  }

  private List<JobState> submitJobs(int jobCount) {
    return IntStream.range(0, jobCount)
        .mapToObj(index -> submitJob(formatJob("job-" + index, 12, "", QUERY)))
        .toList();
  }

  private void ingestBacklogs(List<JobState> jobs, long fromId, long untilId) {
    for (long firstId = fromId; firstId < untilId; firstId += BATCH_KEY_COUNT) {
      long batchId = firstId;
      jobs.forEach(
          job ->
              ingestRows(job, BATCH_KEY_COUNT, id -> List.of((batchId + id) * 1_000_003, 1L, 0L)));
    }
  }

  /** A job keeps its last pane, so that one is small. */
  private void closeBacklogs(List<JobState> jobs) {
    jobs.forEach(job -> ingestRows(job, 100, id -> List.of(id, 1L, 60_000L)));
    jobs.forEach(job -> closeWindows(job, 120_000));
  }
}
