package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void namesLimitOfJoinAndServesOtherQueries() {
    addWorkers(2, 1 << 30);
    String join =
        "WITH a AS (%s) SELECT a.id, b.n FROM a JOIN a AS b ON a.window_end = b.window_end"
            .formatted(formatQuery(", id", "COUNT(*) AS n", "'5' SECOND"));
    JobState job =
        submitJob(formatJob("job", 2, "", join, formatQuery("", "COUNT(*) AS n", "'5' SECOND")));
    ingestRows(job, 200, id -> List.of(id, 1L, scheduler.getEpochMillis()));

    scheduler.runFor(20_000);

    assertThat(listResults(job, 0))
        .singleElement()
        .matches(
            result -> String.valueOf(result.reason()).contains("add an equality of keys to ON"));
    assertThat(getFirstValue(listResults(job, 1).getFirst())).isEqualTo(200);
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
  @ExpectedToFail(
      value = "a build that fits the heap alone waits for memory, which suspends its job",
      withExceptions = AssertionError.class)
  void servesOtherQueryBesideAWindowThatFitsOnlyWithoutThePartitions() {
    assertOtherQueryIsServed(7_650);
  }

  private void assertOtherQueryIsServed(int groupCount) {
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
  }

  private WindowResult computeResultWithHaving(int maxDroppedCount) {
    int keyCount = 18_000;
    addWorkers(1, 32 << 20);
    String query =
        formatQuery(", id", "COUNT(*) AS n", "'1' MINUTE")
            + " HAVING COUNT(*) > "
            + maxDroppedCount;
    JobState job = submitJob(formatJob("job", 4, "", query).replace("id: BIGINT", "id: VARCHAR"));
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(),
            IntStream.rangeClosed(0, keyCount)
                .mapToObj(index -> List.<Object>of("%100d".formatted(index % keyCount), 1L, 0L))
                .toList());
    this.<IngestReply>callGateway(
        callback ->
            gateway
                .getIngestService()
                .ingestBatch(job.getId(), new BatchRequest(null, 0), rows, callback));

    closeWindows(job, 60_000);
    scheduler.runFor(15_000);

    return getResult(job, 0);
  }

  private void ingestUntil(JobState job, long endMillis) {
    while (scheduler.getEpochMillis() < endMillis) {
      ingestRows(job, 2_000, id -> List.of(id % 100, 100L, scheduler.getEpochMillis()));
      scheduler.runFor(1_000);
    }
  }
}
