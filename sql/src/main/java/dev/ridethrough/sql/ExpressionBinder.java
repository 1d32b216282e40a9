package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.PlanNode.TopN.RankFunction;
import dev.ridethrough.core.plan.SortKey;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** Resolves the names, aggregates and rankings in the expressions of one SELECT. */
final class ExpressionBinder {
  /** What an expression may contain. */
  record Scope(boolean allowsAggregates, boolean allowsRanking, boolean seesAliases) {
    static final Scope ROW = new Scope(false, false, false);
    static final Scope GROUP_BY = new Scope(false, false, true);
    static final Scope SELECT = new Scope(true, true, false);
    static final Scope HAVING = new Scope(true, false, true);
    static final Scope QUALIFY = new Scope(true, true, true);
  }

  private final QueryState state;
  private final Relation input;
  private final Map<String, SqlNode> aliases;
  private final boolean groupsRows;

  /** The columns and aliases that GROUP BY names, in lower case. A literal has an empty name. */
  private final Set<NamedExpression> groupedNames = new HashSet<>();

  private int depth;

  /**
   * Creates a binder.
   *
   * @param aliases the named items of the SELECT list, by lower-case name
   * @param groupsRows whether this SELECT has the GROUP BY
   */
  ExpressionBinder(
      QueryState state, Relation input, Map<String, SqlNode> aliases, boolean groupsRows) {
    this.state = state;
    this.input = input;
    this.aliases = aliases;
    this.groupsRows = groupsRows;
  }

  Expression bindExpression(SqlNode node, Scope scope) {
    Expression expression = bindNode(node, scope);
    if (state.readsStages()) {
      state.checkSize(node, expression);
    }
    return groupsRows && scope.allowsAggregates
        ? state.substituteGroupKeys(node, expression)
        : expression;
  }

  /** Binds an item of GROUP BY. */
  Expression bindGroupItem(SqlNode item) {
    Expression expression = bindExpression(item, Scope.GROUP_BY);
    return item instanceof SqlIdentifier ? expression : resolveName("", expression, Scope.GROUP_BY);
  }

  /** Binds an item of the SELECT list that has the output name {@code name}. */
  Expression bindSelectItem(String name, SqlNode item) {
    return resolveName(name, bindKeyItem(item, Scope.SELECT), Scope.SELECT);
  }

  /** Binds an item that must be a group key, and not its value, if it names a constant key. */
  private Expression bindKeyItem(SqlNode item, Scope scope) {
    String name = item instanceof SqlIdentifier column ? column.names.getLast() : "";
    return resolveName(name, bindExpression(item, scope), scope);
  }

  /** Binds one of the input columns that {@code star} selects. */
  Expression bindStarColumn(SqlNode star, NamedExpression column) {
    return groupsRows
        ? state.substituteGroupKeys(
            star, resolveName(column.name(), column.expression(), Scope.SELECT))
        : column.expression();
  }

  Expression bindCondition(SqlNode node, Scope scope) {
    Expression condition = bindExpression(node, scope);
    if (!condition.type().equals(Expressions.BOOLEAN)) {
      throw new QueryException(
          SqlErrorCode.TYPE_MISMATCH, node, "a condition must be BOOLEAN, not " + condition.type());
    }
    return condition;
  }

  private Expression bindNode(SqlNode node, Scope scope) {
    return switch (node) {
      case SqlLiteral literal -> Literals.bindLiteral(literal, state.getTimeZone());
      case SqlIdentifier identifier -> bindIdentifier(identifier, scope);
      case SqlCall call when !call.isA(SqlKind.QUERY) && call.getKind() != SqlKind.SCALAR_QUERY -> {
        if (++depth > Limits.MAX_NESTING_DEPTH) {
          throw CallFactory.createSizeError(call);
        }
        Expression expression = bindCall(call, scope);
        depth--;
        FlinkDifferenceCheck.checkCall(call, expression, state);
        yield expression;
      }
      case SqlCall call -> throw refuseConstruct(call, "a subquery in an expression");
      default -> throw refuseConstruct(node, node.getKind().name());
    };
  }

  /** An input column hides an alias of its name, unless the grouping has made it unusable. */
  private Expression bindIdentifier(SqlIdentifier identifier, Scope scope) {
    SqlNode aliased =
        scope.seesAliases && identifier.isSimple()
            ? aliases.get(identifier.getSimple().toLowerCase(Locale.ROOT))
            : null;
    Optional<NamedExpression> usableColumn =
        input
            .findColumn(identifier)
            .filter(
                column ->
                    !(groupsRows && scope.allowsAggregates)
                        || state.getWindowColumns().isWindowColumn(column.expression())
                        || groupedNames.contains(
                            normalizeName(column.name(), column.expression())));
    Expression expression =
        aliased != null && usableColumn.isEmpty()
            ? bindNode(aliased, new Scope(scope.allowsAggregates, scope.allowsRanking, false))
            : input.getColumn(identifier).expression();
    // Without grouping sets a constant key has its value in every row, and stays a constant.
    return state.isGrouped() && !state.hasGroupingSets()
        ? expression
        : resolveName(identifier.names.getLast(), expression, scope);
  }

  /**
   * Records a name in GROUP BY, and later replaces it by its key if that is a constant. Flattening
   * makes different names equal expressions, so an expression cannot identify them.
   */
  private Expression resolveName(String name, Expression expression, Scope scope) {
    if (groupsRows && !state.isGrouped()) {
      groupedNames.add(normalizeName(name, expression));
    } else if (scope.allowsAggregates
        && Expressions.isConstant(expression)
        && groupedNames.contains(normalizeName(name, expression))) {
      return Objects.requireNonNullElse(state.findGroupKey(expression), expression);
    }
    return expression;
  }

  private static NamedExpression normalizeName(String name, Expression expression) {
    return new NamedExpression(name.toLowerCase(Locale.ROOT), expression);
  }

  private Expression bindCall(SqlCall call, Scope scope) {
    if (call.getKind() == SqlKind.OVER) {
      return bindRanking(call, scope);
    }
    if (call.getKind() == SqlKind.FILTER) {
      return bindAggregate(call.operand(0), bindCondition(call.operand(1), Scope.ROW), scope);
    }
    String name = new CallFactory(call).getName();
    if (name.equals("GROUPING") || name.equals("GROUPING_ID")) {
      checkGrouped(call, name, scope);
      return state.createGrouping(
          call, call.getOperandList().stream().map(this::bindGroupingKey).toList());
    }
    return AggregateFunctions.isAggregate(name)
        ? bindAggregate(call, null, scope)
        : state.simplifyWindowColumn(
            new ScalarFunctions(call, state.getTimeZone(), operand -> bindNode(operand, scope))
                .bindCall());
  }

  private Expression bindGroupingKey(SqlNode node) {
    Expression expression = bindNode(node, Scope.GROUP_BY);
    Expression key = state.findGroupKey(expression);
    return key == null ? state.substituteGroupKeys(node, expression) : key;
  }

  private Expression bindAggregate(SqlCall call, @Nullable Expression filter, Scope scope) {
    String name = new CallFactory(call).getName();
    if (!AggregateFunctions.isAggregate(name)) {
      throw refuseConstruct(call, name);
    }
    checkGrouped(call, name, scope);
    return new AggregateFunctions(state, filter, operand -> bindNode(operand, Scope.ROW))
        .bindCall(call);
  }

  private void checkGrouped(SqlCall call, String name, Scope scope) {
    if (!scope.allowsAggregates || !groupsRows) {
      throw new QueryException(
          SqlErrorCode.INVALID_GROUPING,
          call,
          name
              + " is allowed only in the SELECT list, HAVING or QUALIFY of a query with GROUP BY"
              + " window_start, window_end, and not inside another aggregate");
    }
  }

  private Expression bindRanking(SqlCall over, Scope scope) {
    SqlCall function = over.operand(0);
    String name = new CallFactory(function).getName();
    if (Stream.of(RankFunction.values()).noneMatch(each -> each.name().equals(name))
        || function.operandCount() > 0) {
      throw refuseConstruct(
          over,
          name + " with OVER",
          "the OVER functions are ROW_NUMBER(), RANK() and DENSE_RANK()");
    }
    if (!scope.allowsRanking) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          over,
          name + " is allowed only in the SELECT list or QUALIFY");
    }
    if (!state.hasAggregatedRows()) {
      throw refuseConstruct(over, name + " over ungrouped rows", "rank the rows of a GROUP BY");
    }
    if (!(over.operand(1) instanceof SqlWindow window)
        || window.getRefName() != null
        || window.getLowerBound() != null) {
      throw refuseConstruct(over, "OVER with a named window or a frame");
    }
    if (window.getOrderList().isEmpty()) {
      throw new QueryException(SqlErrorCode.INVALID_WINDOW, over, name + " needs ORDER BY");
    }
    return state.setRanking(
        over,
        RankFunction.valueOf(name),
        window.getPartitionList().stream().map(item -> bindKeyItem(item, Scope.HAVING)).toList(),
        window.getOrderList().stream().map(this::bindSortKey).toList());
  }

  /** By default a NULL aggregate ranks last, and a NULL key is the smallest key. */
  private SortKey bindSortKey(SqlNode item) {
    SqlKind nullOrder = item.getKind();
    boolean explicit = nullOrder == SqlKind.NULLS_FIRST || nullOrder == SqlKind.NULLS_LAST;
    SqlNode directed = explicit ? ((SqlCall) item).operand(0) : item;
    boolean descending = directed.getKind() == SqlKind.DESCENDING;
    SqlNode value = descending ? ((SqlCall) directed).operand(0) : directed;
    Expression expression = bindKeyItem(value, Scope.HAVING);
    if (value instanceof SqlLiteral) {
      throw refuseConstruct(item, "ORDER BY a constant or a column number");
    }
    if (!explicit && !descending && state.dependsOnAggregate(expression)) {
      state.reportDifference(FlinkDifference.NULL_RANK);
    }
    return new SortKey(
        expression,
        descending,
        explicit
            ? nullOrder == SqlKind.NULLS_FIRST
            : !descending && !state.dependsOnAggregate(expression));
  }
}
