package dev.ridethrough.core.expression;

import static dev.ridethrough.core.expression.Uncertain.UNKNOWN;

import dev.ridethrough.core.expression.Uncertain.Range;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Operator;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Operators on non-NULL operands of which at least one is {@link Uncertain}.
 *
 * <p>Bounds come from applying the exact operator to the operands' bounds. That is sound because
 * each such operator, including its rounding, is monotonic in each operand.
 */
final class IntervalOperations {
  private IntervalOperations() {}

  static Object applyUnary(Call call, Uncertain operand) {
    if (!(operand instanceof Range range)
        || !call.type().holdsNumbers()
        || call.operator() == Operator.DOUBLE_BIN) {
      return UNKNOWN;
    }
    if (call.operator() == Operator.ABS) {
      BigDecimal largestMagnitude = range.lower().abs().max(range.upper().abs());
      return new Range(range.getSmallestMagnitude(), largestMagnitude).toValue();
    }
    return new Range(
            (BigDecimal) ExactOperations.applyUnary(call, range.lower()),
            (BigDecimal) ExactOperations.applyUnary(call, range.upper()))
        .toValue();
  }

  static Object applyBinary(Call call, Object leftValue, Object rightValue) {
    if (!isNumber(leftValue) || !isNumber(rightValue)) {
      return UNKNOWN;
    }
    Range left = Range.fromValue(leftValue);
    Range right = Range.fromValue(rightValue);
    return switch (call.operator()) {
      case ADD, SUBTRACT, MULTIPLY, GREATEST, LEAST, ROUND, BIN_VALUE ->
          applyToBounds(call, left, right);
      case POWER -> left.lower().signum() > 0 ? applyToBounds(call, left, right) : UNKNOWN;
      case DIVIDE, SQRT_OF_QUOTIENT ->
          right.containsZero() ? UNKNOWN : applyToBounds(call, left, right);
      case MODULO -> UNKNOWN;
      default -> compareRanges(call.operator(), left, right);
    };
  }

  static boolean isNumber(@Nullable Object value) {
    return value instanceof BigDecimal || value instanceof Range;
  }

  private static Object applyToBounds(Call call, Range left, Range right) {
    return applyToLeftBound(call, left.lower(), right)
        .addToHull(applyToLeftBound(call, left.upper(), right))
        .toValue();
  }

  private static Range applyToLeftBound(Call call, BigDecimal left, Range right) {
    return Range.fromValue(ExactOperations.applyBinary(call, left, right.lower()))
        .addToHull(Range.fromValue(ExactOperations.applyBinary(call, left, right.upper())));
  }

  /** The result is certain if it is the same for every order that the operands can have. */
  private static Object compareRanges(Operator operator, Range left, Range right) {
    int smallestOrder = left.lower().compareTo(right.upper());
    int largestOrder = left.upper().compareTo(right.lower());
    boolean result = ExactOperations.testComparison(operator, smallestOrder);
    for (int order = smallestOrder + 1; order <= largestOrder; order++) {
      if (ExactOperations.testComparison(operator, order) != result) {
        return UNKNOWN;
      }
    }
    return result;
  }
}
