package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.Measure;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.jspecify.annotations.Nullable;

/**
 * Translates one call of an aggregate function to an expression over {@link Variable}s.
 *
 * @param filter the condition of FILTER, or null
 * @param rowBinder binds an expression over the rows that are aggregated
 */
record AggregateFunctions(
    QueryState state, @Nullable Expression filter, Function<SqlNode, Expression> rowBinder) {
  private static final Set<String> NAMES =
      Set.of(
          "SUM",
          "COUNT",
          "MIN",
          "MAX",
          "AVG",
          "FIRST_VALUE",
          "LAST_VALUE",
          "MEDIAN",
          "PERCENTILE",
          "PERCENTILE_DISC",
          "PERCENTILE_CONT",
          "WITHIN GROUP");

  static boolean isAggregate(String name) {
    return NAMES.contains(name) || VarianceFunction.FUNCTIONS_BY_NAME.containsKey(name);
  }

  Expression bindCall(SqlCall call) {
    CallFactory factory = new CallFactory(call);
    String name = factory.getName();
    SqlLiteral quantifier = call.getFunctionQuantifier();
    boolean isDistinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
    if (isDistinct
        && (!name.equals("COUNT") || (call.operandCount() == 1 && isStar(call.operand(0))))) {
      throw refuseConstruct(call, name + "(DISTINCT ...)", "only COUNT(DISTINCT expression) is");
    }
    if (call.getKind() == SqlKind.WITHIN_GROUP) {
      return bindOrderedPercentile(call);
    }
    if (name.startsWith("PERCENTILE_")) {
      throw refuseConstruct(call, name + " without WITHIN GROUP (ORDER BY ...)");
    }
    if (call.operandCount() != (name.equals("PERCENTILE") ? 2 : 1)) {
      throw refuseConstruct(call, "%s with %d arguments".formatted(name, call.operandCount()));
    }
    // COUNT(*) counts the constant TRUE.
    Expression argument =
        guardArgument(
            call,
            name.equals("COUNT") && isStar(call.operand(0))
                ? Expressions.TRUE
                : rowBinder.apply(call.operand(0)));
    if (isDistinct) {
      return state.referTo(new Variable.DistinctCount(argument), Expressions.BIGINT);
    }
    VarianceFunction variance = VarianceFunction.FUNCTIONS_BY_NAME.get(name);
    if ((variance != null || name.equals("AVG"))
        && List.of(ColumnType.Kind.INT, ColumnType.Kind.BIGINT).contains(argument.type().kind())) {
      state.reportDifference(FlinkDifference.INTEGER_MEAN);
    }
    if (variance != null) {
      return variance.createExpression(factory, state, argument);
    }
    return switch (name) {
      case "COUNT" -> referToCount(argument);
      case "SUM" -> referToSum(factory, argument);
      case "AVG" ->
          argument.type().equals(Expressions.DOUBLE)
              ? factory.createCall(
                  Operator.DIVIDE, referToSum(factory, argument), referToCount(argument))
              : factory.createTypedCall(
                  Operator.DIVIDE,
                  List.of(referToSum(factory, argument), referToCount(argument)),
                  factory.createQuotientType(argument.type()));
      case "MEDIAN" ->
          referToPercentile(
              factory, AggregateCall.Kind.PERCENTILE_CONT, argument, new BigDecimal("0.5"));
      case "PERCENTILE" ->
          referToPercentile(
              factory, AggregateCall.Kind.PERCENTILE_CONT, argument, readFraction(call.operand(1)));
      default ->
          state.referTo(
              new Variable.Aggregate(Measure.Kind.valueOf(name), argument), argument.type());
    };
  }

  /** A descending order is the ascending one of the negated values. */
  private Expression bindOrderedPercentile(SqlCall withinGroup) {
    SqlCall call = withinGroup.operand(0);
    SqlNodeList order = withinGroup.operand(1);
    CallFactory factory = new CallFactory(call);
    if (!List.of("PERCENTILE_DISC", "PERCENTILE_CONT").contains(factory.getName())
        || call.operandCount() != 1
        || order.size() != 1) {
      throw refuseConstruct(
          withinGroup,
          "this use of WITHIN GROUP",
          "write PERCENTILE_DISC(fraction) or PERCENTILE_CONT(fraction) WITHIN GROUP (ORDER BY"
              + " expression)");
    }
    boolean descending = order.getFirst().getKind() == SqlKind.DESCENDING;
    UnaryOperator<Expression> orient =
        value ->
            descending
                ? factory.createCall(Operator.SUBTRACT, Expressions.createInteger(0), value)
                : value;
    Expression value =
        rowBinder.apply(descending ? ((SqlCall) order.getFirst()).operand(0) : order.getFirst());
    return orient.apply(
        referToPercentile(
            factory,
            AggregateCall.Kind.valueOf(factory.getName()),
            guardArgument(call, orient.apply(value)),
            readFraction(call.operand(0))));
  }

  private Expression referToPercentile(
      CallFactory factory, AggregateCall.Kind kind, Expression argument, BigDecimal fraction) {
    if (kind == AggregateCall.Kind.PERCENTILE_CONT) {
      factory.checkNumbers(List.of(argument));
    }
    return state.referTo(
        new Variable.Percentile(kind, argument, fraction),
        new AggregateCall(kind, argument).inferType());
  }

  private BigDecimal readFraction(SqlNode node) {
    if (rowBinder.apply(node) instanceof Literal(String text, ColumnType type)
        && text != null
        && type.holdsNumbers()) {
      BigDecimal fraction = new BigDecimal(text).stripTrailingZeros();
      if (fraction.signum() >= 0 && fraction.compareTo(BigDecimal.ONE) <= 0) {
        return fraction;
      }
    }
    throw new QueryException(
        SqlErrorCode.INVALID_ARGUMENT,
        node,
        "the fraction of a percentile must be a constant from 0 to 1");
  }

  /** A row that fails the FILTER gives NULL. */
  private Expression guardArgument(SqlCall call, Expression argument) {
    return state.checkRowExpression(
        call,
        filter == null ? argument : Expressions.createGuard(filter, argument),
        new CallFactory(call).getName());
  }

  private Expression referToCount(Expression argument) {
    boolean countsEveryRow = argument instanceof Literal literal && literal.text() != null;
    return state.referTo(
        new Variable.Aggregate(Measure.Kind.COUNT, countsEveryRow ? null : argument),
        Expressions.BIGINT);
  }

  private Expression referToSum(CallFactory factory, Expression argument) {
    ColumnType type = factory.checkNumbers(List.of(argument));
    return type.equals(Expressions.DOUBLE)
        ? Expressions.createCall(
            Operator.CAST, type, state.referTo(new Variable.ExactSum(argument), Expressions.EXACT))
        : state.referTo(new Variable.Aggregate(Measure.Kind.SUM, argument), type);
  }

  private static boolean isStar(SqlNode node) {
    if (!(node instanceof SqlIdentifier identifier) || !identifier.isStar()) {
      return false;
    }
    if (identifier.names.size() > 1) {
      throw refuseConstruct(
          node, "COUNT(%s)".formatted(identifier), "write COUNT(*), or count one of its columns");
    }
    return true;
  }
}
