package dev.ridethrough.postgres.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/**
 * Divides numbers of up to 18 digits without temporary objects. PostgreSQL's quotients have up to
 * 20 digits, for which {@link BigDecimal} takes its slowest path.
 */
public final class LongQuotients {
  static final int MAX_LONG_DIGITS = 18;

  private static final int MAX_QUOTIENT_DIGITS = 37;

  /** A double estimates this many digits of a quotient to within one unit. */
  private static final int DIGITS_PER_STEP = 15;

  /** About twice {@link #DIGITS_PER_STEP} digits. */
  private static final int MAX_FORMATTED_BITS = 100;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(DIGITS_PER_STEP + 1).toArray();

  private LongQuotients() {}

  /** Equals {@code dividend.divide(divisor, scale, HALF_UP)}. {@code divisor} must not be zero. */
  static BigDecimal divideNumbers(BigDecimal dividend, BigDecimal divisor, int scale) {
    int shift = scale - dividend.scale() + divisor.scale();
    if (Math.max(dividend.precision(), divisor.precision()) > MAX_LONG_DIGITS
        || shift < 0
        || dividend.precision() + shift - divisor.precision() >= MAX_QUOTIENT_DIGITS) {
      return dividend.divide(divisor, scale, RoundingMode.HALF_UP);
    }
    long numerator = extractDigits(dividend);
    long denominator = extractDigits(divisor);
    long highWord = 0;
    long lowWord = numerator / denominator;
    long remainder = numerator - lowWord * denominator;
    do {
      long power = POWERS_OF_TEN[Math.min(shift, DIGITS_PER_STEP)];
      shift -= DIGITS_PER_STEP;
      long digits = (long) ((double) remainder / denominator * power);
      // Both products may overflow, but their difference does not.
      remainder = remainder * power - digits * denominator;
      for (; remainder < 0; remainder += denominator) {
        digits--;
      }
      for (; remainder >= denominator; remainder -= denominator) {
        digits++;
      }
      digits += shift <= 0 && 2 * remainder >= denominator ? 1 : 0;
      highWord = highWord * power + Math.unsignedMultiplyHigh(lowWord, power);
      lowWord = lowWord * power + digits;
      highWord += Long.compareUnsigned(lowWord, digits) < 0 ? 1 : 0;
    } while (shift > 0);
    int sign = dividend.signum() * divisor.signum();
    if (highWord == 0 && lowWord >= 0) {
      return BigDecimal.valueOf(sign * lowWord, scale);
    }
    byte[] magnitude =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(highWord).putLong(lowWord).array();
    return new BigDecimal(new BigInteger(sign, magnitude), scale);
  }

  /** Equals {@code magnitude.toString()}, which divides by a general algorithm. */
  public static String formatDigits(BigInteger magnitude) {
    if (magnitude.bitLength() < Long.SIZE) {
      return Long.toString(magnitude.longValue());
    }
    if (magnitude.bitLength() > MAX_FORMATTED_BITS) {
      return magnitude.toString();
    }
    long power = POWERS_OF_TEN[DIGITS_PER_STEP];
    long estimate = (long) (magnitude.doubleValue() / power);
    long remainder = magnitude.longValue() - estimate * power;
    // Adding the power keeps the leading zeros.
    return (estimate + Math.floorDiv(remainder, power))
        + Long.toString(power + Math.floorMod(remainder, power)).substring(1);
  }

  /** Returns the magnitude of the unscaled value, which must have at most 18 digits. */
  static long extractDigits(BigDecimal number) {
    return Math.abs(
        (number.scale() == 0 ? number : number.scaleByPowerOfTen(number.scale())).longValue());
  }
}
