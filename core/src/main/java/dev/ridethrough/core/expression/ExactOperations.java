package dev.ridethrough.core.expression;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Operator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Locale;

/**
 * Operators on exact, non-NULL operands. A division by zero or a failed CAST throws
 * ArithmeticException.
 */
final class ExactOperations {
  private ExactOperations() {}

  static Object applyUnary(Call call, Object operand) {
    Object result = computeUnary(call, operand);
    return isDouble(call) ? Values.fromDouble(((BigDecimal) result).doubleValue()) : result;
  }

  private static Object computeUnary(Call call, Object operand) {
    int scale = call.type().scale();
    return switch (call.operator()) {
      case SQRT -> Values.fromDouble(Math.sqrt(((BigDecimal) operand).doubleValue()));
      case EXACT_VALUE -> new BigDecimal(((BigDecimal) operand).doubleValue());
      case DOUBLE_BIN ->
          BigDecimal.valueOf(
              DoubleBins.computeBin(Values.encodeLong(operand, call.operands().getFirst().type())));
      case ABS -> ((BigDecimal) operand).abs();
      case FLOOR -> ((BigDecimal) operand).setScale(scale, RoundingMode.FLOOR);
      case CEIL -> ((BigDecimal) operand).setScale(scale, RoundingMode.CEILING);
      case ROUND -> ((BigDecimal) operand).setScale(scale, RoundingMode.HALF_UP);
      case CAST -> Casts.castValue(operand, call.operands().getFirst().type(), call.type());
      case NOT -> !(Boolean) operand;
      case UPPER -> ((String) operand).toUpperCase(Locale.ROOT);
      case LOWER -> ((String) operand).toLowerCase(Locale.ROOT);
      default -> throw new IllegalArgumentException("operator=" + call.operator() + " not unary");
    };
  }

  static Object applyBinary(Call call, Object left, Object right) {
    if (isDouble(call)) {
      return Values.fromDouble(
          applyToDoubles(
              call.operator(),
              ((BigDecimal) left).doubleValue(),
              ((BigDecimal) right).doubleValue()));
    }
    return switch (call.operator()) {
      case GREATEST -> Values.compareValues(left, right) >= 0 ? left : right;
      case LEAST -> Values.compareValues(left, right) <= 0 ? left : right;
      case BIN_VALUE ->
          DoubleBins.computeValue((BigDecimal) left, ((BigDecimal) right).intValueExact());
      case ADD -> ((BigDecimal) left).add((BigDecimal) right);
      case SUBTRACT -> ((BigDecimal) left).subtract((BigDecimal) right);
      case MULTIPLY -> ((BigDecimal) left).multiply((BigDecimal) right);
      case DIVIDE ->
          ((BigDecimal) left)
              .divide(checkDivisor(right), call.type().scale(), Casts.getRoundingMode(call.type()));
      case SQRT_OF_QUOTIENT ->
          computeQuotientRoot((BigDecimal) left, checkDivisor(right), call.type().scale());
      case MODULO -> ((BigDecimal) left).remainder(checkDivisor(right));
      case LIKE -> LikeMatcher.matchesPattern((String) left, (String) right);
      case SUBSTRING ->
          ((String) left)
              .substring(findCharIndex((String) left, ((BigDecimal) right).intValueExact() - 1));
      case LEFT ->
          ((String) left)
              .substring(0, findCharIndex((String) left, ((BigDecimal) right).intValueExact()));
      case EXTRACT -> extractField(ChronoField.valueOf((String) left), (BigDecimal) right);
      case CONCAT -> left + (String) right;
      default -> testComparison(call.operator(), Values.compareValues(left, right));
    };
  }

  /**
   * The result is not finite if the operation fails. ROUND takes the digit count from {@code
   * right}.
   */
  static double applyToDoubles(Operator operator, double left, double right) {
    return switch (operator) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> left / right;
      case MODULO -> left % right;
      case POWER -> StrictMath.pow(left, right);
      case GREATEST -> Math.max(left, right);
      case LEAST -> Math.min(left, right);
      case ROUND -> roundDouble(left, (int) right);
      default -> throw new IllegalArgumentException("operator=" + operator + " takes no DOUBLE");
    };
  }

  /** Rounds the shortest decimal of {@code value}, which only near a tie needs its digits. */
  private static double roundDouble(double value, int digitCount) {
    if (NumberKernels.supportsScale(digitCount)) {
      double factor = (double) NumberKernels.getPowerOfTen(digitCount);
      double scaled = value * factor;
      if (Math.abs(scaled) < 0x1p40 && Math.abs(scaled - Math.rint(scaled)) < 0.499) {
        return Math.rint(scaled) / factor;
      }
    }
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).setScale(digitCount, RoundingMode.HALF_UP).doubleValue()
        : value;
  }

  private static boolean isDouble(Call call) {
    return call.type().kind() == ColumnType.Kind.DOUBLE;
  }

  /** Applies a comparison operator to the result of a three-way comparison. */
  static boolean testComparison(Operator operator, int order) {
    return switch (operator) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS_THAN -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER_THAN -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
      default -> throw new IllegalArgumentException("operator=" + operator + " is no comparison");
    };
  }

  /**
   * Returns the index after {@code codePointCount} code points, or the length of a shorter text.
   */
  private static int findCharIndex(String text, int codePointCount) {
    return text.offsetByCodePoints(
        0, Math.min(codePointCount, text.codePointCount(0, text.length())));
  }

  private static BigDecimal extractField(ChronoField field, BigDecimal epochMillis) {
    Instant time = Instant.ofEpochMilli(epochMillis.longValueExact());
    return BigDecimal.valueOf(time.atOffset(ZoneOffset.UTC).getLong(field));
  }

  /** Uses {@code round(sqrt(x)) = (floor(sqrt(floor(4x))) + 1) / 2}, which needs only integers. */
  private static BigDecimal computeQuotientRoot(
      BigDecimal dividend, BigDecimal divisor, int scale) {
    BigInteger quotient =
        dividend
            .multiply(BigDecimal.valueOf(4))
            .divide(divisor, 2 * scale, RoundingMode.FLOOR)
            .unscaledValue();
    return new BigDecimal(
        quotient.max(BigInteger.ZERO).sqrt().add(BigInteger.ONE).shiftRight(1), scale);
  }

  private static BigDecimal checkDivisor(Object divisor) {
    if (((BigDecimal) divisor).signum() == 0) {
      throw new ArithmeticException("division by zero");
    }
    return (BigDecimal) divisor;
  }
}
