package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The pipeline of a query while its clauses are bound from the innermost FROM outward. Each stage
 * may be added once, in the order window, grouping, ranking.
 */
final class QueryState {
  private record RankingSpec(List<Expression> partitionKeys, List<SortKey> sortKeys) {}

  private final List<Variable> variables = new ArrayList<>();
  private final List<NamedExpression> sourceColumns = new ArrayList<>();
  private final List<NamedExpression> windowColumns;
  private final List<Expression> filters = new ArrayList<>();
  private final List<Expression> groupKeys = new ArrayList<>();
  private final Map<Expression, String> groupKeyNames = new HashMap<>();
  private final List<Expression> havingConditions = new ArrayList<>();
  private final JobInputs inputs;
  private final @Nullable ZoneSnapshot timeZone;
  private @Nullable WindowSpec window;
  private boolean grouped;
  private @Nullable RankingSpec ranking;
  private @Nullable Integer rankingLimit;

  QueryState(JobInputs inputs, @Nullable ZoneSnapshot timeZone) {
    this.inputs = inputs;
    this.timeZone = timeZone;
    for (Column column : inputs.source().columns()) {
      Expression reference = referTo(new Variable.SourceColumn(column.name()), column.type());
      sourceColumns.add(new NamedExpression(column.name(), reference));
    }
    Expression start = referTo(Variable.Builtin.WINDOW_START, Expressions.TIMESTAMP);
    Expression end = referTo(Variable.Builtin.WINDOW_END, Expressions.TIMESTAMP);
    Expression lastMillisecond =
        new Expression.Call(
            Expression.Operator.SUBTRACT,
            List.of(end, new Expression.Literal("1", Expressions.BIGINT)),
            Expressions.TIMESTAMP);
    List<String> names = WindowFunction.COLUMN_NAMES;
    windowColumns =
        List.of(
            new NamedExpression(names.get(0), start),
            new NamedExpression(names.get(1), end),
            new NamedExpression(names.get(2), lastMillisecond));
  }

  Expression referTo(Variable variable, ColumnType type) {
    return new ColumnReference(Expressions.internElement(variables, variable), type);
  }

  List<NamedExpression> listSourceColumns() {
    return sourceColumns;
  }

  /** Returns the zone of windows, EXTRACT and TIMESTAMP literals, or null for UTC. */
  @Nullable ZoneSnapshot getTimeZone() {
    return timeZone;
  }

  boolean isGrouped() {
    return grouped;
  }

  /** Returns the columns that the window function adds. */
  List<NamedExpression> setWindow(SqlNode node, WindowSpec newWindow) {
    if (window != null) {
      throw refuseConstruct(node, "a window over another window");
    }
    window = newWindow;
    return windowColumns;
  }

  /** Adds a WHERE or QUALIFY condition at the stage that the pipeline has reached. */
  void addCondition(SqlNode node, Expression condition) {
    if (ranking != null) {
      int limit = RankingLimit.readLimit(node, condition, referToRowNumber());
      rankingLimit = rankingLimit == null ? limit : Math.min(limit, rankingLimit);
    } else if (grouped) {
      addHaving(node, condition);
    } else {
      filters.add(checkRowExpression(node, condition, "WHERE"));
    }
  }

  /** Returns the time at which a join at this stage of the pipeline reads its table. */
  Expression getJoinTime() {
    return (grouped ? windowColumns.getLast() : sourceColumns.get(inputs.source().eventTimeIndex()))
        .expression();
  }

  /** Adds the condition of an inner join with a table. */
  void addJoinCondition(SqlNode node, Expression condition) {
    if (ranking != null) {
      throw refuseConstruct(node, "an inner join after ROW_NUMBER", "use LEFT JOIN");
    }
    addCondition(node, condition);
  }

  void addHaving(SqlNode node, Expression condition) {
    if (usesVariable(condition, Variable.Builtin.ROW_NUMBER::equals)) {
      throw refuseConstruct(node, "ROW_NUMBER in HAVING", "use QUALIFY");
    }
    havingConditions.add(condition);
  }

  /** {@code items} have an empty name unless they are plain columns. */
  void setGroupKeys(SqlNode node, List<NamedExpression> items) {
    if (grouped) {
      throw refuseConstruct(node, "an aggregation over another aggregation");
    }
    if (window == null) {
      throw refuseConstruct(node, "an aggregation without a window", WindowFunction.USAGE);
    }
    checkIncludesWindow(node, items.stream().map(NamedExpression::expression).toList(), "GROUP BY");
    for (NamedExpression item : items) {
      if (!isWindowColumn(item.expression())) {
        Expression key = checkRowExpression(node, item.expression(), "an expression in GROUP BY");
        Expression reference = referTo(new Variable.GroupKey(key), key.type());
        Expressions.internElement(groupKeys, reference);
        groupKeyNames.putIfAbsent(reference, item.name());
      }
    }
    grouped = true;
  }

  /** Returns whether a GROUP BY item is computed from any column of {@code expression}. */
  boolean contributesToGroupKey(Expression expression) {
    return isWindowColumn(expression)
        || variables.stream()
            .filter(Variable.GroupKey.class::isInstance)
            .flatMap(key -> ((Variable.GroupKey) key).expression().streamColumns())
            .anyMatch(column -> expression.streamColumns().anyMatch(column::equals));
  }

  /** Rewrites an expression of a grouped SELECT so that it refers to no source column. */
  Expression substituteGroupKeys(SqlNode node, Expression expression) {
    return expression.replaceSubtrees(
        subtree -> {
          if (variables.contains(new Variable.GroupKey(subtree))) {
            return referTo(new Variable.GroupKey(subtree), subtree.type());
          }
          if (Lookup.fromExpression(subtree) instanceof Lookup lookup) {
            TablePlan table = inputs.tables().get(lookup.tableIndex());
            Column column =
                lookup.columnIndex() < 0
                    ? table.getKeyColumn()
                    : table.columns().get(lookup.columnIndex());
            throw new QueryException(
                SqlErrorCode.INVALID_GROUPING,
                node,
                "the column %s.%s must be in GROUP BY or inside an aggregate"
                    .formatted(table.name(), column.name()));
          }
          if (subtree instanceof ColumnReference column
              && variables.get(column.index()) instanceof Variable.SourceColumn(String name)) {
            throw new QueryException(
                SqlErrorCode.INVALID_GROUPING,
                node,
                "the column %s must be in GROUP BY or inside an aggregate".formatted(name));
          }
          return null;
        });
  }

  /** Checks that the gateway can compute an expression from one record. */
  Expression checkRowExpression(SqlNode node, Expression expression, String clause) {
    if (usesVariable(expression, variable -> !(variable instanceof Variable.SourceColumn))) {
      throw refuseConstruct(node, "a window column in " + clause);
    }
    return expression;
  }

  /** Returns the reference to the row number. */
  Expression setRanking(SqlNode node, List<Expression> partitionItems, List<SortKey> sortKeys) {
    checkIncludesWindow(node, partitionItems, "PARTITION BY");
    List<Expression> keys =
        partitionItems.stream().filter(item -> !isWindowColumn(item)).distinct().toList();
    if (!groupKeys.containsAll(keys)) {
      throw refuseConstruct(node, "PARTITION BY an expression that is not in GROUP BY");
    }
    RankingSpec newRanking = new RankingSpec(keys, sortKeys);
    if (ranking != null && !ranking.equals(newRanking)) {
      throw refuseConstruct(node, "more than one ROW_NUMBER");
    }
    ranking = newRanking;
    return referToRowNumber();
  }

  boolean dependsOnAggregate(Expression expression) {
    return usesVariable(
        expression,
        variable ->
            variable instanceof Variable.Aggregate || variable instanceof Variable.DistinctCount);
  }

  /** Splits the columns of the outermost SELECT into the result's key and row. */
  LogicalQuery buildQuery(SqlNode node, List<NamedExpression> selectedColumns) {
    if (window == null || !grouped) {
      throw refuseConstruct(
          node,
          "a query without GROUP BY window_start, window_end",
          WindowFunction.USAGE + " and group by the window");
    }
    if (ranking != null && rankingLimit == null) {
      throw refuseConstruct(node, "ROW_NUMBER without a limit", RankingLimit.USAGE);
    }
    List<NamedExpression> rowColumns = new ArrayList<>(selectedColumns);
    rowColumns.removeIf(this::isUnrenamedBound);
    List<NamedExpression> keyColumns = new ArrayList<>();
    for (Expression key : ranking == null ? groupKeys : ranking.partitionKeys) {
      Optional<NamedExpression> selected =
          rowColumns.stream().filter(column -> column.expression().equals(key)).findFirst();
      selected.ifPresent(rowColumns::remove);
      keyColumns.add(
          selected.orElse(new NamedExpression(groupKeyNames.getOrDefault(key, ""), key)));
    }
    checkNames(node, keyColumns, rowColumns);
    return new LogicalQuery(
        variables,
        window,
        Expressions.combineConditions(filters),
        groupKeys,
        Expressions.combineConditions(havingConditions),
        ranking == null ? List.of() : ranking.sortKeys,
        rankingLimit,
        keyColumns,
        rowColumns);
  }

  /** Every result carries window_start and window_end, so its rows need not. */
  private boolean isUnrenamedBound(NamedExpression column) {
    return windowColumns.subList(0, 2).stream()
        .anyMatch(
            bound ->
                bound.name().equalsIgnoreCase(column.name())
                    && bound.expression().equals(column.expression()));
  }

  private static void checkNames(
      SqlNode node, List<NamedExpression> keyColumns, List<NamedExpression> rowColumns) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (NamedExpression column :
        Stream.concat(keyColumns.stream(), rowColumns.stream()).toList()) {
      if (column.name().isEmpty()) {
        throw new QueryException(
            SqlErrorCode.INVALID_GROUPING,
            node,
            "an expression in GROUP BY must be selected, to name it");
      }
      if (!names.add(column.name())) {
        throw new QueryException(
            SqlErrorCode.DUPLICATE_COLUMN,
            node,
            "two output columns have the name " + column.name());
      }
    }
    if (rowColumns.stream().anyMatch(column -> column.name().equals("bounds"))) {
      throw new QueryException(
          SqlErrorCode.RESERVED_NAME,
          node,
          "the output name 'bounds' is reserved for error bounds");
    }
  }

  private Expression referToRowNumber() {
    return referTo(Variable.Builtin.ROW_NUMBER, Expressions.BIGINT);
  }

  private void checkIncludesWindow(SqlNode node, List<Expression> items, String clause) {
    if (items.stream().noneMatch(this::isWindowColumn)) {
      throw new QueryException(
          SqlErrorCode.INVALID_GROUPING,
          node,
          clause + " must include window_start and window_end");
    }
  }

  private boolean isWindowColumn(Expression expression) {
    return windowColumns.stream().anyMatch(column -> column.expression().equals(expression));
  }

  private boolean usesVariable(Expression expression, Predicate<Variable> predicate) {
    return expression
        .streamColumns()
        .anyMatch(column -> predicate.test(variables.get(column.index())));
  }
}
