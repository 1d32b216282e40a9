package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.type.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Divides a {@code numeric} without a fixed scale into integers that the engine can add up. The
 * last part is its scale. The others are digits to the base 2^96 of its multiple by 10^{@code
 * maxScale}, lowest first, which takes no division and leaves room for 10^9 rows.
 */
record NumericParts(int maxScale) {
  /** For the values of a sum. */
  static final NumericParts VALUES = new NumericParts(76);

  static final NumericParts SQUARES = new NumericParts(120);

  private static final int PART_BITS = 96;

  /** The words of each power, lowest first. */
  private static final long[][] POWERS_OF_TEN =
      IntStream.rangeClosed(0, SQUARES.maxScale)
          .mapToObj(exponent -> listWords(BigInteger.TEN.pow(exponent)))
          .toArray(long[][]::new);

  /** Returns the index of the scale, which is the number of other parts. */
  int getScaleIndex() {
    // A decimal digit takes less than 10/3 bits.
    return Math.ceilDiv((Engine.MAX_PRECISION + maxScale) * 10 / 3 + 1, PART_BITS);
  }

  /** Returns the low and the high word of each part. */
  long[] splitNumber(BigDecimal number) {
    int scaleIndex = getScaleIndex();
    BigInteger digits = number.unscaledValue();
    // Fewer than 127 bits are at most 38 digits, which are slower to count.
    if (number.scale() > maxScale
        || (digits.bitLength() >= 2 * Long.SIZE - 1
            && number.precision() - number.scale() > Engine.MAX_PRECISION)) {
      throw SqlState.NUMBER_OUT_OF_RANGE.createError(
          "a sum takes at most %d digits before and %d digits after the point",
          Engine.MAX_PRECISION, maxScale);
    }
    long[] words = new long[2 * (scaleIndex + 1)];
    multiplyWords(listWords(digits.abs()), POWERS_OF_TEN[maxScale - number.scale()], words);
    // A part never moves to a lower word, so those below it are still intact.
    for (int index = scaleIndex - 1; index >= 0; index--) {
      long first = words[index * PART_BITS / Long.SIZE];
      long second = words[index * PART_BITS / Long.SIZE + 1];
      boolean isAligned = index % 2 == 0;
      long lowWord = isAligned ? first : first >>> Integer.SIZE | second << Integer.SIZE;
      long highWord = isAligned ? Integer.toUnsignedLong((int) second) : second >>> Integer.SIZE;
      words[2 * index] = digits.signum() < 0 ? -lowWord : lowWord;
      words[2 * index + 1] = digits.signum() < 0 ? ~highWord + (lowWord == 0 ? 1 : 0) : highWord;
    }
    words[2 * scaleIndex] = number.scale();
    words[2 * scaleIndex + 1] = 0;
    return words;
  }

  /** {@code parts} has the sum of each part, and then the largest scale. */
  BigDecimal joinParts(IntFunction<BigDecimal> parts) {
    BigInteger digits = BigInteger.ZERO;
    for (int index = getScaleIndex() - 1; index >= 0; index--) {
      digits = digits.shiftLeft(PART_BITS).add(parts.apply(index).toBigInteger());
    }
    return new BigDecimal(digits, maxScale).setScale(parts.apply(getScaleIndex()).intValue());
  }

  private static long[] listWords(BigInteger magnitude) {
    long[] words = new long[Math.ceilDiv(magnitude.bitLength(), Long.SIZE)];
    for (int index = 0; index < words.length; index++) {
      words[index] = magnitude.shiftRight(index * Long.SIZE).longValue();
    }
    return words;
  }

  /** {@link BigInteger} would allocate the product, and give its words only as further copies. */
  private static void multiplyWords(long[] left, long[] right, long[] product) {
    for (int leftIndex = 0; leftIndex < left.length; leftIndex++) {
      long carry = 0;
      for (int rightIndex = 0; rightIndex < right.length; rightIndex++) {
        long lowWord = left[leftIndex] * right[rightIndex];
        long partialSum = lowWord + carry;
        long sum = partialSum + product[leftIndex + rightIndex];
        product[leftIndex + rightIndex] = sum;
        carry =
            Math.unsignedMultiplyHigh(left[leftIndex], right[rightIndex])
                + computeCarry(lowWord, carry, partialSum)
                + computeCarry(partialSum, sum - partialSum, sum);
      }
      product[leftIndex + right.length] = carry;
    }
  }

  /** Returns the carry of an unsigned addition without a branch, which would be mispredicted. */
  private static long computeCarry(long left, long right, long sum) {
    return ((left & right) | ((left | right) & ~sum)) >>> (Long.SIZE - 1);
  }
}
