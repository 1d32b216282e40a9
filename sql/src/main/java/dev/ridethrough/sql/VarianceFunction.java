package dev.ridethrough.sql;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.Measure;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;

/**
 * A variance or standard deviation. It is computed from the exact count, sum and sum of squares,
 * and is rounded once, so the subtraction of large terms loses nothing. See journal/variance.md.
 */
record VarianceFunction(boolean isSample, boolean takesRoot) {
  static final Map<String, VarianceFunction> FUNCTIONS_BY_NAME =
      Map.of(
          "VAR_POP", new VarianceFunction(false, false),
          "VAR_SAMP", new VarianceFunction(true, false),
          "VARIANCE", new VarianceFunction(true, false),
          "STDDEV_POP", new VarianceFunction(false, true),
          "STDDEV_SAMP", new VarianceFunction(true, true),
          "STDDEV", new VarianceFunction(true, true));

  /** Too few values make the divisor 0, and so the result NULL. */
  Expression createExpression(CallFactory factory, QueryState state, Expression argument) {
    ColumnType sumType = factory.checkNumbers(List.of(argument));
    if (sumType.equals(Expressions.DOUBLE)) {
      throw QueryException.refuseConstruct(
          factory.node(), factory.getName() + " of DOUBLE", "CAST the argument to DECIMAL(p,s)");
    }
    // These terms are never stored or served, so their scale may exceed that of a column.
    ColumnType squareType =
        new ColumnType(ColumnType.Kind.DECIMAL, Limits.MAX_COMPUTED_PRECISION, 2 * sumType.scale());
    Expression count =
        state.referTo(new Variable.Aggregate(Measure.Kind.COUNT, argument), Expressions.BIGINT);
    Expression sum = state.referTo(new Variable.Aggregate(Measure.Kind.SUM, argument), sumType);
    Expression highSum =
        state.referTo(new Variable.Aggregate(Measure.Kind.SQUARE_SUM_HIGH, argument), squareType);
    Expression lowSum =
        state.referTo(new Variable.Aggregate(Measure.Kind.SQUARE_SUM_LOW, argument), squareType);
    Expression highWeight = createInteger(BigInteger.ONE.shiftLeft(Long.SIZE));
    Expression squareSum =
        createCall(
            Operator.ADD,
            createCall(Operator.MULTIPLY, highSum, highWeight, squareType),
            lowSum,
            squareType);
    Expression dividend =
        createCall(
            Operator.SUBTRACT,
            createCall(Operator.MULTIPLY, count, squareSum, squareType),
            createCall(Operator.MULTIPLY, sum, sum, squareType),
            squareType);
    Expression degreesOfFreedom =
        isSample
            ? factory.createCall(Operator.SUBTRACT, count, createInteger(BigInteger.ONE))
            : count;
    int scale =
        takesRoot ? sumType.scale() : Math.min(squareType.scale(), Limits.MAX_STORED_PRECISION);
    return factory.createTypedCall(
        takesRoot ? Operator.SQRT_OF_QUOTIENT : Operator.DIVIDE,
        List.of(dividend, factory.createCall(Operator.MULTIPLY, count, degreesOfFreedom)),
        factory.createQuotientType(factory.createDecimalType(scale)));
  }

  private static Expression createCall(
      Operator operator, Expression left, Expression right, ColumnType type) {
    return new Expression.Call(operator, List.of(left, right), type);
  }

  private static Expression createInteger(BigInteger value) {
    return new Expression.Literal(value.toString(), Expressions.BIGINT);
  }
}
