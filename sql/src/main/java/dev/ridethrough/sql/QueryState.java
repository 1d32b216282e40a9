package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.PlanNode.TopN.RankFunction;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The pipeline of one {@link LogicalQuery} while its clauses are bound from the innermost FROM
 * outward. Each stage may be added once, in the order window, grouping, ranking.
 */
final class QueryState {
  private record RankingSpec(
      RankFunction function, List<Expression> partitionKeys, List<SortKey> sortKeys) {}

  private static final String GROUPING_ID_NAME = "grouping_id";

  private final List<Expression> inputColumns = new ArrayList<>();
  private final List<Variable> variables = new ArrayList<>();
  private final List<NamedExpression> sourceColumns = new ArrayList<>();
  private final WindowColumns windowColumns;
  private final List<Expression> filters = new ArrayList<>();
  private final List<Expression> groupKeys = new ArrayList<>();
  private final Map<Expression, String> groupKeyNames = new HashMap<>();
  private final List<Expression> havingConditions = new ArrayList<>();
  private final JobInputs inputs;
  private final @Nullable ZoneSnapshot timeZone;
  private final Consumer<FlinkDifference> differenceHandler;
  private List<List<Integer>> groupingSets = List.of();
  private @Nullable QueryInput input;

  /** The time of a row before the grouping. */
  private Expression rowTime;

  private @Nullable WindowSpec window;
  private boolean grouped;
  private @Nullable RankingSpec ranking;
  private @Nullable Integer rankingLimit;

  QueryState(
      JobInputs inputs,
      @Nullable ZoneSnapshot timeZone,
      Consumer<FlinkDifference> differenceHandler) {
    this.differenceHandler = differenceHandler;
    this.inputs = inputs;
    this.timeZone = timeZone;
    for (Column column : inputs.source().columns()) {
      Expression reference = referTo(new Variable.SourceColumn(column.name()), column.type());
      sourceColumns.add(new NamedExpression(column.name(), reference));
    }
    windowColumns = new WindowColumns(variables);
    rowTime = sourceColumns.get(inputs.source().eventTimeIndex()).expression();
  }

  /** Returns an empty state for a stage that reads this one. */
  QueryState createSuccessor() {
    return new QueryState(inputs, timeZone, differenceHandler);
  }

  void reportDifference(FlinkDifference difference) {
    differenceHandler.accept(difference);
  }

  void setInput(QueryInput newInput, WindowSpec inputWindow) {
    input = newInput;
    replaceWindow(inputWindow, windowColumns.getTime());
  }

  void replaceWindow(WindowSpec newWindow, Expression newRowTime) {
    window = newWindow;
    rowTime = newRowTime;
  }

  WindowColumns getWindowColumns() {
    return windowColumns;
  }

  /** Recognizes the expressions that are a window column. */
  Expression simplifyWindowColumn(Expression expression) {
    return windowColumns.simplifyCoalesce(windowColumns.removeTruncation(expression, window));
  }

  WindowSpec getWindow() {
    return Objects.requireNonNull(window);
  }

  Expression referTo(Variable variable, ColumnType type) {
    Expression reference =
        new ColumnReference(Expressions.internElement(variables, variable), type);
    if (variable instanceof Variable.InputColumn || variable instanceof Variable.Presence) {
      Expressions.internElement(inputColumns, reference);
    }
    return reference;
  }

  List<NamedExpression> listSourceColumns() {
    return sourceColumns;
  }

  /** Returns the zone of windows, EXTRACT and TIMESTAMP literals, or null for UTC. */
  @Nullable ZoneSnapshot getTimeZone() {
    return timeZone;
  }

  boolean hasGroupingSets() {
    return !groupingSets.isEmpty();
  }

  boolean isGrouped() {
    return grouped;
  }

  /**
   * Returns whether {@code condition} filters the rows that a ranking has kept, and not its rank.
   */
  boolean followsRanking(Expression condition) {
    return rankingLimit != null && !usesVariable(condition, Variable.Builtin.ROW_NUMBER::equals);
  }

  boolean isRanked() {
    return ranking != null;
  }

  /** Returns whether the rows are the output of an aggregation, and not records. */
  boolean hasAggregatedRows() {
    return grouped || input != null;
  }

  /** Returns the columns that the window function adds. */
  List<NamedExpression> setWindow(SqlNode node, WindowSpec newWindow) {
    if (window != null) {
      throw refuseConstruct(
          node, "a window over another window", "aggregate the inner windows first");
    }
    window = newWindow;
    return windowColumns.listColumns();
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
    return grouped ? windowColumns.getTime() : rowTime;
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

  /** The items have an empty name unless they are plain columns. */
  void setGroupKeys(SqlNode node, GroupByClause clause) {
    if (window == null) {
      throw refuseConstruct(node, "an aggregation without a window", WindowFunction.USAGE);
    }
    checkIncludesWindow(
        node, clause.fixedItems().stream().map(NamedExpression::expression).toList(), "GROUP BY");
    List<Expression> keyExpressions = new ArrayList<>();
    for (NamedExpression item : clause.items()) {
      if (!windowColumns.isWindowColumn(item.expression())) {
        Expression key = checkRowExpression(node, item.expression(), "an expression in GROUP BY");
        Expression reference = referTo(new Variable.GroupKey(key), key.type());
        Expressions.internElement(keyExpressions, key);
        Expressions.internElement(groupKeys, reference);
        groupKeyNames.putIfAbsent(reference, item.name());
      } else if (!clause.fixedItems().contains(item)) {
        throw refuseConstruct(node, "a window column inside ROLLUP, CUBE or GROUPING SETS");
      }
    }
    groupingSets =
        clause.sets().stream()
            .map(
                set ->
                    IntStream.range(0, groupKeys.size())
                        .filter(index -> set.contains(keyExpressions.get(index)))
                        .boxed()
                        .toList())
            .toList();
    if (!groupingSets.isEmpty() && groupKeys.size() > Limits.MAX_GROUPING_KEY_COUNT) {
      throw new QueryException(
          SqlErrorCode.LIMIT_EXCEEDED,
          node,
          "grouping sets have at most %d keys".formatted(Limits.MAX_GROUPING_KEY_COUNT));
    }
    grouped = true;
  }

  /** Returns GROUPING() of {@code keys}, which has a bit for each that is not in the row's set. */
  Expression createGrouping(SqlCall call, List<Expression> keys) {
    if (keys.isEmpty()
        || keys.size() > Limits.MAX_GROUPING_KEY_COUNT
        || !groupKeys.containsAll(keys)) {
      throw new QueryException(
          SqlErrorCode.INVALID_GROUPING,
          call,
          "the arguments of GROUPING must be keys of GROUP BY");
    }
    if (groupingSets.isEmpty() || keys.equals(groupKeys)) {
      return groupingSets.isEmpty() ? Expressions.createInteger(0) : referToGroupingId();
    }
    return GroupByClause.selectGroupingBits(call, referToGroupingId(), groupKeys, keys);
  }

  /** Returns the reference to the GROUP BY item {@code expression}, or null if it is none. */
  @Nullable Expression findGroupKey(Expression expression) {
    Variable key = new Variable.GroupKey(expression);
    return variables.contains(key) ? referTo(key, expression.type()) : null;
  }

  /**
   * Rewrites an expression of a grouped SELECT so that it refers to no source column. A constant
   * stays, because only its name can tell whether it is a constant key.
   */
  Expression substituteGroupKeys(SqlNode node, Expression expression) {
    return expression.replaceSubtrees(
        subtree -> {
          if (!Expressions.isConstant(subtree) && findGroupKey(subtree) instanceof Expression key) {
            return key;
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
              && findInputName(column) instanceof String name) {
            throw new QueryException(
                SqlErrorCode.INVALID_GROUPING,
                node,
                "the column %s must be in GROUP BY or inside an aggregate".formatted(name));
          }
          return null;
        });
  }

  private @Nullable String findInputName(Expression expression) {
    return switch (expression instanceof ColumnReference column
        ? variables.get(column.index())
        : null) {
      case Variable.SourceColumn(String name) -> name;
      case Variable.InputColumn(_, String name, _, _) -> name;
      case Variable.Presence _ -> "window_end of an outer join";
      case null, default -> null;
    };
  }

  /** Checks that an expression over records can be computed from one record. */
  Expression checkRowExpression(SqlNode node, Expression expression, String clause) {
    if (input == null
        && usesVariable(expression, variable -> !(variable instanceof Variable.SourceColumn))) {
      throw refuseConstruct(node, "a window column in " + clause);
    }
    return expression;
  }

  /** Returns the reference to the row number. */
  Expression setRanking(
      SqlNode node,
      RankFunction function,
      List<Expression> partitionItems,
      List<SortKey> sortKeys) {
    checkIncludesWindow(node, partitionItems, "PARTITION BY");
    List<Expression> keys =
        partitionItems.stream()
            .filter(item -> !windowColumns.isWindowColumn(item))
            .distinct()
            .toList();
    if (keys.stream().anyMatch(this::dependsOnAggregate)) {
      throw refuseConstruct(node, "PARTITION BY an expression that is not in GROUP BY");
    }
    RankingSpec newRanking = new RankingSpec(function, keys, sortKeys);
    if (ranking != null && !ranking.equals(newRanking)) {
      throw refuseConstruct(node, "more than one ranking in a SELECT");
    }
    ranking = newRanking;
    return referToRowNumber();
  }

  boolean dependsOnAggregate(Expression expression) {
    return usesVariable(
        expression,
        variable ->
            switch (variable) {
              case Variable.Aggregate _,
                  Variable.DistinctCount _,
                  Variable.ExactSum _,
                  Variable.Percentile _ ->
                  true;
              case Variable.InputColumn column -> column.isAggregated();
              default -> false;
            });
  }

  /** Returns whether {@code expression} depends on an aggregate or a rank, and so is no key. */
  boolean isComputedAtClose(Expression expression) {
    return dependsOnAggregate(expression)
        || usesVariable(expression, Variable.Builtin.ROW_NUMBER::equals);
  }

  /** Returns the expanded size of an expression that a later stage reads, or that reads one. */
  int checkSize(SqlNode node, Expression expression) {
    long nodeCount = Variable.countExpandedNodes(expression, variables);
    if (nodeCount > Limits.MAX_EXPRESSION_NODE_COUNT) {
      throw CallFactory.createSizeError(node);
    }
    return (int) nodeCount;
  }

  boolean readsStages() {
    return !inputColumns.isEmpty();
  }

  /** Ends the stage as the input of another one. */
  LogicalQuery buildSubquery(SqlNode node, List<Expression> outputs) {
    return buildStage(
        node, List.of(), outputs.stream().map(output -> new NamedExpression("", output)).toList());
  }

  /** Splits the columns of the outermost SELECT into the result's key and row. */
  LogicalQuery buildQuery(SqlNode node, List<NamedExpression> selectedColumns) {
    checkComplete(node);
    List<NamedExpression> rowColumns = new ArrayList<>(selectedColumns);
    rowColumns.removeIf(windowColumns::isUnrenamedBound);
    List<NamedExpression> keyColumns = new ArrayList<>();
    for (Expression key : listResultKeys(rowColumns)) {
      boolean isGroupingId = !groupingSets.isEmpty() && key.equals(referToGroupingId());
      Optional<NamedExpression> selected =
          rowColumns.stream()
              .filter(
                  column ->
                      column.expression().equals(key)
                          && (!isGroupingId || column.name().equals(GROUPING_ID_NAME)))
              .findFirst();
      selected.ifPresent(rowColumns::remove);
      String name =
          isGroupingId
              ? GROUPING_ID_NAME
              : groupKeyNames.getOrDefault(key, Objects.requireNonNullElse(findInputName(key), ""));
      keyColumns.add(selected.orElse(new NamedExpression(name, key)));
    }
    NamedExpression.checkNames(node, keyColumns, rowColumns);
    return buildStage(node, keyColumns, rowColumns);
  }

  /** Without GROUP BY, as after a join or union, they are the columns that read no aggregate. */
  private List<Expression> listResultKeys(List<NamedExpression> columns) {
    if (ranking != null) {
      return ranking.partitionKeys;
    }
    return grouped
        ? listIdentifyingColumns()
        : columns.stream()
            .map(NamedExpression::expression)
            .filter(
                value ->
                    !isComputedAtClose(value)
                        && !usesVariable(value, Variable.Builtin.class::isInstance))
            .toList();
  }

  /** Returns columns in which any two different rows of one window differ. */
  private List<Expression> listIdentifyingColumns() {
    if (grouped) {
      return groupingSets.isEmpty()
          ? groupKeys
          : Stream.concat(groupKeys.stream(), Stream.of(referToGroupingId())).toList();
    }
    return inputColumns.stream().sorted(Comparator.comparing(this::dependsOnAggregate)).toList();
  }

  private void checkComplete(SqlNode node) {
    if (window == null
        || !hasAggregatedRows()
        || !(grouped || windowColumns.isWindowColumn(rowTime))) {
      throw refuseConstruct(
          node,
          "a query without GROUP BY window_start, window_end",
          WindowFunction.USAGE + " and group by the window");
    }
    if (ranking != null && rankingLimit == null) {
      throw refuseConstruct(node, ranking.function + " without a limit", RankingLimit.USAGE);
    }
  }

  private LogicalQuery buildStage(
      SqlNode node, List<NamedExpression> keyColumns, List<NamedExpression> rowColumns) {
    checkComplete(node);
    return new LogicalQuery(
        variables,
        input,
        getWindow(),
        Expressions.combineConditions(filters),
        grouped ? new LogicalQuery.Grouping(groupKeys, groupingSets, rowTime) : null,
        Expressions.combineConditions(havingConditions),
        ranking == null ? null : completeRanking(ranking),
        keyColumns,
        rowColumns);
  }

  /**
   * Appends the columns that the ORDER BY of ROW_NUMBER lacks, so that ties go to the smaller key.
   */
  private LogicalQuery.Ranking completeRanking(RankingSpec spec) {
    List<SortKey> sortKeys = new ArrayList<>(spec.sortKeys);
    for (Expression column : listIdentifyingColumns()) {
      if (spec.function == RankFunction.ROW_NUMBER
          && !spec.partitionKeys.contains(column)
          && sortKeys.stream().noneMatch(key -> key.expression().equals(column))) {
        sortKeys.add(new SortKey(column, false, true));
      }
    }
    return new LogicalQuery.Ranking(
        spec.function, spec.partitionKeys, sortKeys, Objects.requireNonNull(rankingLimit));
  }

  private Expression referToGroupingId() {
    return referTo(Variable.Builtin.GROUPING_ID, Expressions.BIGINT);
  }

  private Expression referToRowNumber() {
    return referTo(Variable.Builtin.ROW_NUMBER, Expressions.BIGINT);
  }

  private void checkIncludesWindow(SqlNode node, List<Expression> items, String clause) {
    // The windows of one CUMULATE period have the same start.
    int firstIndex = window != null && window.isCumulative() ? 1 : 0;
    if (items.stream().noneMatch(item -> windowColumns.findIndex(item) >= firstIndex)) {
      throw new QueryException(
          SqlErrorCode.INVALID_GROUPING,
          node,
          clause
              + " must include window_start and window_end"
              + (items.stream().anyMatch(item -> windowColumns.findPresence(item) != null)
                  ? "; after an outer join, write COALESCE of all sides' columns"
                  : ""));
    }
  }

  private boolean usesVariable(Expression expression, Predicate<Variable> predicate) {
    return expression
        .streamColumns()
        .anyMatch(column -> predicate.test(variables.get(column.index())));
  }
}
