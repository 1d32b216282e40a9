package dev.ridethrough.sql;

import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.plan.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates the stages of one query to plan nodes.
 *
 * <p>Workers keep state only for the window of the result. A stage with an <em>inner</em> window,
 * which a later stage aggregates again, has the start of that window as a hidden key.
 */
final class QueryPlanner {
  private final LogicalQuery root;
  private final AggregationCatalog catalog;

  QueryPlanner(LogicalQuery root, AggregationCatalog catalog) {
    this.root = root;
    this.catalog = catalog;
  }

  QueryPlan planQuery(String name, ErrorBudget errorBudget) {
    return new QueryPlan(
        name,
        root.window(),
        errorBudget,
        new PartitionPushdown(catalog).rewriteQuery(planStage(root, true)),
        new ResultSchema(listColumns(root.keyColumns()), listColumns(root.rowColumns())));
  }

  private PlanNode.Project planStage(LogicalQuery query, boolean isRoot) {
    PlannedTable table;
    if (query.input() == null) {
      table = new RecordGrouping(query, catalog, isInner(query), isRoot).planTable();
    } else {
      table = addFilter(query, planInput(query, query.input()), query.filter());
      table = query.grouping() == null ? table : planGrouping(query, query.grouping(), table);
    }
    table = addFilter(query, table, query.having());
    List<Expression> outputs =
        Stream.concat(query.keyColumns().stream(), query.rowColumns().stream())
            .map(NamedExpression::expression)
            .toList();
    return query.ranking() == null
        ? new PlanNode.Project(table.node(), resolveAll(query, table, outputs))
        : planRanking(query, query.ranking(), table, outputs, isRoot);
  }

  private PlannedTable planInput(LogicalQuery query, QueryInput input) {
    Expression start = referToBound(QueryInput.START_INDEX);
    Expression end = referToBound(QueryInput.END_INDEX);
    if (input instanceof QueryInput.Join join) {
      return planJoin(query, join, start, end);
    }
    List<LogicalQuery> subqueries = ((QueryInput.Subqueries) input).queries();
    List<PlanNode> nodes =
        subqueries.stream().<PlanNode>map(subquery -> planStage(subquery, false)).toList();
    PlannedTable table =
        new PlannedTable(
            nodes.size() == 1 ? nodes.getFirst() : new PlanNode.Union(nodes), Map.of());
    if (subqueries.getFirst().window().equals(query.window())) {
      return table.withBounds(start, end);
    }
    return isInner(query)
        ? table.withInnerWindow(
            Expressions.createWindowBound(Operator.WINDOW_START, start, query.window()),
            query.window())
        : table.addWindowBounds();
  }

  private PlannedTable planJoin(
      LogicalQuery query, QueryInput.Join join, Expression start, Expression end) {
    PlannedTable left =
        new PlannedTable(planStage(join.left(), false), Map.of()).withBounds(start, end);
    int leftCount = join.left().rowColumns().size();
    Expression rightStart = referToBound(leftCount + QueryInput.START_INDEX);
    Expression condition = left.resolveColumns(query, join.condition());
    if (isInner(query)) {
      condition =
          Expressions.createCall(
              Operator.AND,
              Expressions.BOOLEAN,
              Expressions.createCall(Operator.EQUAL, Expressions.BOOLEAN, start, rightStart),
              condition);
    }
    PlannedTable table =
        left.withNode(
            new PlanNode.Join(left.node(), planStage(join.right(), false), join.type(), condition));
    return join.type() != PlanNode.Join.JoinType.FULL
        ? table
        : table.withBounds(
            Expressions.createCall(Operator.COALESCE, Expressions.TIMESTAMP, start, rightStart),
            Expressions.createCall(
                Operator.COALESCE,
                Expressions.TIMESTAMP,
                end,
                referToBound(leftCount + QueryInput.END_INDEX)));
  }

  private PlannedTable planGrouping(
      LogicalQuery query, LogicalQuery.Grouping grouping, PlannedTable input) {
    List<Expression> keys = new ArrayList<>();
    if (isInner(query)) {
      keys.add(input.getColumn(Variable.Builtin.WINDOW_START));
    }
    List<List<Integer>> sets = grouping.listSets(keys.size());
    Map<Variable, Expression> columns = new HashMap<>();
    for (Expression reference : grouping.keys()) {
      Expression key = query.getKeyExpression(reference);
      columns.put(new Variable.GroupKey(key), new ColumnReference(keys.size(), key.type()));
      keys.add(input.resolveColumns(query, key));
    }
    columns.put(Variable.Builtin.GROUPING_ID, new ColumnReference(keys.size(), Expressions.BIGINT));
    List<AggregateCall> calls = new ArrayList<>();
    for (ColumnReference column : query.listGroupedColumns()) {
      Variable variable = query.getVariable(column);
      if (variable instanceof Variable.Aggregate(Measure.Kind kind, _)
          && kind == Measure.Kind.SQUARE_SUM_HIGH) {
        // An Aggregate node has no limit on its digits, so the low sum takes the whole square.
        columns.put(variable, new Literal("0", column.type()));
      } else if (!(variable instanceof Variable.GroupKey)) {
        AggregateCall call = createCall(variable, column.type(), grouping.time());
        columns.put(variable, new ColumnReference(keys.size() + 1 + calls.size(), column.type()));
        calls.add(
            new AggregateCall(
                call.kind(), resolveAll(query, input, call.arguments()), call.fraction()));
      }
    }
    PlannedTable table =
        new PlannedTable(new PlanNode.Aggregate(input.node(), keys, sets, calls), columns);
    return isInner(query)
        ? table.withInnerWindow(referToBound(0), query.window())
        : table.addWindowBounds();
  }

  private static AggregateCall createCall(Variable variable, ColumnType type, Expression time) {
    return switch (variable) {
      case Variable.DistinctCount(Expression argument) ->
          new AggregateCall(AggregateCall.Kind.COUNT_DISTINCT, argument);
      case Variable.ExactSum(Expression argument) ->
          new AggregateCall(
              AggregateCall.Kind.SUM, Expressions.createCall(Operator.EXACT_VALUE, type, argument));
      case Variable.Percentile(AggregateCall.Kind kind, Expression argument, BigDecimal fraction) ->
          new AggregateCall(kind, List.of(argument, Expressions.createInteger(1)), fraction);
      case Variable.Aggregate aggregate -> {
        Expression argument = Objects.requireNonNullElse(aggregate.argument(), Expressions.TRUE);
        if (aggregate.kind().isSquareSum()) {
          yield new AggregateCall(
              AggregateCall.Kind.SUM,
              Expressions.createCall(Operator.MULTIPLY, type, argument, argument));
        }
        yield new AggregateCall(
            AggregateCall.Kind.valueOf(aggregate.kind().name()),
            aggregate.kind().readsEventTime() ? List.of(argument, time) : List.of(argument),
            null);
      }
      default ->
          throw new IllegalStateException(
              "variable=" + variable + " is neither grouped nor aggregated");
    };
  }

  /** TopN appends the ranked value and the rank to the columns of its input. */
  private PlanNode.Project planRanking(
      LogicalQuery query,
      LogicalQuery.Ranking ranking,
      PlannedTable table,
      List<Expression> outputs,
      boolean isRoot) {
    List<Expression> partitionKeys =
        new ArrayList<>(resolveAll(query, table, ranking.partitionKeys()));
    if (isInner(query)) {
      partitionKeys.add(table.getColumn(Variable.Builtin.WINDOW_START));
    }
    List<Expression> columns = new ArrayList<>(Expressions.referToColumns(table.node()));
    int inputCount = columns.size();
    List<Integer> partitionIndexes =
        partitionKeys.stream()
            .map(
                key ->
                    key instanceof ColumnReference column
                        ? column.index()
                        : Expressions.internElement(columns, key))
            .toList();
    PlanNode topN =
        new PlanNode.TopN(
            columns.size() == inputCount
                ? table.node()
                : new PlanNode.Project(table.node(), columns),
            partitionIndexes,
            ranking.sortKeys().stream()
                .map(
                    key ->
                        new SortKey(
                            table.resolveColumns(query, key.expression()),
                            key.descending(),
                            key.nullsFirst()))
                .toList(),
            ranking.function(),
            ranking.limit());
    Expression firstKey = ranking.sortKeys().getFirst().expression();
    Expression rankedValue = new ColumnReference(columns.size(), firstKey.type());
    // An output that is computed from the ranked value gets the bounds of the row's position.
    boolean servesRankedValue =
        isRoot && !(query.findVariable(firstKey) instanceof Variable.GroupKey);
    List<Expression> expressions = new ArrayList<>();
    for (Expression output : outputs) {
      expressions.add(
          output.replaceSubtrees(
              subtree -> {
                if (subtree instanceof Literal && !subtree.equals(output)) {
                  // A function may need this operand as a constant.
                  return subtree;
                }
                int keyIndex = ranking.partitionKeys().indexOf(subtree);
                if (keyIndex >= 0) {
                  return new ColumnReference(partitionIndexes.get(keyIndex), subtree.type());
                }
                if (servesRankedValue && subtree.equals(firstKey)) {
                  return rankedValue;
                }
                if (query.findVariable(subtree) == Variable.Builtin.ROW_NUMBER) {
                  return new ColumnReference(columns.size() + 1, subtree.type());
                }
                return subtree instanceof ColumnReference
                    ? table.resolveColumns(query, subtree)
                    : null;
              }));
    }
    if (isRoot) {
      // The ranked value must be within the error budget even if it is not selected.
      expressions.add(rankedValue);
    }
    return new PlanNode.Project(topN, List.copyOf(expressions));
  }

  private boolean isInner(LogicalQuery query) {
    return !query.window().equals(root.window());
  }

  private static PlannedTable addFilter(
      LogicalQuery query, PlannedTable table, @Nullable Expression condition) {
    return condition == null
        ? table
        : table.withNode(new PlanNode.Filter(table.node(), table.resolveColumns(query, condition)));
  }

  private static List<Expression> resolveAll(
      LogicalQuery query, PlannedTable table, List<Expression> expressions) {
    return expressions.stream().map(expression -> table.resolveColumns(query, expression)).toList();
  }

  private static Expression referToBound(int columnIndex) {
    return new ColumnReference(columnIndex, Expressions.TIMESTAMP);
  }

  private static List<Column> listColumns(List<NamedExpression> columns) {
    return columns.stream()
        .map(column -> new Column(column.name(), column.expression().type()))
        .toList();
  }
}
