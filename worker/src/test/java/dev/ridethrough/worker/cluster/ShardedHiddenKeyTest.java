package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.worker.merge.OperatorPlan;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A median and a window over a window, whose hidden keys each occur in several partitions. */
class ShardedHiddenKeyTest extends ShardedJobFixture {
  private static final int AMOUNT_COUNT = 10_001;
  private static final int INNER_WINDOW_COUNT = 3;

  private static final String PEAK_QUERY =
      "WITH counts AS (SELECT window_time, amount, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events,"
          + " DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, window_time,"
          + " amount) SELECT window_start, window_end, MAX(n) AS peak, COUNT(*) AS pairs FROM"
          + " TABLE(TUMBLE(TABLE counts, DESCRIPTOR(window_time), INTERVAL '3' SECOND)) GROUP BY"
          + " window_start, window_end";

  @BeforeEach
  void ingestWindow() {
    startJob(
        2 * INNER_WINDOW_COUNT * AMOUNT_COUNT,
        id ->
            List.of(
                id,
                id % AMOUNT_COUNT * AMOUNT_STEP,
                3_000 + id / AMOUNT_COUNT % INNER_WINDOW_COUNT * 1_000),
        formatQuery("", "MEDIAN(amount) AS middle", "'3' SECOND"),
        PEAK_QUERY,
        formatQuery("", "SUM(id) AS total", "'3' SECOND"));
  }

  @Test
  void dividesOnlyThePartialsWithHiddenKeysAmongAllWorkers() {
    assertCloseDividesTraffic(2.0 / 5);
    assertThat(OperatorPlan.listOperators(job.getPlan()))
        .map(OperatorPlan::hasHiddenKey)
        .containsExactly(true, true, false);
  }

  @Override
  void assertExactResults() {
    assertThat(getFirstValue(listResults(job, 0).getFirst()))
        .isEqualTo(AMOUNT_COUNT / 2 * AMOUNT_STEP);
    WindowResult peak = listResults(job, 1).getFirst();
    assertThat(peak.status()).isEqualTo(ResultStatus.EXACT);
    assertThat(peak.groups().getFirst().rows().getFirst().values())
        .hasToString(List.of(2, INNER_WINDOW_COUNT * AMOUNT_COUNT).toString());
  }
}
