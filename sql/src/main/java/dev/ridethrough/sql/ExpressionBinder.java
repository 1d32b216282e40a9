package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.SortKey;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** Resolves the names, aggregates and ROW_NUMBER calls in the expressions of one SELECT. */
final class ExpressionBinder {
  /** What an expression may contain. */
  record Scope(boolean allowsAggregates, boolean allowsRanking, boolean seesAliases) {
    static final Scope ROW = new Scope(false, false, false);
    static final Scope GROUP_BY = new Scope(false, false, true);
    static final Scope SELECT = new Scope(true, true, false);
    static final Scope HAVING = new Scope(true, false, true);
    static final Scope QUALIFY = new Scope(true, true, true);
  }

  private static final List<String> AGGREGATE_NAMES = List.of("SUM", "COUNT", "MIN", "MAX", "AVG");

  private final QueryState state;
  private final Relation input;
  private final Map<String, SqlNode> aliases;
  private final boolean groupsRows;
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
    return groupsRows && scope.allowsAggregates
        ? state.substituteGroupKeys(node, expression)
        : expression;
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
          throw new CallFactory(call).createSizeError();
        }
        Expression expression = bindCall(call, scope);
        depth--;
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
                        || state.contributesToGroupKey(column.expression()));
    return aliased != null && usableColumn.isEmpty()
        ? bindNode(aliased, new Scope(scope.allowsAggregates, scope.allowsRanking, false))
        : input.getColumn(identifier).expression();
  }

  private Expression bindCall(SqlCall call, Scope scope) {
    if (call.getKind() == SqlKind.OVER) {
      return bindRowNumber(call, scope);
    }
    if (call.getKind() == SqlKind.FILTER) {
      return bindAggregate(call.operand(0), bindCondition(call.operand(1), Scope.ROW), scope);
    }
    return isAggregate(new CallFactory(call).getName())
        ? bindAggregate(call, null, scope)
        : new ScalarFunctions(call, state.getTimeZone(), operand -> bindNode(operand, scope))
            .bindCall();
  }

  private Expression bindAggregate(SqlCall call, @Nullable Expression filter, Scope scope) {
    CallFactory factory = new CallFactory(call);
    String name = factory.getName();
    if (!isAggregate(name)) {
      throw refuseConstruct(call, name);
    }
    if (!scope.allowsAggregates || !groupsRows) {
      throw new QueryException(
          SqlErrorCode.INVALID_GROUPING,
          call,
          name
              + " is allowed only in the SELECT list, HAVING or QUALIFY of a query with GROUP BY"
              + " window_start, window_end, and not inside another aggregate");
    }
    Expression argument = bindArgument(call, filter);
    SqlLiteral quantifier = call.getFunctionQuantifier();
    if (quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT) {
      if (!name.equals("COUNT") || call.operand(0) instanceof SqlIdentifier star && star.isStar()) {
        throw refuseConstruct(call, name + "(DISTINCT ...)", "only COUNT(DISTINCT expression) is");
      }
      return state.referTo(new Variable.DistinctCount(argument), Expressions.BIGINT);
    }
    VarianceFunction variance = VarianceFunction.FUNCTIONS_BY_NAME.get(name);
    if (variance != null) {
      return variance.createExpression(factory, state, argument);
    }
    return switch (name) {
      case "COUNT" -> referToCount(argument);
      case "SUM" -> referToSum(factory, argument);
      case "AVG" ->
          factory.createTypedCall(
              Operator.DIVIDE,
              List.of(referToSum(factory, argument), referToCount(argument)),
              factory.createQuotientType(argument.type()));
      default -> {
        if (argument.type().equals(Expressions.VARCHAR)) {
          throw refuseConstruct(call, name + " of VARCHAR");
        }
        yield state.referTo(
            new Variable.Aggregate(Measure.Kind.valueOf(name), argument), argument.type());
      }
    };
  }

  private static boolean isAggregate(String name) {
    return AGGREGATE_NAMES.contains(name) || VarianceFunction.FUNCTIONS_BY_NAME.containsKey(name);
  }

  /** COUNT(*) counts the constant TRUE. A row that fails the FILTER gives NULL. */
  private Expression bindArgument(SqlCall call, @Nullable Expression filter) {
    String name = new CallFactory(call).getName();
    if (call.operandCount() != 1) {
      throw refuseConstruct(call, "%s with %d arguments".formatted(name, call.operandCount()));
    }
    Expression argument =
        name.equals("COUNT") && call.operand(0) instanceof SqlIdentifier star && star.isStar()
            ? Expressions.TRUE
            : bindNode(call.operand(0), Scope.ROW);
    return state.checkRowExpression(
        call, filter == null ? argument : Expressions.createGuard(filter, argument), name);
  }

  private Expression referToCount(Expression argument) {
    boolean countsEveryRow =
        argument instanceof Expression.Literal literal && literal.text() != null;
    return state.referTo(
        new Variable.Aggregate(Measure.Kind.COUNT, countsEveryRow ? null : argument),
        Expressions.BIGINT);
  }

  private Expression referToSum(CallFactory factory, Expression argument) {
    ColumnType type = factory.checkNumbers(List.of(argument));
    return state.referTo(new Variable.Aggregate(Measure.Kind.SUM, argument), type);
  }

  private Expression bindRowNumber(SqlCall over, Scope scope) {
    SqlCall function = over.operand(0);
    String name = new CallFactory(function).getName();
    if (!name.equals("ROW_NUMBER") || function.operandCount() > 0) {
      throw refuseConstruct(over, name + " with OVER", "the only OVER function is ROW_NUMBER()");
    }
    if (!scope.allowsRanking) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          over,
          "ROW_NUMBER is allowed only in the SELECT list or QUALIFY");
    }
    if (!state.isGrouped()) {
      throw refuseConstruct(over, "ROW_NUMBER over ungrouped rows", "rank the rows of a GROUP BY");
    }
    if (!(over.operand(1) instanceof SqlWindow window)
        || window.getRefName() != null
        || window.getLowerBound() != null) {
      throw refuseConstruct(over, "OVER with a named window or a frame");
    }
    if (window.getOrderList().isEmpty()) {
      throw new QueryException(SqlErrorCode.INVALID_WINDOW, over, "ROW_NUMBER needs ORDER BY");
    }
    return state.setRanking(
        over,
        window.getPartitionList().stream().map(item -> bindExpression(item, Scope.HAVING)).toList(),
        window.getOrderList().stream().map(this::bindSortKey).toList());
  }

  /** By default a NULL aggregate ranks last, and a NULL key is the smallest key. */
  private SortKey bindSortKey(SqlNode item) {
    SqlKind nullOrder = item.getKind();
    boolean explicit = nullOrder == SqlKind.NULLS_FIRST || nullOrder == SqlKind.NULLS_LAST;
    SqlNode directed = explicit ? ((SqlCall) item).operand(0) : item;
    boolean descending = directed.getKind() == SqlKind.DESCENDING;
    Expression expression =
        bindExpression(descending ? ((SqlCall) directed).operand(0) : directed, Scope.HAVING);
    if (expression instanceof Expression.Literal) {
      throw refuseConstruct(item, "ORDER BY a constant or a column number");
    }
    return new SortKey(
        expression,
        descending,
        explicit
            ? nullOrder == SqlKind.NULLS_FIRST
            : !descending && !state.dependsOnAggregate(expression));
  }
}
