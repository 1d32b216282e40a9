package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A ranking and a distinct count of amounts, each of which occurs in three partitions. */
class ShardedMergeTest extends ShardedJobFixture {
  private static final int AMOUNT_COUNT = 30_000;

  @BeforeEach
  void ingestWindow() {
    startJob(
        3 * AMOUNT_COUNT,
        id -> List.of(id, id % AMOUNT_COUNT * AMOUNT_STEP, 5_000L),
        formatQuery("", "COUNT(DISTINCT amount) AS n", "'1' SECOND"),
        formatQuery(", amount", "SUM(id) AS total", "'1' SECOND")
            + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY"
            + " SUM(id) DESC) <= 2");
  }

  @Test
  void dividesThePartialsAmongAllWorkers() {
    assertCloseDividesTraffic(1.0 / 3);
  }

  @Override
  void assertExactResults() {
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
