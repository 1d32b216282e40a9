package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows whose estimated build exceeds the root's heap. */
class OversizedWindowTest extends WorkerFixture {
  @Test
  void servesSmallQueryWithin15SecondsAfterRootLoss() {
    addWorkers(3, 8 << 20);
    JobState job =
        submitJob(
            formatJob(
                "job",
                6,
                "error_budget: 2%\nreplay: {max_records_per_second: 500}",
                formatQuery("", "SUM(amount) AS total", "'1' MINUTE"),
                formatQuery(", id", "COUNT(*) AS n", "'5' SECOND")));
    scheduler.runFor(60_000 - scheduler.getEpochMillis() % 60_000);
    long endMillis = scheduler.getEpochMillis() + 60_000;
    // The second query's first window is oversized.
    ingestRows(job, 10_000, id -> List.of(id, 100L, scheduler.getEpochMillis()));
    ingestUntil(job, endMillis - 20_000);

    getWorker(job.getMergerAssignment(job.getMergeTree().getRoot()).primary()).killProcess();
    ingestUntil(job, endMillis + 15_000);

    assertThat(listResults(job, 0))
        .map(WindowResult::status)
        .containsAnyOf(ResultStatus.APPROXIMATE, ResultStatus.EXACT);
  }

  @Test
  void buildsJoinWithManyMoreRowsThanItsInputs() {
    WindowResult result = computeCrossJoin(200, 1 << 30);

    assertThat(result.status()).as("reason=%s", result.reason()).isEqualTo(ResultStatus.EXACT);
    assertThat(result.groups()).hasSize(200).allMatch(group -> group.rows().size() == 200);
  }

  @Test
  void refusesJoinWhoseRowsExceedTheHeap() {
    assertThat(computeCrossJoin(2_000, 64 << 20).reason()).contains("larger -Xmx");
  }

  @Test
  void namesLimitOfJoinAndServesOtherQueries() {
    assertThat(computeCrossJoin(5_000, 1 << 30).reason()).contains("add an equality of keys to ON");
  }

  @Test
  void refusesJoinThatRepeatsOneLongText() {
    addWorkers(1, 64 << 20);
    String join =
        ("WITH a AS (%s) SELECT l.id, r.id AS longest, l.n FROM a AS l JOIN a AS r"
                + " ON l.window_end = r.window_end AND l.n + 1 = r.n")
            .formatted(formatQuery(", id", "COUNT(*) AS n", "'1' MINUTE"));
    JobState job = submitJob(formatJob("job", 4, "", join).replace("id: BIGINT", "id: VARCHAR"));
    ingestTextKeys(job, 2_002, index -> index < 2 ? "x".repeat(30_000) : "key " + index);

    assertThat(getResult(job, 0).reason()).contains("larger -Xmx");
  }

  @Test
  void buildsRankingOfTextsThatThePartitionsHaveSelected() {
    addWorkers(3, 24 << 20);
    String ranking =
        formatQuery(", id", "COUNT(*) AS n", "'1' MINUTE")
            + " QUALIFY RANK() OVER (PARTITION BY window_end ORDER BY COUNT(*)) <= 10";
    JobState job =
        submitJob(formatJob("job", 12, "", ranking).replace("id: BIGINT", "id: VARCHAR"));
    ingestTextKeys(job, 1_600, "%1000d"::formatted);

    WindowResult result = getResult(job, 0);
    assertThat(result.status()).as("reason=%s", result.reason()).isEqualTo(ResultStatus.EXACT);
  }

  @Test
  void usesNullSafeEqualityAsHashKeyOfJoin() {
    addWorkers(2, 1 << 30);
    String join =
        """
        WITH a AS (%s) SELECT SUM(b.n) AS n FROM a JOIN a AS b ON a.window_end = b.window_end \
        AND NULLIF(a.id, 7) IS NOT DISTINCT FROM NULLIF(b.id, 7) GROUP BY a.window_end\
        """
            .formatted(formatQuery(", id", "COUNT(*) AS n", "'5' SECOND"));
    JobState job = submitJob(formatJob("job", 2, "", join));
    ingestRows(job, 5000, id -> List.of(id, 1L, scheduler.getEpochMillis()));

    scheduler.runFor(20_000);

    WindowResult result = listResults(job, 0).getFirst();
    assertThat(result.reason()).isNull();
    assertThat(getFirstValue(result)).isEqualTo(5000);
  }

  @Test
  void buildsWindowWhoseTextKeysAreDroppedByHaving() {
    WindowResult result = computeResultWithHaving(1);

    assertThat(result.status()).as("reason=%s", result.reason()).isEqualTo(ResultStatus.EXACT);
    assertThat(result.groups()).hasSize(1);
  }

  @Test
  void refusesWindowWhoseTextKeysPassHaving() {
    assertThat(computeResultWithHaving(0).reason()).contains("18000 rows", "has 32 MiB");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "  allowed_lateness: 1h"})
  void buildsSkippedWindowOnNewRootWithoutRestartOfOtherWorkers(String settings) {
    addWorkers(4, 8 << 20);
    JobState job =
        submitJob(
            formatJob(
                "job",
                8,
                settings + "\nmerge: {fan_in: 2}",
                formatQuery(", id", "COUNT(*) AS n", "'1' MINUTE")));
    ingestRows(job, 10_000, id -> List.of(id, 1L, 0L));
    ingestRows(job, 10, id -> List.of(id, 1L, 60_000L));
    closeWindows(job, 60_000);
    for (long heapBytes : List.of(8L << 20, 1L << 30)) {
      scheduler.runFor(30_000);
      assertThat(job.getOversizedWindows().findReason()).isNotNull();
      workers.forEach(worker -> worker.setHeapBytes(heapBytes));
      getWorker(job.getMergerAssignment(job.getMergeTree().getRoot()).primary()).killProcess();
    }
    closeWindows(job, 120_000);
    scheduler.runFor(30_000);

    assertThat(getResult(job, 0).groups()).hasSize(10_000);
    assertThat(getResult(job, 60_000).groups()).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {6_000, 9_000})
  void servesOtherQueryBesideAWindowThatFitsOrIsOversized(int groupCount) {
    assertOtherQueryIsServed(groupCount);
  }

  @Test
  void servesOtherQueryBesideAWindowThatFitsOnlyWithoutThePartitions() {
    JobState job = assertOtherQueryIsServed(7_650);

    assertThat(listResults(job, 0).getFirst().reason()).contains("beside the jobs' state");
  }

  /** Also asserts that the job's other query gets its result. */
  private WindowResult computeCrossJoin(int keyCount, long heapBytes) {
    addWorkers(2, heapBytes);
    String join =
        "WITH a AS (%s) SELECT a.id, b.n FROM a JOIN a AS b ON a.window_end = b.window_end"
            .formatted(formatQuery(", id", "COUNT(*) AS n", "'5' SECOND"));
    JobState job =
        submitJob(formatJob("job", 2, "", join, formatQuery("", "COUNT(*) AS n", "'5' SECOND")));
    ingestRows(job, keyCount, id -> List.of(id, 1L, scheduler.getEpochMillis()));

    scheduler.runFor(20_000);

    assertThat(getFirstValue(listResults(job, 1).getFirst())).isEqualTo(keyCount);
    assertThat(listResults(job, 0)).hasSize(1);
    return listResults(job, 0).getFirst();
  }

  private JobState assertOtherQueryIsServed(int groupCount) {
    addWorkers(1, 8 << 20);
    JobState job =
        submitJob(
            formatJob(
                "job",
                4,
                "",
                formatQuery(", id", "COUNT(*) AS n", "'1' MINUTE"),
                formatQuery("", "COUNT(DISTINCT id) AS n", "'1' HOUR")));
    ingestRows(job, groupCount, id -> List.of(id * 0x9E3779B97F4A7C15L, 1L, 0L));
    closeWindows(job, 60_000);
    scheduler.runFor(10_000);
    closeWindows(job, 3_600_000);
    scheduler.runFor(300_000);

    assertThat(listResults(job, 1)).map(WindowResult::status).containsExactly(ResultStatus.EXACT);
    return job;
  }

  private WindowResult computeResultWithHaving(int maxDroppedCount) {
    int keyCount = 18_000;
    addWorkers(1, 32 << 20);
    String query =
        formatQuery(", id", "COUNT(*) AS n", "'1' MINUTE")
            + " HAVING COUNT(*) > "
            + maxDroppedCount;
    JobState job = submitJob(formatJob("job", 4, "", query).replace("id: BIGINT", "id: VARCHAR"));
    ingestTextKeys(job, keyCount + 1, index -> "%100d".formatted(index % keyCount));
    return getResult(job, 0);
  }

  /** Also closes the rows' window. */
  private void ingestTextKeys(JobState job, int rowCount, LongFunction<String> keyFactory) {
    ingestRows(job, rowCount, index -> List.of(keyFactory.apply(index), 1L, 0L));
    closeWindows(job, 60_000);
    scheduler.runFor(15_000);
  }

  private void ingestUntil(JobState job, long endMillis) {
    while (scheduler.getEpochMillis() < endMillis) {
      ingestRows(job, 2_000, id -> List.of(id % 100, 100L, scheduler.getEpochMillis()));
      scheduler.runFor(1_000);
    }
  }
}
