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

  /** Returns the ranking whose rows are those of the result. */
  public Optional<PlanNode.TopN> findRanking() {
    return root.listInputs().getFirst() instanceof PlanNode.TopN ranking
        ? Optional.of(ranking)
        : Optional.empty();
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
    if (root.streamAllNodes().anyMatch(this::needsExactInput)) {
      return ErrorBudget.ZERO;
    }
    return root.streamAllNodes().anyMatch(QueryPlan::transformsAggregate)
        ? new ErrorBudget(errorBudget.relative(), BigDecimal.ZERO)
        : errorBudget;
  }

  /** Returns the log columns that the query reads, without those of other queries' measures. */
  public List<Integer> listColumnIndexes(List<AggregationPlan> aggregations) {
    List<Integer> columns = new ArrayList<>();
    for (PlanNode node : root.streamAllNodes().toList()) {
      if (!(node instanceof PlanNode.Exchange exchange)
          || exchange.reduction() instanceof Reduction.LocalTable) {
        continue;
      }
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
    return root.streamAllNodes().flatMap(node -> node.listExpressions().stream());
  }

  /**
   * A node that matches or counts equal aggregates has no usable output if they are rounded. A
   * partition that aggregates intervals again takes ten times as long as with exact values.
   */
  private boolean needsExactInput(PlanNode node) {
    return switch (node) {
      case PlanNode.Exchange(_, Reduction.LocalTable local, _, _) ->
          !local.plan().listNodes(PlanNode.Aggregate.class).isEmpty();
      case PlanNode.Join join -> dependsOnAggregate(node, List.of(join.condition()));
      case PlanNode.Aggregate aggregate ->
          dependsOnAggregate(
              node,
              Stream.concat(
                      aggregate.keys().stream(),
                      aggregate.calls().stream()
                          .filter(call -> call.kind() == AggregateCall.Kind.COUNT_DISTINCT)
                          .map(call -> call.arguments().getFirst()))
                  .toList());
      case PlanNode.TopN topN -> {
        // The final ROW_NUMBER bounds the value at each position of its first sort key.
        boolean boundsFirstKey =
            topN.function() == PlanNode.TopN.RankFunction.ROW_NUMBER
                && root.listInputs().contains(topN);
        yield dependsOnAggregate(
            node, node.listExpressions().stream().skip(boundsFirstKey ? 1 : 0).toList());
      }
      default -> false;
    };
  }

  private static boolean transformsAggregate(PlanNode node) {
    return dependsOnAggregate(
        node,
        node.listExpressions().stream()
            .filter(
                expression ->
                    node instanceof PlanNode.Aggregate || expression instanceof Expression.Call)
            .toList());
  }

  private static boolean dependsOnAggregate(PlanNode node, List<Expression> expressions) {
    if (expressions.isEmpty()) {
      return false;
    }
    AggregateDependence dependence = new AggregateDependence();
    List<Boolean> inputColumns =
        node.listInputs().stream()
            .flatMap(input -> dependence.describeColumns(input).stream())
            .toList();
    return expressions.stream().anyMatch(each -> dependence.describeExpression(each, inputColumns));
  }
}
