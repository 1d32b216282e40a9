package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One query. {@code root} computes the table of each window, which is served as the result. */
public record QueryPlan(
    String name,
    WindowSpec window,
    ErrorBudget errorBudget,
    PlanNode root,
    ResultSchema resultSchema) {
  /** Before format version 4, a query has {@code reductions} and {@code output}, and no tree. */
  @JsonCreator
  static QueryPlan decodeQuery(
      @JsonProperty("name") String name,
      @JsonProperty("window") WindowSpec window,
      @JsonProperty("errorBudget") ErrorBudget errorBudget,
      @JsonProperty("root") @Nullable PlanNode root,
      @JsonProperty("resultSchema") @Nullable ResultSchema resultSchema,
      @JsonProperty("reductions") @Nullable List<Reduction> reductions,
      @JsonProperty("output") @Nullable Format3Output output) {
    return output == null
        ? new QueryPlan(
            name,
            window,
            errorBudget,
            Objects.requireNonNull(root),
            Objects.requireNonNull(resultSchema))
        : new QueryPlan(
            name,
            window,
            errorBudget,
            output.convertToTree(Objects.requireNonNull(reductions)),
            new ResultSchema(output.keyColumns(), output.rowColumns()));
  }

  public QueryPlan withErrorBudget(ErrorBudget budget) {
    return new QueryPlan(name, window, budget, root, resultSchema);
  }

  /** Returns the exchanges from left to right. */
  public List<PlanNode.Exchange> listExchanges() {
    return root.listNodes(PlanNode.Exchange.class);
  }

  /** Returns the reduction of each of {@link #listExchanges}. */
  public List<Reduction> listReductions() {
    return listExchanges().stream().map(PlanNode.Exchange::reduction).toList();
  }

  /** Returns the ranking nearest to the root. */
  public Optional<PlanNode.TopN> findRanking() {
    return root.listNodes(PlanNode.TopN.class).reversed().stream().findFirst();
  }

  /** Returns the indexes of the row columns that are computed from an aggregate. */
  public List<Integer> listAggregatedRowColumns() {
    List<Boolean> aggregated = new AggregateDependence().describeColumns(root);
    return IntStream.range(0, resultSchema.rowColumns().size())
        .filter(index -> aggregated.get(resultSchema.keyColumns().size() + index))
        .boxed()
        .toList();
  }

  /**
   * Returns the budget that backups may spend on each measure. The absolute part is in the unit of
   * an output column, so it says nothing about the operands of an expression such as an average.
   */
  public ErrorBudget computeMeasureBudget() {
    return root.listNodes(PlanNode.class).stream().anyMatch(QueryPlan::transformsAggregate)
        ? new ErrorBudget(errorBudget.relative(), BigDecimal.ZERO)
        : errorBudget;
  }

  /** Returns the log columns that the query reads, without those of other queries' measures. */
  public List<Integer> listColumnIndexes(List<AggregationPlan> aggregations) {
    List<Integer> columns = new ArrayList<>();
    for (PlanNode.Exchange exchange : listExchanges()) {
      columns.addAll(
          aggregations
              .get(exchange.reduction().aggregationIndex())
              .listColumnIndexes(
                  measure ->
                      exchange.values().stream().anyMatch(value -> value.index() == measure)));
    }
    return columns;
  }

  public boolean readsAggregation(int aggregationIndex) {
    return root.listNodes(PlanNode.AggregateScan.class)
        .contains(new PlanNode.AggregateScan(aggregationIndex));
  }

  /** Returns the expressions of all nodes. */
  public Stream<Expression> streamExpressions() {
    return root.listNodes(PlanNode.class).stream().flatMap(node -> node.listExpressions().stream());
  }

  private static boolean transformsAggregate(PlanNode node) {
    List<Expression> calls =
        node.listExpressions().stream().filter(Expression.Call.class::isInstance).toList();
    if (calls.isEmpty()) {
      return false;
    }
    AggregateDependence dependence = new AggregateDependence();
    List<Boolean> inputColumns =
        node.listInputs().stream()
            .flatMap(input -> dependence.describeColumns(input).stream())
            .toList();
    return calls.stream().anyMatch(call -> dependence.describeExpression(call, inputColumns));
  }
}
