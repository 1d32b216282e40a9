package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenPaneRecoveryTest extends WorkerFixture {
  private static final int ROWS_PER_BATCH = 400;

  private long expectedTotal;

  /** With the lowest replay limit, the pane is sealed before it has been read again. */
  @ParameterizedTest
  @CsvSource({"5000, 1, true", "5000, 2, true", "60, 1, false"})
  void endsRecoveryOnlyOnceOpenPaneIsExact(
      int replayLimit, int failureCount, boolean endsBeforeClose) {
    addWorkers(4, 1 << 30);
    JobState job =
        submitJob(
            formatJob(
                "job",
                2,
                """
                error_budget: 1%%
                backup: {mode: fixed_interval, interval: 1s}
                replay: {max_records_per_second: %d}\
                """
                    .formatted(replayLimit),
                formatQuery(", id", "SUM(amount) AS total", "'1' MINUTE")));
    scheduler.runFor(60_000 - scheduler.getEpochMillis() % 60_000);
    long endMillis = scheduler.getEpochMillis() + 60_000;

    for (int count = 1; count <= failureCount; count++) {
      ingestUntil(job, endMillis - 60_000 + 18_000L * count);
      getWorker(job.getAssignment(0).primary()).killProcess();
    }
    ingestUntil(job, endMillis - 1_000);
    assertThat(job.listRecoveries().getLast().endMillis() != null).isEqualTo(endsBeforeClose);
    assertThat(
            scheduler.runUntil(
                () ->
                    gateway.getResultService().summarizeQueries(job.getId()).getFirst().latest()
                        != null,
                5_000))
        .isTrue();
    assertThat(listResults(job, 0).getFirst().status())
        .isEqualTo(endsBeforeClose ? ResultStatus.EXACT : ResultStatus.APPROXIMATE);

    assertThat(scheduler.runUntil(() -> job.getFinishedEnds(0).containsTime(endMillis), 300_000))
        .isTrue();
    assertThat(listResults(job, 0).getFirst().groups())
        .hasSize(ROWS_PER_BATCH)
        .allSatisfy(
            group ->
                assertThat(group.rows().getFirst().values())
                    .containsExactly(
                        BigDecimal.valueOf(
                            expectedTotal
                                * (1 + ((BigDecimal) group.key().getFirst()).longValueExact()))));
  }

  private void ingestUntil(JobState job, long endMillis) {
    while (scheduler.getEpochMillis() < endMillis) {
      ingestRows(
          job, ROWS_PER_BATCH, id -> List.of(id, 10_007 * (1 + id), scheduler.getEpochMillis()));
      expectedTotal += 10_007;
      scheduler.runFor(400);
    }
  }
}
