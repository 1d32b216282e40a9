package dev.ridethrough.core.expression;

import static dev.ridethrough.core.plan.ColumnType.decodeDouble;
import static dev.ridethrough.core.plan.ColumnType.encodeDouble;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression.Operator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** The loops of {@link ColumnEvaluator}. A row that overflows or fails becomes unresolved. */
final class NumberKernels {
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();

  /** Up to this magnitude, a double holds every integer. */
  private static final long MAX_EXACT_DOUBLE = 1L << 53;

  private NumberKernels() {}

  static boolean supportsScale(int scale) {
    return scale < POWERS_OF_TEN.length;
  }

  static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** {@code function} must accept any long. */
  static LongColumn mapValues(LongColumn input, LongUnaryOperator function, int rowCount) {
    long[] values = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] = function.applyAsLong(input.values()[row]);
    }
    return new LongColumn(values, input.nullRows(), input.unresolvedRows());
  }

  /** Multiplies by 10 to the power of {@code digitCount}, and rounds or truncates. */
  static LongColumn changeScale(
      LongColumn input, int digitCount, boolean roundsHalfUp, int rowCount) {
    if (digitCount == 0) {
      return input;
    }
    LongColumn factor = new LongColumn(new long[rowCount]);
    if (supportsScale(Math.abs(digitCount))) {
      Arrays.fill(factor.values(), POWERS_OF_TEN[Math.abs(digitCount)]);
    } else {
      factor.unresolvedRows().set(0, rowCount);
    }
    return digitCount > 0
        ? combineLongs(Operator.MULTIPLY, input, factor, rowCount)
        : divideLongs(input, factor, roundsHalfUp, rowCount);
  }

  static LongColumn roundToward(LongColumn input, int digitCount, boolean roundsUp, int rowCount) {
    long divisor = POWERS_OF_TEN[digitCount];
    return mapValues(
        input,
        value -> roundsUp ? Math.ceilDiv(value, divisor) : Math.floorDiv(value, divisor),
        rowCount);
  }

  static LongColumn computeMagnitudes(LongColumn input, int rowCount) {
    return limitValues(mapValues(input, Math::abs, rowCount), 0, Long.MAX_VALUE, rowCount);
  }

  static LongColumn checkRange(LongColumn input, ColumnType type, int rowCount) {
    if (type.kind() == ColumnType.Kind.INT) {
      return limitValues(input, Integer.MIN_VALUE, Integer.MAX_VALUE, rowCount);
    }
    if (type.kind() != ColumnType.Kind.DECIMAL || !supportsScale(type.precision())) {
      return input;
    }
    long maximum = POWERS_OF_TEN[type.precision()] - 1;
    return limitValues(input, -maximum, maximum, rowCount);
  }

  static LongColumn combineLongs(
      Operator operator, LongColumn left, LongColumn right, int rowCount) {
    LongColumn result = createResult(left, right, rowCount);
    long[] lefts = left.values();
    long[] rights = right.values();
    long[] values = result.values();
    for (int row = 0; row < rowCount; row++) {
      long first = lefts[row];
      long second = rights[row];
      long value;
      boolean fails = false;
      if (operator == Operator.MULTIPLY) {
        value = first * second;
        fails = Math.multiplyHigh(first, second) != value >> 63;
      } else if (operator == Operator.ADD) {
        value = first + second;
        fails = ((first ^ value) & (second ^ value)) < 0;
      } else if (operator == Operator.SUBTRACT) {
        value = first - second;
        fails = ((first ^ second) & (first ^ value)) < 0;
      } else if (operator == Operator.MODULO) {
        fails = second == 0;
        value = fails ? 0 : first % second;
      } else {
        value = operator == Operator.GREATEST ? Math.max(first, second) : Math.min(first, second);
      }
      values[row] = value;
      if (fails) {
        markFailure(result, row);
      }
    }
    return result;
  }

  static LongColumn divideLongs(
      LongColumn left, LongColumn right, boolean roundsHalfUp, int rowCount) {
    LongColumn result = createResult(left, right, rowCount);
    for (int row = 0; row < rowCount; row++) {
      long dividend = left.values()[row];
      long divisor = right.values()[row];
      if (divisor == 0 || dividend == Long.MIN_VALUE || divisor == Long.MIN_VALUE) {
        markFailure(result, row);
      } else {
        long quotient = dividend / divisor;
        long remainder = Math.abs(dividend - quotient * divisor);
        boolean roundsAway = roundsHalfUp && remainder >= Math.abs(divisor) - remainder;
        result.values()[row] = roundsAway ? quotient + ((dividend ^ divisor) >> 63 | 1) : quotient;
      }
    }
    return result;
  }

  static LongColumn compareValues(
      Operator operator, LongColumn left, LongColumn right, int rowCount) {
    long resultsByOrder = 0;
    for (int order = -1; order <= 1; order++) {
      resultsByOrder |= ExactOperations.testComparison(operator, order) ? 1L << order + 1 : 0;
    }
    LongColumn result = createResult(left, right, rowCount);
    long[] lefts = left.values();
    long[] rights = right.values();
    long[] values = result.values();
    for (int row = 0; row < rowCount; row++) {
      values[row] =
          resultsByOrder >>> Integer.signum(Long.compare(lefts[row], rights[row])) + 1 & 1;
    }
    return result;
  }

  static LongColumn combineDoubles(
      Operator operator, LongColumn left, LongColumn right, int rowCount) {
    LongColumn result = createResult(left, right, rowCount);
    for (int row = 0; row < rowCount; row++) {
      storeDouble(
          result,
          row,
          ExactOperations.applyToDoubles(
              operator, decodeDouble(left.values()[row]), decodeDouble(right.values()[row])));
    }
    return result;
  }

  static LongColumn mapDoubles(LongColumn input, DoubleUnaryOperator function, int rowCount) {
    LongColumn result = createResult(input, input, rowCount);
    for (int row = 0; row < rowCount; row++) {
      storeDouble(result, row, function.applyAsDouble(decodeDouble(input.values()[row])));
    }
    return result;
  }

  /** The quotient of two exact doubles is rounded once, as the decimal itself would be. */
  static LongColumn convertToDoubles(LongColumn input, int scale, int rowCount) {
    double divisor = (double) POWERS_OF_TEN[scale];
    LongColumn exact =
        scale == 0 ? input : limitValues(input, -MAX_EXACT_DOUBLE, MAX_EXACT_DOUBLE, rowCount);
    return mapValues(exact, value -> encodeDouble(value / divisor), rowCount);
  }

  private static LongColumn limitValues(
      LongColumn input, long minimum, long maximum, int rowCount) {
    LongColumn result =
        new LongColumn(input.values(), input.nullRows(), (BitSet) input.unresolvedRows().clone());
    for (int row = 0; row < rowCount; row++) {
      if (input.values()[row] < minimum || input.values()[row] > maximum) {
        markFailure(result, row);
      }
    }
    return result;
  }

  private static void storeDouble(LongColumn result, int row, double value) {
    if (Double.isFinite(value)) {
      result.values()[row] = encodeDouble(value);
    } else {
      markFailure(result, row);
    }
  }

  private static void markFailure(LongColumn result, int row) {
    if (!result.nullRows().get(row)) {
      result.unresolvedRows().set(row);
    }
  }

  private static LongColumn createResult(LongColumn left, LongColumn right, int rowCount) {
    LongColumn result = new LongColumn(new long[rowCount]);
    result.nullRows().or(left.nullRows());
    result.nullRows().or(right.nullRows());
    result.unresolvedRows().or(left.unresolvedRows());
    result.unresolvedRows().or(right.unresolvedRows());
    return result;
  }
}
