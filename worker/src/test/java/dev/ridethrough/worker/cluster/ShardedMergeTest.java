package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ranking and a distinct count of amounts, each of which occurs in three partitions. */
class ShardedMergeTest extends WorkerFixture {
  private static final int AMOUNT_COUNT = 30_000;
  private static final long AMOUNT_STEP = 1_000_003;

  private JobState job;

  @BeforeEach
  void ingestWindow() {
    addWorkers(6, 1 << 30);
    job =
        submitJob(
            formatJob(
                "job",
                48,
                "",
                formatQuery("", "COUNT(DISTINCT amount) AS n", "'1' SECOND"),
                formatQuery(", amount", "SUM(id) AS total", "'1' SECOND")
                    + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY"
                    + " SUM(id) DESC) <= 2"));
    ingestRows(job, 3 * AMOUNT_COUNT, id -> List.of(id, id % AMOUNT_COUNT * AMOUNT_STEP, 5_000L));
    scheduler.runFor(3_000);
  }

  @Test
  void dividesThePartialsAmongAllWorkers() {
    workers.forEach(SimulatedProcess::takeByteCounts);

    closeWindows(job, 6_000);
    scheduler.runFor(3_000);

    assertExactResults();
    LongSummaryStatistics bytes =
        workers.stream()
            .mapToLong(worker -> worker.takeByteCounts().get("MERGE"))
            .summaryStatistics();
    assertThat(bytes.getMax()).isLessThan(bytes.getSum() / 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 10, 20, 40})
  void becomesExactAfterAShardFailsDuringTheClose(long delayMillis) {
    SimulatedProcess<WorkerNode> victim =
        getWorker(job.getMergerAssignment(MergerId.createShard(1)).primary());

    closeWindows(job, 6_000);
    scheduler.runFor(delayMillis);
    victim.killProcess();
    scheduler.runFor(10_000);

    assertExactResults();
  }

  private void assertExactResults() {
    assertThat(getFirstValue(listResults(job, 0).getFirst())).isEqualTo(AMOUNT_COUNT);
    WindowResult ranking = listResults(job, 1).getFirst();
    assertThat(ranking.status()).isEqualTo(ResultStatus.EXACT);
    assertThat(ranking.groups().getFirst().rows())
        .map(row -> row.values().toString())
        .containsExactly(formatRow(AMOUNT_COUNT - 1), formatRow(AMOUNT_COUNT - 2));
  }

  private static String formatRow(long firstId) {
    return List.of(firstId * AMOUNT_STEP, 3 * (firstId + AMOUNT_COUNT)).toString();
  }
}
