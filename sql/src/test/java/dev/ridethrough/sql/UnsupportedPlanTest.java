package dev.ridethrough.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.PlanValidator;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.UnsupportedPlanException;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The plan format stores these constructs, and no worker may ignore one. */
class UnsupportedPlanTest {
  private static final JobPlan PLAN =
      JobFiles.planQueries(
          "SELECT id, ABS(SUM(amount)) FROM $WINDOW GROUP BY window_end, id QUALIFY"
              + " ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY SUM(amount)) <= 3");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "ROW_NUMBER" | "RANK"                           | a ranking reduction that is not the input of a TopN
          """)
  void refusesStoredConstructByName(String json, String newJson, String expectedConstruct) {
    String stored = new String(JsonCodec.encodeValue(1, PLAN), UTF_8).replace(json, newJson);
    JobPlan plan = JsonCodec.decodeValue(1, stored.getBytes(UTF_8), JobPlan.class);

    assertThatThrownBy(() -> PlanValidator.checkPlan(plan))
        .hasMessage("the plan has %s, which this version cannot execute", expectedConstruct);
  }

  @Test
  void storesAndRefusesNodesThatWouldMissUnlistedRows() {
    QueryPlan query = PLAN.queries().getFirst();
    PlanNode input = query.listExchanges().getFirst();
    Expression key = new Expression.ColumnReference(0, Expressions.BIGINT);
    AggregateCall median =
        new AggregateCall(
            AggregateCall.Kind.PERCENTILE_CONT, List.of(key, key), new BigDecimal("0.5"));
    List<PlanNode> nodes =
        List.of(
            new PlanNode.Aggregate(
                input, List.of(key), List.of(List.of(0), List.of()), List.of(median)),
            new PlanNode.Join(input, input, PlanNode.Join.JoinType.FULL, Expressions.TRUE),
            new PlanNode.Union(List.of(input, input)),
            new PlanNode.Filter(input, Expressions.TRUE),
            query.root());
    nodes.forEach(
        node -> {
          QueryPlan changed =
              new QueryPlan(
                  "q",
                  query.window(),
                  query.errorBudget(),
                  new PlanNode.Project(node, List.of()),
                  query.resultSchema());
          assertThat(JsonCodec.decodeValue(1, JsonCodec.encodeValue(1, changed), QueryPlan.class))
              .isEqualTo(changed);
          assertThatThrownBy(() -> PlanValidator.checkQuery(changed))
              .isInstanceOf(UnsupportedPlanException.class)
              .hasMessageContaining("a ranking reduction");
        });
  }
}
