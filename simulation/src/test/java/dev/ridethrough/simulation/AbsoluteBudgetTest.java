package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.merge.OperatorPlan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backups may spend an absolute budget only on values that are served in their own unit. */
class AbsoluteBudgetTest {
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, power: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
      error_budget: {relative: 0.5%%, absolute: 1000}
      queries:
        totals:
          sql: >
            SELECT window_end, %s AS total
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE))
            GROUP BY window_end %s
      """;

  @ParameterizedTest
  @CsvSource({
    "SUM(power), '', 1000",
    "COUNT(*), '', 1000",
    "MAX(power), '', 1000",
    "SUM(power * 1000), '', 1000",
    "AVG(power), '', 0",
    "SUM(power) * 1000, '', 0",
    "SUM(power) / SUM(item), '', 0",
    "SUM(power), HAVING COUNT(*) > 10, 0"
  })
  void givesBackupsAbsoluteBudgetOnlyForUnchangedAggregates(
      String expression, String having, String expectedAbsolute) {
    ErrorBudget budget =
        OperatorPlan.listOperators(
                JobPlanner.planJob(JOB_FILE.formatted(expression, having), new ClusterSize(1, 1)))
            .getFirst()
            .errorBudget();

    assertThat(budget.absolute()).isEqualByComparingTo(expectedAbsolute);
    assertThat(budget.relative()).isEqualByComparingTo("0.005");
  }
}
