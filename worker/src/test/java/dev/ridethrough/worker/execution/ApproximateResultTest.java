package dev.ridethrough.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sqloracle.JobFileTemplate;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Gives the result builder tables with chosen bounds. Rows are shown as {@code value[bounds]}. */
class ApproximateResultTest {
  private static final String SUMS =
      "SELECT id, SUM(amount) AS s FROM $WINDOW GROUP BY window_end, id";
  private static final String TOP_TWO =
      " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY s DESC) <= 2";

  private static final String RANKED_BY_KEY =
      SUMS + " QUALIFY RANK() OVER (PARTITION BY window_end ORDER BY id > 0) <= 1";

  private static List<Object> createRow(long id, long lower, long upper) {
    return List.of(
        BigDecimal.valueOf(id),
        new Uncertain.Range(BigDecimal.valueOf(lower), BigDecimal.valueOf(upper)).toValue());
  }

  private static IntervalTable createTable(List<?>... rows) {
    return new IntervalTable(
        rows.length, List.of(row -> rows[row].get(0), row -> rows[row].get(1)));
  }

  private static IntervalTable addUnlistedBound(IntervalTable table, long bound) {
    return new IntervalTable(
        table.rowCount(), table.columns(), table.uncertainRows(), _ -> BigDecimal.valueOf(bound));
  }

  private static WindowResult buildResult(String budget, String sql, IntervalTable table) {
    // With the partition key among the keys, HAVING would run in the partitions.
    String jobFile =
        JobFileTemplate.formatJobFile(sql).replace("partition_key: id", "partition_key: tag")
            + "error_budget: "
            + budget;
    return new ResultBuilder(JobPlanner.planJob(jobFile, new ClusterSize(1, 1)), 0)
        .buildResult(10_000, 10_500, false, List.of(table));
  }

  private static List<String> formatGroups(WindowResult result) {
    return result.groups().stream()
        .map(group -> group.key() + " " + group.rows().stream().map(row -> formatRow(row)).toList())
        .toList();
  }

  private static String formatRow(WindowResult.Row row) {
    WindowResult.Bounds bounds = row.bounds().getLast();
    return "%s[%s,%s]".formatted(row.values(), bounds.lower(), bounds.upper());
  }

  @Test
  void withholdsOnlyGroupsOutsideBudget() {
    IntervalTable table =
        createTable(
            createRow(4, -1, 1),
            createRow(3, 1000, 1021),
            createRow(2, 1000, 1020),
            createRow(1, -1020, -1000));

    WindowResult result = buildResult("1%", SUMS, table);

    assertThat(result.status()).isEqualTo(ResultStatus.APPROXIMATE);
    assertThat(formatGroups(result))
        .containsExactly(
            "[1] [[-1010][-1020,-1000]]", "[2] [[1010][1000,1020]]", "[3] []", "[4] []");
  }

  @Test
  void servesSumNearZeroUnderAbsoluteBudget() {
    assertThat(formatGroups(buildResult("{absolute: 1}", SUMS, createTable(createRow(4, -1, 1)))))
        .containsExactly("[4] [[0][-1,1]]");
  }

  @Test
  void servesNothingWithoutBudgetOrServableGroup() {
    for (WindowResult result :
        List.of(
            buildResult("0", SUMS, createTable(createRow(1, 5, 5))),
            buildResult("1%", SUMS, createTable(createRow(1, 5, 50))))) {
      assertThat(result.status()).isEqualTo(ResultStatus.UNAVAILABLE);
      assertThat(result.groups()).isEmpty();
      assertThat(result.reason()).contains("error budget");
    }
  }

  @Test
  void withholdsWindowIfHavingIsUndecided() {
    IntervalTable table = createTable(createRow(1, 2000, 2001), createRow(2, 1000, 1001));

    assertThat(buildResult("1%", SUMS + " HAVING s > 1000", table).status())
        .isEqualTo(ResultStatus.UNAVAILABLE);
    assertThat(formatGroups(buildResult("1%", SUMS + " HAVING s > 1001", table)))
        .containsExactly("[1] [[2000][2000,2001]]");
    assertThat(buildResult("1%", SUMS + " HAVING s > 2001", table).status())
        .isEqualTo(ResultStatus.EXACT);
  }

  @Test
  void widensRankedRowsToTrueValueAtTheirPosition() {
    IntervalTable table = createTable(createRow(1, 1004, 1004), createRow(2, 1000, 1010));

    assertThat(formatGroups(buildResult("1%", SUMS + TOP_TWO, addUnlistedBound(table, 1012))))
        .containsExactly("[] [[1, 1008][1004,1012], [2, 1006][1000,1012]]");
    assertThat(formatGroups(buildResult("1%", SUMS + TOP_TWO, table)))
        .containsExactly("[] [[1, 1007][1004,1010], [2, 1005][1000,1010]]");
  }

  @Test
  void widensRowsOfOneGroupWhoseOrderIsUncertain() {
    IntervalTable table =
        createTable(createRow(1, 1000, 1010), createRow(2, 1004, 1004), createRow(3, 2000, 2002));

    assertThat(
            formatGroups(buildResult("1%", "SELECT s FROM (%s)".formatted(RANKED_BY_KEY), table)))
        .containsExactly("[] [[1005][1000,1010], [1005][1000,1010], [2001][2000,2002]]");
  }

  @Test
  void mirrorsBoundsOfAscendingRanking() {
    IntervalTable table = createTable(createRow(1, 1000, 1004), createRow(2, 2000, 2002));

    WindowResult result =
        buildResult("1%", SUMS + TOP_TWO.replace("DESC", "ASC"), addUnlistedBound(table, 1990));

    assertThat(formatGroups(result))
        .containsExactly("[] [[1, 1002][1000,1004], [2, 1996][1990,2002]]");
  }

  @Test
  void withholdsRankingIfUnlistedMemberCouldChangeIt() {
    IntervalTable full = createTable(createRow(1, 2000, 2000), createRow(2, 1000, 1000));
    IntervalTable incomplete = createTable(createRow(1, 2000, 2000));

    assertThat(buildResult("1%", SUMS + TOP_TWO, addUnlistedBound(full, 1100)).groups()).isEmpty();
    assertThat(buildResult("1%", SUMS + TOP_TWO, addUnlistedBound(incomplete, 0)).groups())
        .isEmpty();
  }

  @Test
  void servesRankingIfUndecidedMemberCannotReachIt() {
    IntervalTable table =
        createTable(createRow(1, 2000, 2000), createRow(2, 1000, 1000), createRow(3, 0, 20));

    assertThat(formatGroups(buildResult("1%", SUMS + " HAVING s > 10" + TOP_TWO, table)))
        .containsExactly("[] [[1, 2000][2000,2000], [2, 1000][1000,1000]]");
  }
}
