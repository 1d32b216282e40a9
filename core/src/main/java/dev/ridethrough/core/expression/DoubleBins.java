package dev.ridethrough.core.expression;

import dev.ridethrough.core.plan.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * Splits a DOUBLE into integers that add up exactly. Each bin has 64 consecutive exponents, and a
 * value is {@code high * 2^58 + low} units of its bin. Bin 0 has 0 and the magnitudes from 2^-24 to
 * 2^40, so most keys need no other.
 */
public final class DoubleBins {
  public static final int LOW_BIT_COUNT = 58;

  private static final int FRACTION_BIT_COUNT = 52;
  private static final int EXPONENTS_PER_BIN = 64;

  /** The unit of bin 0 is 2 to this power. */
  private static final int UNIT_EXPONENT = -24 - FRACTION_BIT_COUNT;

  private static final BigDecimal UNIT = computePowerOfTwo(UNIT_EXPONENT);

  private DoubleBins() {}

  /** {@code stored} is a DOUBLE as {@link ColumnType#encodeDouble} returns it. */
  public static long computeBin(long stored) {
    return stored == 0 ? 0 : Math.floorDiv(computeShift(stored), EXPONENTS_PER_BIN);
  }

  /** Returns the high or the low term, with the sign of the value. */
  public static long computeTerm(long stored, boolean takesHighBits) {
    long bits = Math.abs(stored);
    long fraction = bits & (1L << FRACTION_BIT_COUNT) - 1;
    long mantissa = bits == fraction ? fraction : fraction | 1L << FRACTION_BIT_COUNT;
    int shift = Math.floorMod(computeShift(stored), EXPONENTS_PER_BIN);
    long term;
    if (shift >= LOW_BIT_COUNT) {
      term = takesHighBits ? mantissa << shift - LOW_BIT_COUNT : 0;
    } else {
      term =
          takesHighBits
              ? mantissa >>> LOW_BIT_COUNT - shift
              : mantissa << shift & (1L << LOW_BIT_COUNT) - 1;
    }
    return stored < 0 ? -term : term;
  }

  static BigDecimal computeValue(BigDecimal unitCount, int bin) {
    return unitCount.multiply(
        bin == 0 ? UNIT : computePowerOfTwo(UNIT_EXPONENT + bin * EXPONENTS_PER_BIN));
  }

  /** Returns the exponent of the value's last bit, less {@link #UNIT_EXPONENT}. */
  private static int computeShift(long stored) {
    int biasedExponent = (int) Math.max(1, Math.abs(stored) >>> FRACTION_BIT_COUNT);
    return biasedExponent - Double.MAX_EXPONENT - FRACTION_BIT_COUNT - UNIT_EXPONENT;
  }

  private static BigDecimal computePowerOfTwo(int exponent) {
    return exponent >= 0
        ? new BigDecimal(BigInteger.ONE.shiftLeft(exponent))
        : new BigDecimal(BigInteger.valueOf(5).pow(-exponent), -exponent);
  }
}
