package dev.ridethrough.worker.state.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OrderStatisticsTest {
  @Test
  void selectsTheScoreThatASortPutsAtTheIndex() {
    Random random = new Random(1);
    long[] extremes = {
      Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, Long.MAX_VALUE - 1, Long.MAX_VALUE
    };
    for (int round = 0; round < 3_000; round++) {
      long[] scores = new long[3 + random.nextInt(60)];
      int shift = random.nextInt(Long.SIZE);
      int extremeShare = random.nextInt(3);
      Arrays.setAll(
          scores,
          _ ->
              random.nextInt(2) < extremeShare
                  ? extremes[random.nextInt(extremes.length)]
                  : random.nextLong() >> shift);
      long[] expected = scores.clone();
      Arrays.sort(expected, 1, scores.length - 1);
      int targetIndex = random.nextInt(1, scores.length - 1);

      assertThat(OrderStatistics.selectScore(scores, 1, scores.length - 1, targetIndex))
          .isEqualTo(expected[targetIndex]);
    }
  }
}
