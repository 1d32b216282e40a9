package dev.ridethrough.postgres.compiler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NumericPartsTest {
  private final Random random = new Random(1);

  @Test
  void joinsSumsOfPartsToSumOfNumbers() {
    for (int count = 0; count < 5_000; count++) {
      NumericParts parts = count % 2 == 0 ? NumericParts.VALUES : NumericParts.SQUARES;
      BigDecimal[] sums = new BigDecimal[parts.getScaleIndex() + 1];
      Arrays.fill(sums, BigDecimal.ZERO);
      BigDecimal expected = BigDecimal.ZERO;
      for (int termCount = random.nextInt(1, 5); termCount > 0; termCount--) {
        BigDecimal number = drawNumber(random.nextInt(parts.maxScale() + 1));
        expected = expected.add(number);
        long[] words = parts.splitNumber(number);
        for (int index = 0; index < sums.length; index++) {
          BigDecimal part =
              new BigDecimal(BigInteger.valueOf(words[2 * index + 1]).shiftLeft(Long.SIZE))
                  .add(new BigDecimal(Long.toUnsignedString(words[2 * index])));
          sums[index] = index < sums.length - 1 ? sums[index].add(part) : sums[index].max(part);
        }
      }

      assertThat(parts.joinParts(index -> sums[index])).isEqualTo(expected);
    }
  }

  @Test
  void refusesNumbersWithTooManyDigits() {
    for (BigDecimal number : List.of(BigDecimal.TEN.pow(38), BigDecimal.valueOf(1, 77))) {
      assertThatThrownBy(() -> NumericParts.VALUES.splitNumber(number))
          .hasMessageContaining("at most 38 digits before and 76 digits after the point");
    }
  }

  private BigDecimal drawNumber(int scale) {
    BigInteger limit = BigInteger.TEN.pow(38 + scale).subtract(BigInteger.ONE);
    BigInteger digits = new BigInteger(random.nextInt(limit.bitLength() + 8), random).min(limit);
    return new BigDecimal(random.nextBoolean() ? digits : digits.negate(), scale);
  }
}
