package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.result.ResultStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All workers are paused for two minutes, and then need about a second for each pane. */
class ResumedWorkersTest extends WorkerFixture {
  private static final long WINDOW_MILLIS = 10_000;
  private static final long PAUSE_MILLIS = 130_000;

  private long rowCount;

  /** The workers resume {@code leadMillis} before a window's end. */
  @ParameterizedTest
  @CsvSource({"4000,0", "4000,3000", "2500,0", "7000,3000"})
  void finishesNextWindowWithinTwoSeconds(long leadMillis, long controlDelayMillis) {
    JobState job = startJob(6);
    long endMillis = pauseWorkers(job, leadMillis);
    workers.forEach(worker -> worker.getLog().setBlockedReadPartitions(Set.of(Topics.CONTROL)));
    ingestFor(job, controlDelayMillis);
    workers.forEach(worker -> worker.getLog().setBlockedReadPartitions(Set.of()));

    ingestFor(job, endMillis + 1_800 - scheduler.getEpochMillis());

    assertThat(job.getFinishedEnds(0).containsTime(endMillis)).isTrue();
    assertAllRowsCounted(job);
  }

  @Test
  void defersReplayOfLargeJobUntilNextWindowIsFinished() {
    JobState job = startJob(200);
    long endMillis = pauseWorkers(job, 7_000);

    ingestFor(job, 6_800);
    assertThat(workers.stream().map(worker -> worker.getAgent().getMetrics().replayRows()))
        .containsOnly(0L);
    ingestFor(job, 2_000);

    assertThat(job.getFinishedEnds(0).containsTime(endMillis)).isTrue();
    assertAllRowsCounted(job);
  }

  @Test
  void startsReplayOfLargeJobAtOnceIfNextWindowNeedsIt() {
    JobState job =
        startJob(200, formatQuery("", "COUNT(*) AS n", "'10' SECOND"), RUNNING_TOTAL_QUERY);
    pauseWorkers(job, 7_000);
    ingestFor(job, 3_000);

    assertThat(workers).allMatch(worker -> worker.getAgent().getMetrics().replayRows() > 0);
  }

  private JobState startJob(int partitionCount) {
    return startJob(partitionCount, formatQuery("", "COUNT(*) AS n", "'10' SECOND"));
  }

  /** In a large fleet, the gateways evict none of the paused workers. */
  private JobState startJob(int partitionCount, String... queries) {
    addWorkers(3, 1 << 30);
    workers.forEach(
        worker -> worker.getAgent().getMember().setMinFailureTimeoutMillis(2 * PAUSE_MILLIS));
    JobState job = submitJob(formatJob("job", partitionCount, "", queries));
    ingestFor(job, 2 * WINDOW_MILLIS);
    return job;
  }

  /** Returns the end of the first window after the pause. */
  private long pauseWorkers(JobState job, long leadMillis) {
    long endMillis =
        (scheduler.getEpochMillis() / WINDOW_MILLIS + 2) * WINDOW_MILLIS + PAUSE_MILLIS;
    ingestFor(job, endMillis - leadMillis - PAUSE_MILLIS - scheduler.getEpochMillis());
    workers.forEach(worker -> worker.pauseProcess(PAUSE_MILLIS));
    workers.forEach(
        worker ->
            worker.setInputRecordNanos(20_000_000 / job.getPlan().layout().logPartitionCount()));
    ingestFor(job, PAUSE_MILLIS);
    return endMillis;
  }

  private void assertAllRowsCounted(JobState job) {
    ingestFor(job, 30_000);
    scheduler.runFor(30_000);
    closeWindows(job, scheduler.getEpochMillis() / WINDOW_MILLIS * WINDOW_MILLIS);
    scheduler.runFor(2_000);
    assertThat(listResults(job, 0)).allMatch(result -> result.status() == ResultStatus.EXACT);
    assertThat(
            listResults(job, 0).stream()
                .filter(result -> !result.groups().isEmpty())
                .mapToLong(WorkerFixture::getFirstValue)
                .sum())
        .isEqualTo(rowCount);
  }

  private void ingestFor(JobState job, long durationMillis) {
    long endMillis = scheduler.getEpochMillis() + durationMillis;
    while (scheduler.getEpochMillis() < endMillis) {
      ingestRows(job, 200, id -> List.of(id, 1L, scheduler.getEpochMillis()));
      rowCount += 200;
      scheduler.runFor(Math.clamp(endMillis - scheduler.getEpochMillis(), 0, 200));
    }
  }
}
