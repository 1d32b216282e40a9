package dev.ridethrough.worker.query;

import static dev.ridethrough.sqloracle.JobFileTemplate.formatJobFile;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VarianceTest {
  private static final String MAX = "9223372036854775807";
  private static final String MIN = "-9223372036854775808";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "VAR_POP(amount)     | 2 4 4 4 5 5 7 9 | 4.000000",
        "STDDEV_POP(amount)  | 2 4 4 4 5 5 7 9 | 2.000000",
        "VAR_SAMP(amount)    | 2 4 4 4 5 5 7 9 | 4.571429",
        "VARIANCE(amount)    | 2 4 4 4 5 5 7 9 | 4.571429",
        "STDDEV_SAMP(amount) | 2 4 4 4 5 5 7 9 | 2.138090",
        "STDDEV(amount)      | 2 4 4 4 5 5 7 9 | 2.138090",
        "STDDEV(amount)      | 5               | null",
        "STDDEV_POP(amount)  | 5               | 0.000000",
        "VAR_POP(`order`)    | 5 6             | null",
        "VAR_POP(3)          | 5 6             | 0.000000",
        "VAR_POP(amount) FILTER (WHERE amount < 9) | 1 3 9 | 1.000000",
        "VAR_POP(amount * 0.0001)        | 1 4 | 0.00000002",
        "STDDEV_POP(amount * 0.000001)   | 0 1 | 0.000001",
        "VAR_POP(amount * 0.0000000001)  | 0 100 | 0.000000000000000025",
        "VAR_SAMP(amount) | 9223372036854775805 9223372036854775806 " + MAX + " | 1.000000",
        "STDDEV_POP(amount) | " + MIN + " " + MIN + " " + MIN + " " + MIN + " | 0.000000",
        "STDDEV_POP(amount) | " + MIN + " " + MAX + " | 9223372036854775807.500000",
        "VAR_POP(amount) | " + MIN + " " + MAX + " | 85070591730234615856620279821087277056.250000"
      })
  void roundsExactValueOnce(String item, String amounts, String expectedValue) {
    long[] values = Arrays.stream(amounts.split(" ")).mapToLong(Long::parseLong).toArray();

    Object value =
        createJob(item, values)
            .computeExactResult(0, 0)
            .groups()
            .getFirst()
            .rows()
            .getFirst()
            .values()
            .getFirst();

    assertThat(value instanceof BigDecimal number ? number.toPlainString() : "null")
        .isEqualTo(expectedValue);
  }

  /** Rounding the sum by 0.1% would make the bounds a thousand times wider than the value. */
  @Test
  void servesSmallDeviationAroundLargeMeanDuringRecovery() {
    SplittableRandom random = new SplittableRandom(1);
    InProcessJob job = createJob("STDDEV(amount)", random.longs(2_000, 229_000, 231_000).toArray());
    WindowResult.Row exactRow = job.computeExactResult(0, 0).groups().getFirst().rows().getFirst();
    BigDecimal exactValue = (BigDecimal) exactRow.values().getFirst();

    WindowResult result = job.computeRecoveredResult(0, 0, random);

    assertThat(result.status()).isEqualTo(ResultStatus.APPROXIMATE);
    assertThat(result.groups().getFirst().rows().getFirst().bounds())
        .containsExactly(new WindowResult.Bounds(exactValue, exactValue));
  }

  private static InProcessJob createJob(String item, long[] amounts) {
    List<? extends List<?>> records =
        IntStream.range(0, amounts.length)
            .mapToObj(index -> Arrays.asList((long) index, 1L, null, amounts[index], null, null))
            .toList();
    String sql = "SELECT " + item + " FROM $WINDOW GROUP BY window_end";
    return new InProcessJob(formatJobFile(sql) + "error_budget: 0.5%\n", records);
  }
}
