package dev.ridethrough.core.plan;

import java.util.Set;

/** Refuses the parts of the plan format that this version cannot execute. */
public final class PlanValidator {
  private static final Set<Expression.Operator> UNSUPPORTED_OPERATORS =
      Set.of(
          Expression.Operator.SQRT,
          Expression.Operator.POWER,
          Expression.Operator.GREATEST,
          Expression.Operator.LEAST,
          Expression.Operator.TRIM,
          Expression.Operator.SPLIT_INDEX,
          Expression.Operator.REGEXP_EXTRACT,
          Expression.Operator.DATE_FORMAT);

  private PlanValidator() {}

  /** Throws {@link UnsupportedPlanException} with the first construct that cannot be executed. */
  public static void checkPlan(JobPlan plan) {

    if (plan.sinkFormat() != SinkFormat.WINDOWS) {
      throw new UnsupportedPlanException("sinkFormat=" + plan.sinkFormat());
    }
    if (plan.layout().version() != 0) {
      throw new UnsupportedPlanException("a layout with version=" + plan.layout().version());
    }
    plan.source().columns().forEach(column -> checkType(column.type()));
    plan.derivedColumns().forEach(column -> checkExpression(column.expression()));
    plan.aggregations().forEach(each -> each.measures().forEach(PlanValidator::checkMeasure));
    plan.queries().forEach(PlanValidator::checkQuery);
  }

  /** Throws {@link UnsupportedPlanException} unless the operators compute certain bounds for it. */
  public static void checkQuery(QueryPlan query) {

    query.streamExpressions().forEach(PlanValidator::checkExpression);
    if (query.streamExpressions().anyMatch(Lookup::containsLookup)) {
      throw new UnsupportedPlanException("a join with a table after an aggregation");
    }
    if (!(query.root() instanceof PlanNode.Project project)) {
      throw new UnsupportedPlanException("a root node other than Project");
    }
    if (!(project.input() instanceof PlanNode.TopN topN)) {
      checkInput(project.input(), false);
      return;
    }
    if (topN.function() != PlanNode.TopN.RankFunction.ROW_NUMBER) {
      throw new UnsupportedPlanException("the function " + topN.function());
    }
    checkInput(topN.input(), true);
  }

  private static void checkType(ColumnType type) {
    if (type.kind() == ColumnType.Kind.DOUBLE) {
      throw new UnsupportedPlanException("the type " + type);
    }
  }

  private static void checkMeasure(Measure measure) {
    if (measure.kind() == Measure.Kind.FIRST_VALUE || measure.kind() == Measure.Kind.LAST_VALUE) {
      throw new UnsupportedPlanException("the function " + measure.kind());
    }
  }

  private static void checkExpression(Expression expression) {
    checkType(expression.type());
    if (expression instanceof Expression.Call call) {
      if (UNSUPPORTED_OPERATORS.contains(call.operator())) {
        throw new UnsupportedPlanException("the function " + call.operator());
      }
      call.operands().forEach(PlanValidator::checkExpression);
    }
  }

  /** {@code allowsUnlistedRows} is true if the node's rows reach a TopN unchanged. */
  private static void checkInput(PlanNode node, boolean allowsUnlistedRows) {
    switch (node) {
      case PlanNode.Exchange exchange -> checkExchange(exchange, allowsUnlistedRows);
      case PlanNode.WindowBounds bounds -> checkInput(bounds.input(), allowsUnlistedRows);
      case PlanNode.Filter filter -> checkInput(filter.input(), false);
      case PlanNode.Project project -> checkInput(project.input(), false);
      case PlanNode.OneToOneJoin join -> {
        for (PlanNode input : join.inputs()) {
          if (!(input instanceof PlanNode.Exchange exchange)) {
            throw new UnsupportedPlanException("a OneToOneJoin of other nodes than Exchange");
          }
          checkExchange(exchange, false);
        }
      }
      case PlanNode.TopN _ ->
          throw new UnsupportedPlanException("a TopN that is not the input of the root");
      case PlanNode.AggregateScan _ ->
          throw new UnsupportedPlanException("an AggregateScan without an Exchange");
      case PlanNode.Aggregate _, PlanNode.Join _, PlanNode.Union _ ->
          throw new UnsupportedPlanException(node);
    }
  }

  private static void checkExchange(PlanNode.Exchange exchange, boolean allowsUnlistedRows) {
    if (!exchange
        .input()
        .equals(new PlanNode.AggregateScan(exchange.reduction().aggregationIndex()))) {
      throw new UnsupportedPlanException("a node between an Exchange and its AggregateScan");
    }
    boolean listsAllRows =
        switch (exchange.reduction()) {
          case Reduction.AllKeys _, Reduction.DistinctCount _ -> true;
          case Reduction.TopMembers _, Reduction.MergedTopMembers _ -> false;
        };
    if (!listsAllRows && !allowsUnlistedRows) {
      throw new UnsupportedPlanException("a ranking reduction that is not the input of a TopN");
    }
  }
}
