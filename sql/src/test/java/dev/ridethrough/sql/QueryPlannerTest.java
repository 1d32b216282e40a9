package dev.ridethrough.sql;

import static dev.ridethrough.sql.JobFiles.planQueries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.plan.SlidingWindow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryPlannerTest {
  private static final String TOP_THREE =
      "SELECT tag, id, SUM(amount) AS amount FROM $WINDOW GROUP BY window_end, tag, id QUALIFY"
          + " ROW_NUMBER() OVER (PARTITION BY window_end, tag ORDER BY SUM(amount) DESC) <= 3";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select TAG, Id, sum(AMOUNT) amount from $WINDOW group by WINDOW_END, tag, ID qualify"
            + " 4 > row_number() over (partition by window_end, tag order by amount desc);",
        "SELECT tag, id, amount FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_end, tag"
            + " ORDER BY amount DESC) AS n FROM (SELECT window_end, tag, id, SUM(amount) AS amount"
            + " FROM $WINDOW GROUP BY window_end, tag, id)) WHERE n BETWEEN 1 AND 3",
        "WITH e AS (SELECT * FROM events), w AS (SELECT * FROM TABLE(TUMBLE(DATA => TABLE e,"
            + " SIZE => INTERVAL '10' SECONDS, TIMECOL => DESCRIPTOR(ts))))\n"
            + "SELECT w.tag, `id`, SUM(\"amount\") AS amount -- the comment's end is the line's\n"
            + "FROM w GROUP BY window_end, tag, id\n"
            + "QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, tag ORDER BY amount DESC) <= 3"
      })
  void plansEquivalentFormsOfTopNAlike(String sql) {
    assertThat(planQueries(sql)).isEqualTo(planQueries(TOP_THREE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | tag, id     |                    | SUM(amount)
          true  | tag, id     |                    | MAX(amount) DESC, id, tag
          false | tag, amount |                    | COUNT(*) DESC
          false | tag, id     | HAVING COUNT(*) > 1 | SUM(amount) DESC
          false | tag, id     |                    | AVG(amount) DESC
          false | tag, id     |                    | COUNT(DISTINCT amount) DESC
          false | tag, id     |                    | SUM(amount) DESC NULLS FIRST
          false | tag, id     |                    | SUM(amount) DESC, id DESC
          false | tag, id     |                    | SUM(amount) DESC, COUNT(*)
          """)
  void ranksInPartitionsOnlyWhereValid(boolean valid, String keys, String having, String order) {
    JobPlan plan =
        planQueries(
            ("SELECT %s FROM $WINDOW GROUP BY window_end, %s %s"
                    + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY %s) <= 3")
                .formatted(keys, keys, having == null ? "" : having, order));

    Reduction reduction = plan.queries().getFirst().listReductions().getFirst();
    assertThat(reduction instanceof Reduction.TopMembers).isEqualTo(valid);
  }

  @Test
  void sharesAggregationAcrossWindowsKeyOrdersAndMeasures() {
    JobPlan plan =
        planQueries(
            "SELECT SUM(amount * 2) FROM $WINDOW WHERE id > 0 GROUP BY window_end, tag, id",
            "SELECT AVG(amount * 2) FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '4'"
                + " SECOND, INTERVAL '120' SECOND)) WHERE id > 0 GROUP BY id, tag, window_start");

    assertThat(plan.aggregations()).hasSize(1);
    assertThat(plan.aggregations().getFirst().measures()).hasSize(2);
    assertThat(plan.derivedColumns()).hasSize(2);
    assertThat(plan.queries().get(1).window()).isEqualTo(new SlidingWindow(120_000, 4000));
    assertThat(plan.paneMillis()).isEqualTo(2000);
  }

  @Test
  void addsDistinctCountsOnlyIfKeyIncludesPartitionKey() {
    JobPlan plan =
        planQueries(
            "SELECT COUNT(DISTINCT id), COUNT(DISTINCT id) FILTER (WHERE amount > 0),"
                + " COUNT(DISTINCT MOD(id, 2)) FROM $WINDOW GROUP BY window_end");

    assertThat(plan.queries().getFirst().listReductions())
        .map(reduction -> ((Reduction.DistinctCount) reduction).partitionLocal())
        .containsExactly(true, true, false);
  }

  @Test
  void plansLongOrChainLikeInList() {
    String sql = "SELECT COUNT(*) FROM $WINDOW WHERE %s GROUP BY window_end";

    assertThat(planQueries(sql.formatted("id = 0" + " OR id = 1".repeat(200))))
        .isEqualTo(planQueries(sql.formatted("id IN (0" + ", 1".repeat(200) + ")")));
  }

  @Test
  void acceptsReservedWordsAsNames() {
    ResultSchema schema =
        planQueries(
                "SELECT value AS user, `order`, COUNT(*) AS count, MAX(ts) AS timestamp,"
                    + " SUM(value) AS sum, MIN(value) FROM $WINDOW"
                    + " GROUP BY window_end, value, `order`, tag HAVING count > 1")
            .queries()
            .getFirst()
            .resultSchema();

    assertThat(schema.keyColumns()).map(Column::name).containsExactly("user", "order", "tag");
    assertThat(schema.rowColumns())
        .map(Column::name)
        .containsExactly("count", "timestamp", "sum", "EXPR$5");
  }

  @Test
  void explainsEveryOperatorOfQuery() {
    String text =
        PlanExplainer.explainPlan(
            planQueries(TOP_THREE.replace("$WINDOW", "$WINDOW WHERE value > 1.5")));

    assertThat(text)
        .contains("  compute     value > 1.5\n")
        .endsWith(
            """
            Aggregation 0 <- events
              filter      value > 1.5
              group       tag
              member      id
              measures    SUM(amount)

            Query q0 <- aggregation 0
              window      tumbling, 10s
              merge       each partition's first 3 members by SUM(amount)
              rank        first 3 by SUM(amount) DESC, id ASC
              key         tag VARCHAR
              row         id BIGINT, amount BIGINT = ranked_value
              budget      exact results only
            """);
  }
}
