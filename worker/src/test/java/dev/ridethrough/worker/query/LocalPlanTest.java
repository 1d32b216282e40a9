package dev.ridethrough.worker.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.sqloracle.JobFileTemplate;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The plans that partitions run when a window closes. */
class LocalPlanTest {
  private static final String SUMS =
      "SELECT window_end, id, tag, SUM(amount) AS s FROM $WINDOW GROUP BY window_end, id, tag";

  @Test
  void backsUpExactValuesIfPartitionsAggregateThemAgain() {
    assertThat(
            planQuery("SELECT tag, AVG(s) FROM (%s) GROUP BY window_end, tag".formatted(SUMS))
                .computeMeasureBudget())
        .isEqualTo(ErrorBudget.ZERO);
    assertThat(planQuery(SUMS + " HAVING s > 0").computeMeasureBudget().allowsError()).isTrue();
  }

  @Test
  void keepsTheRowsOfOnePartitionKeyInOneSlice() {
    String sql =
        """
        SELECT MAX(n) AS most, COUNT(DISTINCT id) AS id_count, SUM(s) AS total FROM (
          SELECT window_end, id, COUNT(*) AS n, SUM(s) AS s FROM (%s)
          GROUP BY window_end, id, CUBE(s > 1, s > 2, s > 3, s > 4, s > 5))
        GROUP BY window_end
        """
            .formatted(SUMS);
    List<List<Object>> records =
        LongStream.range(0, 30_000)
            .mapToObj(
                index ->
                    Arrays.<Object>asList(
                        index % 10_000, 1_000L, "t" + index / 10_000, 1L, null, null))
            .toList();
    String jobFile =
        JobFileTemplate.formatJobFile(sql)
            .replace("event_time: ts", "event_time: ts\n  partitions: 1");

    WindowResult result = new InProcessJob(jobFile, records).computeExactResult(0, 0);

    assertThat(result.groups().getFirst().rows().getFirst().values())
        .containsExactly(
            BigDecimal.valueOf(3), BigDecimal.valueOf(10_000), BigDecimal.valueOf(32 * 30_000));
  }

  private static QueryPlan planQuery(String sql) {
    return TestPlans.planFile(JobFileTemplate.formatJobFile(sql) + "error_budget: 1%")
        .queries()
        .getFirst();
  }
}
