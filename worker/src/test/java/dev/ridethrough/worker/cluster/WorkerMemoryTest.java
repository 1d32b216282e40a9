package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerMemoryTest extends WorkerFixture {
  private static final long ID_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final String GROUP_QUERY = formatQuery(", id", "COUNT(*) AS n", "'1' MINUTE");

  @Test
  void sendsNoHintsThatExceedTheirShareOfMemory() {
    addWorkers(1, 32 << 20);
    String query =
        formatQuery(
            ", id",
            "COUNT(*), AVG(amount), STDDEV(amount), MIN(amount), MAX(amount)",
            "'1' MINUTE");
    List<Long> byteCounts = new ArrayList<>();
    for (String budget : List.of("0", "1%")) {
      JobState job = submitJob(formatJob("job", 8, "error_budget: " + budget, query));
      ingestRows(job, 30_000, id -> List.of(id * ID_MULTIPLIER, 1L, 0L));
      closeWindows(job, 60_000);
      scheduler.runFor(3_000);
      assertThat(listResults(job, 0).getFirst().reason()).contains("30000 rows");
      byteCounts.add(workers.getFirst().takeByteCounts().get("MERGE"));
      this.<UUID>callGateway(callback -> gateway.deleteJob("job", callback));
    }

    assertThat(byteCounts.getLast()).isLessThan(byteCounts.getFirst() * 3 / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsKeysOfShortWindowsBeforeLongWindowEnds(boolean isReplayed) {
    addWorkers(1, 5 << 20);
    JobState job =
        submitJob(
            formatJob(
                "job",
                1,
                "",
                formatQuery("", "COUNT(DISTINCT id) AS n", "'10' SECOND"),
                formatQuery("", "SUM(amount) AS n", "'1' DAY")));
    if (isReplayed) {
      workers.getFirst().killProcess();
    }
    for (long window = 0; window < 100; window++) {
      long firstId = window * 1_000;
      ingestRows(
          job,
          1_000,
          id -> List.of((firstId + id) * ID_MULTIPLIER, 1L, scheduler.getEpochMillis()));
      scheduler.runFor(10_000);
    }
    if (isReplayed) {
      addWorkers(1, 5 << 20);
    }
    scheduler.runFor(60_000);

    assertThat(fetchStatus(job).suspensionReason()).isNull();
    assertThat(listResults(job, 0))
        .hasSize(100)
        .allMatch(
            result -> result.status() == ResultStatus.EXACT && getFirstValue(result) == 1_000);
  }

  @Test
  void movesPartitionsOfSuspendedJobWhoseBacklogPausesSuccessors() {
    assertBacklogFinishes(32 << 20, 120_000);
  }

  @Test
  void finishesBacklogWithinFiveMinutesOnRootThatOnlyJustFits() {
    LongStream.of(1, 2, 3, 4, 5, 6, 20)
        .forEach(
            seed ->
                new WorkerMemoryTest() {
                  @Override
                  long getSeed() {
                    return seed;
                  }
                }.assertBacklogFinishes(6 << 20, 300_000));
  }

  void assertBacklogFinishes(int rootHeapBytes, long timeoutMillis) {
    addWorkers(1, 6 << 20);
    // This one becomes the root, whose merger and one partition only just fit in 6 MiB.
    addWorkers(1, rootHeapBytes);
    JobState job =
        submitJob(
            formatJob(
                "job",
                8,
                "",
                formatQuery(
                    "",
                    "COUNT(DISTINCT id) AS ids, COUNT(DISTINCT amount) AS amounts",
                    "'1' MINUTE")));
    for (long batch = 0; batch < 25; batch++) {
      long firstId = batch * 10_000;
      ingestRows(job, 10_000, id -> List.of((firstId + id) * 1_000_003, 1L, 0L));
    }
    // Otherwise the first window may close before a worker has measured the job.
    scheduler.runFor(2_000);
    assertThat(fetchStatus(job).suspensionReason()).isNotNull();
    for (long window = 1; window <= 200; window++) {
      long timeMillis = window * 60_000;
      ingestRows(job, 5_000, id -> List.of(id, id * ID_MULTIPLIER, timeMillis));
    }
    closeWindows(job, 201 * 60_000);
    scheduler.runFor(5_000);
    assertThat(listResults(job, 0)).isEmpty();

    addWorkers(6, 6 << 20);

    assertThat(
            scheduler.runUntil(
                () -> job.findUnfinishedStartMillis() >= 201 * 60_000, timeoutMillis))
        .isTrue();
    scheduler.runFor(1_000);
    assertThat(listResults(job, 0).stream().mapToLong(WorkerFixture::getFirstValue).sum())
        .isEqualTo(1_250_000);
    assertThat(IntStream.range(0, 8)).allMatch(job::isPartitionReady);
  }

  @Test
  void finishesLaterWindowsWhileEarlierOnesAreTooLargeForRoot() {
    addWorkers(2, 8 << 20);
    JobState job = submitJob(formatJob("job", 4, "merge: {fan_in: 2}", GROUP_QUERY));
    for (long window = 0; window <= 40; window++) {
      long timeMillis = window * 60_000;
      ingestRows(job, window < 40 ? 8_000 : 10, id -> List.of(id * ID_MULTIPLIER, 1L, timeMillis));
    }
    closeWindows(job, 41 * 60_000);

    assertThat(scheduler.runUntil(() -> job.getFinishedEnds(0).containsTime(41 * 60_000), 120_000))
        .isTrue();
    assertThat(job.getOversizedWindows().findReason()).contains("result of query q0", "8000 rows");

    SimulatedProcess<WorkerNode> root =
        getWorker(job.getMergerAssignment(job.getMergeTree().getRoot()).primary());
    root.killProcess();
    workers.forEach(worker -> worker.setHeapBytes(1 << 30));
    assertThat(scheduler.runUntil(() -> job.findUnfinishedStartMillis() >= 41 * 60_000, 120_000))
        .isTrue();
    assertThat(
            IntStream.rangeClosed(0, 40)
                .map(window -> getResult(job, window * 60_000L).groups().size())
                .sum())
        .isEqualTo(320_010);
    assertThat(job.getOversizedWindows().findReason()).isNull();
  }

  @Test
  void revisesLaterWindowWhileEarlierRevisionsAreTooLargeForRoot() {
    addWorkers(2, 8 << 20);
    JobState job =
        submitJob(
            formatJob(
                "job",
                4,
                "  allowed_lateness: 1h\n  revision_interval: 1s",
                formatQuery(", id, amount", "COUNT(*) AS n", "'1' MINUTE")));
    ingestRows(job, 1, id -> List.of(id, 0L, 0L));
    closeWindows(job, 12 * 60_000);
    for (long window = 0; window <= 10; window++) {
      long timeMillis = window * 60_000;
      ingestRows(
          job,
          window < 10 ? 8_000 : 10,
          id -> List.of(id * ID_MULTIPLIER, -id * ID_MULTIPLIER, timeMillis));
      scheduler.runFor(500);
    }
    scheduler.runFor(60_000);
    assertThat(job.getRevisions().findUnrevisedEnds(0).containsTime(11 * 60_000)).isFalse();
    assertThat(getResult(job, 10 * 60_000).groups()).hasSize(10);

    getWorker(job.getMergerAssignment(job.getMergeTree().getRoot()).primary()).killProcess();
    workers.forEach(worker -> worker.setHeapBytes(1 << 30));
    scheduler.runFor(30_000);
    assertThat(IntStream.range(0, 10))
        .allMatch(window -> getResult(job, window * 60_000L).groups().size() == 8_000);
  }

  @Test
  void reportsRevisionThatIsTooLargeForRoot() {
    addWorkers(1, 8 << 20);
    JobState job =
        submitJob(
            formatJob("job", 2, "  allowed_lateness: 10m\n  revision_interval: 1s", GROUP_QUERY));
    ingestRows(job, 100, id -> List.of(id, 1L, 0L));
    closeWindows(job, 120_000);
    ingestRows(job, 10_000, id -> List.of(id, 1L, 0L));
    scheduler.runFor(10_000);
    assertThat(job.getOversizedWindows().findReason())
        .contains("revision of query q0", "10000 rows", "has 8 MiB");

    workers.getFirst().killProcess();
    addWorkers(1, 1 << 30);
    scheduler.runFor(60_000);
    assertThat(listResults(job, 0).getFirst().groups()).hasSize(10_000);
    assertThat(job.getOversizedWindows().findReason()).isNull();
  }
}
