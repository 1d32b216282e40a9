package dev.ridethrough.simulation.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.gateway.ingest.BatchRequest;
import dev.ridethrough.core.gateway.ingest.IngestReply;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in the handling of windows whose estimated build exceeds the root's heap. */
class OversizedWindowTest extends WorkerFixture {
  @Test
  @ExpectedToFail(
      value = "With an oversized window, a new root makes every worker discard the job's state",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "The build estimate includes the output text of rows that HAVING drops",
      withExceptions = AssertionError.class)
  void buildsWindowWhoseTextKeysAreDroppedByHaving() {
    int keyCount = 18_000;
    addWorkers(1, 32 << 20);
    String query = formatQuery(", id", "COUNT(*) AS n", "'1' MINUTE") + " HAVING COUNT(*) > 1";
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

    WindowResult result = getResult(job, 0);
    assertThat(result.status()).as("reason=%s", result.reason()).isEqualTo(ResultStatus.EXACT);
    assertThat(result.groups()).hasSize(1);
  }

  private void ingestUntil(JobState job, long endMillis) {
    while (scheduler.getEpochMillis() < endMillis) {
      ingestRows(job, 2_000, id -> List.of(id % 100, 100L, scheduler.getEpochMillis()));
      scheduler.runFor(1_000);
    }
  }
}
