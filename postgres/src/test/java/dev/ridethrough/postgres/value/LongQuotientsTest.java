package dev.ridethrough.postgres.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LongQuotientsTest {
  private final Random random = new Random(1);

  @Test
  void dividesAsBigDecimalDoes() {
    for (int count = 0; count < 300_000; count++) {
      BigDecimal dividend = drawNumber();
      BigDecimal divisor = drawNumber();
      int scale = random.nextInt(45);
      if (divisor.signum() != 0) {
        assertThat(LongQuotients.divideNumbers(dividend, divisor, scale))
            .as("dividend=%s divisor=%s", dividend, divisor)
            .isEqualTo(dividend.divide(divisor, scale, RoundingMode.HALF_UP));
      }
    }
  }

  @Test
  void formatsDigitsAsBigIntegerDoes() {
    for (int count = 0; count < 100_000; count++) {
      BigInteger magnitude =
          new BigInteger(random.nextInt(80), random)
              .multiply(BigInteger.TEN.pow(random.nextInt(20)))
              .add(BigInteger.valueOf(random.nextInt(-1, 2)))
              .abs();
      assertThat(LongQuotients.formatDigits(magnitude)).isEqualTo(magnitude.toString());
    }
  }

  /** Values next to powers give ties, and quotients that a double estimates wrongly. */
  private BigDecimal drawNumber() {
    long unscaledValue =
        switch (random.nextInt(4)) {
          case 0 -> Math.powExact(10L, random.nextInt(19)) + random.nextInt(-1, 2);
          case 1 -> (1L << random.nextInt(63)) + random.nextInt(-1, 2);
          default -> random.nextLong() >> random.nextInt(64);
        };
    return BigDecimal.valueOf(unscaledValue, random.nextInt(8));
  }
}
