package dev.ridethrough.postgres.value;

import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * The arithmetic of the type {@code numeric}. An inexact result gets the scale that PostgreSQL 15
 * gives it, which keeps at least 16 significant digits.
 */
public final class Numerics {
  private static final int MIN_SIGNIFICANT_DIGITS = 16;
  private static final int MAX_RESULT_SCALE = 1_000;
  private static final int MAX_DIGIT_COUNT = 4_000;
  private static final int GUARD_DIGITS = 20;
  private static final double LOG10_E = 0.434294481903252;

  /** PostgreSQL stores groups of this many digits, on which the scale of a quotient depends. */
  private static final int GROUP_DIGITS = 4;

  private static final int GROUP_BASE = 10_000;

  private Numerics() {}

  /** Returns {@code number} with a scale that is not negative, unless it has too many digits. */
  public static BigDecimal checkNumber(BigDecimal number) {
    if (number.scale() > MAX_DIGIT_COUNT
        || (long) number.precision() - number.scale() > MAX_DIGIT_COUNT) {
      throw createOverflowError();
    }
    return number.scale() < 0 ? number.setScale(0) : number;
  }

  public static BigDecimal roundNumber(BigDecimal number, long scale, RoundingMode mode) {
    return checkNumber(
        number.setScale(Math.clamp(scale, -2 * MAX_DIGIT_COUNT, MAX_DIGIT_COUNT + 1), mode));
  }

  public static BigDecimal computeQuotient(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor.signum() == 0);
    int weight = computeGroupWeight(dividend) - computeGroupWeight(divisor);
    if (computeFirstGroup(dividend) <= computeFirstGroup(divisor)) {
      weight--;
    }
    return LongQuotients.divideNumbers(
        dividend, divisor, chooseScale(weight * GROUP_DIGITS, dividend, divisor));
  }

  public static BigDecimal computeRemainder(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor.signum() == 0);
    return dividend.subtract(dividend.divide(divisor, 0, RoundingMode.DOWN).multiply(divisor));
  }

  public static void checkDivisor(boolean isZero) {
    if (isZero) {
      throw SqlState.DIVISION_BY_ZERO.createError("division by zero");
    }
  }

  /** Returns null for too few values. {@code isRoot} selects the standard deviation. */
  public static @Nullable BigDecimal computeVariance(
      long count, BigDecimal sum, BigDecimal squareSum, boolean isSample, boolean isRoot) {
    if (isSample && count < 2) {
      return null;
    }
    BigDecimal size = BigDecimal.valueOf(count);
    BigDecimal numerator = size.multiply(squareSum).subtract(sum.multiply(sum));
    if (numerator.signum() <= 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance =
        computeQuotient(numerator, size.multiply(isSample ? size.subtract(BigDecimal.ONE) : size));
    return isRoot ? computeRoot(variance, variance.scale()) : variance;
  }

  public static BigDecimal computeSquareRoot(BigDecimal number) {
    if (number.signum() < 0) {
      throw SqlState.INVALID_ARGUMENT.createError("cannot take square root of a negative number");
    }
    return computeRoot(
        number,
        chooseScale((computeGroupWeight(number) + 1) * GROUP_DIGITS / 2 - 1, number, number));
  }

  public static BigDecimal computeExponential(BigDecimal exponent) {
    int weight = computeResultWeight(exponent.doubleValue());
    int scale = chooseScale(weight, exponent, exponent);
    return expandExponential(exponent, createContext(weight + scale))
        .setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal computeNaturalLogarithm(BigDecimal number) {
    int scale = chooseScale(estimateLogarithmWeight(number), number, number);
    return expandLogarithm(number, createContext(scale)).setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal computeLogarithm(BigDecimal base, BigDecimal number) {
    int weight = estimateLogarithmWeight(number) - estimateLogarithmWeight(base);
    int scale = chooseScale(weight, base, number);
    MathContext context = createContext(scale + base.scale() + Math.max(0, weight));
    checkDivisor(base.compareTo(BigDecimal.ONE) == 0);
    return expandLogarithm(number, context)
        .divide(expandLogarithm(base, context), scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
    boolean isWhole = exponent.stripTrailingZeros().scale() <= 0;
    if ((base.signum() == 0 && exponent.signum() < 0) || (base.signum() < 0 && !isWhole)) {
      throw SqlState.INVALID_ARGUMENT.createError(
          "the power of base=%s and exponent=%s is undefined", base, exponent);
    }
    if (base.signum() == 0) {
      return (exponent.signum() == 0 ? BigDecimal.ONE : BigDecimal.ZERO)
          .setScale(isWhole ? chooseScale(0, base, base) : MIN_SIGNIFICANT_DIGITS);
    }
    int weight = computeResultWeight(exponent.doubleValue() * estimateLogarithm(base.abs()));
    int scale = isWhole ? chooseScale(0, base, base) : chooseScale(weight, base, exponent);
    MathContext context = createContext(weight + scale + exponent.precision());
    BigDecimal power =
        isWhole
            ? base.pow(exponent.intValueExact(), context)
            : expandExponential(expandLogarithm(base, context).multiply(exponent), context);
    return power.setScale(scale, RoundingMode.HALF_UP);
  }

  private static BigDecimal computeRoot(BigDecimal number, int scale) {
    return number
        .sqrt(createContext(number.precision() + scale))
        .setScale(scale, RoundingMode.HALF_UP);
  }

  private static int chooseScale(int decimalWeight, BigDecimal first, BigDecimal second) {
    return Math.min(
        MAX_RESULT_SCALE,
        Math.max(MIN_SIGNIFICANT_DIGITS - decimalWeight, Math.max(first.scale(), second.scale())));
  }

  private static int computeDecimalWeight(BigDecimal number) {
    return number.signum() == 0 ? 0 : number.precision() - number.scale() - 1;
  }

  private static int computeGroupWeight(BigDecimal number) {
    return Math.floorDiv(computeDecimalWeight(number), GROUP_DIGITS);
  }

  private static int computeFirstGroup(BigDecimal number) {
    if (number.scale() == 0 && number.precision() <= LongQuotients.MAX_LONG_DIGITS) {
      long group = LongQuotients.extractDigits(number);
      while (group >= GROUP_BASE) {
        group /= GROUP_BASE;
      }
      return (int) group;
    }
    return number.abs().movePointLeft(GROUP_DIGITS * computeGroupWeight(number)).intValue();
  }

  /** Returns the decimal weight of the number whose natural logarithm is {@code logarithm}. */
  private static int computeResultWeight(double logarithm) {
    if (!(Math.abs(logarithm * LOG10_E) < MAX_RESULT_SCALE / 2.0)) {
      throw createOverflowError();
    }
    return (int) (logarithm * LOG10_E);
  }

  private static double estimateLogarithm(BigDecimal number) {
    int weight = computeDecimalWeight(number);
    return Math.log(number.movePointLeft(weight).doubleValue()) + weight * Math.log(10);
  }

  private static int estimateLogarithmWeight(BigDecimal number) {
    if (number.signum() <= 0) {
      throw SqlState.INVALID_ARGUMENT.createError("cannot take logarithm of %s", number);
    }
    BigDecimal distance = number.subtract(BigDecimal.ONE).abs();
    return distance.compareTo(new BigDecimal("0.1")) <= 0
        ? computeDecimalWeight(distance)
        : (int) Math.log10(Math.abs(estimateLogarithm(number)));
  }

  private static MathContext createContext(int digitCount) {
    return new MathContext(Math.max(0, digitCount) + GUARD_DIGITS);
  }

  /** Sums the Taylor series of a small fraction of {@code exponent}, and squares it repeatedly. */
  private static BigDecimal expandExponential(BigDecimal exponent, MathContext context) {
    int halvingCount = exponent.toBigInteger().bitLength() + 8;
    BigDecimal fraction = exponent.divide(BigDecimal.TWO.pow(halvingCount), context);
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = fraction;
    for (int index = 2;
        term.signum() != 0 && computeDecimalWeight(term) >= -context.getPrecision();
        index++) {
      sum = sum.add(term, context);
      term = term.multiply(fraction).divide(BigDecimal.valueOf(index), context);
    }
    for (int index = 0; index < halvingCount; index++) {
      sum = sum.multiply(sum, context);
    }
    return sum;
  }

  /** Each step of Halley's method triples the correct digits. */
  private static BigDecimal expandLogarithm(BigDecimal number, MathContext context) {
    BigDecimal logarithm = BigDecimal.valueOf(estimateLogarithm(number));
    for (int digitCount = 11; digitCount < context.getPrecision(); digitCount *= 3) {
      BigDecimal power = expandExponential(logarithm, context);
      logarithm =
          logarithm.add(
              number.subtract(power).multiply(BigDecimal.TWO).divide(number.add(power), context),
              context);
    }
    return logarithm;
  }

  private static PostgresException createOverflowError() {
    return SqlState.NUMBER_OUT_OF_RANGE.createError("value overflows numeric format");
  }
}
