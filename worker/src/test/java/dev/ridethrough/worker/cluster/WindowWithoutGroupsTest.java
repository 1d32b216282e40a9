package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A window with records has a result even if no group passes, so that an alert clears. */
class WindowWithoutGroupsTest extends WorkerFixture {
  private static final String SUMS = formatQuery(", id", "SUM(amount) AS total", "'1' MINUTE");
  private static final String HAVING_QUERY = SUMS + " HAVING total > 9000000000";
  private static final String WHERE_QUERY =
      SUMS.replace("GROUP BY", "WHERE amount > 9000000000 GROUP BY");
  private static final String RANKING =
      " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY total DESC) <= 2";
  private static final long PASSING_AMOUNT = 10_000_000_000L;

  @Test
  void publishesEveryWindowWithRecords() {
    addWorkers(2, 1 << 30);
    String[] queries = {
      HAVING_QUERY,
      WHERE_QUERY,
      HAVING_QUERY + RANKING,
      WHERE_QUERY + RANKING,
      WHERE_QUERY.replace("AS total", "AS total, COUNT(DISTINCT amount) AS n")
    };
    JobState job = submitJob(formatJob("job", 2, "", queries));

    ingestRows(job, 3, index -> List.of(1L, index == 0 ? PASSING_AMOUNT : 1, 120_000 * index));
    closeWindows(job, 600_000);
    scheduler.runFor(3_000);

    for (int queryIndex = 0; queryIndex < queries.length; queryIndex++) {
      assertThat(describeResults(job, queryIndex))
          .as(queries[queryIndex])
          .containsExactly("60000 EXACT 1", "180000 EXACT 0", "300000 EXACT 0");
    }
  }

  @Test
  void publishesWindowWhoseOnlyRecordIsLate() {
    addWorkers(2, 1 << 30);
    JobState job =
        submitJob(
            formatJob(
                "job",
                2,
                "  allowed_lateness: 1h\n  revision_interval: 1s",
                HAVING_QUERY,
                WHERE_QUERY));
    ingestRows(job, 1, _ -> List.of(1L, PASSING_AMOUNT, 0L));
    closeWindows(job, 120_000);

    ingestRows(job, 1, _ -> List.of(1L, 1L, 60_000L));
    closeWindows(job, 180_000);
    scheduler.runFor(5_000);

    assertThat(List.of(describeResults(job, 0), describeResults(job, 1)))
        .containsOnly(List.of("60000 EXACT 1", "120000 EXACT 0"));
  }

  /** The replay limit keeps the window's only records from being read again before the close. */
  @Test
  void publishesWindowThatWasRestoredFromBackup() {
    addWorkers(3, 1 << 30);
    String settings =
        """
        error_budget: 1%
        backup: {mode: fixed_interval, interval: 1s}
        replay: {max_records_per_second: 60}\
        """;
    JobState job = submitJob(formatJob("job", 1, settings, HAVING_QUERY, WHERE_QUERY));
    scheduler.runFor(60_000 - scheduler.getEpochMillis() % 60_000);
    long endMillis = scheduler.getEpochMillis() + 60_000;
    while (scheduler.getEpochMillis() < endMillis - 30_000) {
      ingestRows(job, 400, id -> List.of(id, 10_007 * (1 + id), scheduler.getEpochMillis()));
      scheduler.runFor(400);
    }
    scheduler.runFor(10_000);

    getWorker(job.getAssignment(0).primary()).killProcess();
    scheduler.runFor(endMillis + 3_000 - scheduler.getEpochMillis());

    assertThat(job.getFinishedEnds(0).containsTime(endMillis)).as("replay has ended").isFalse();
    assertThat(List.of(describeResults(job, 0), describeResults(job, 1)))
        .containsOnly(List.of(endMillis + " EXACT 0"));
  }

  private List<String> describeResults(JobState job, int queryIndex) {
    return listResults(job, queryIndex).stream()
        .map(
            result ->
                "%d %s %d"
                    .formatted(result.windowEndMillis(), result.status(), result.groups().size()))
        .toList();
  }
}
