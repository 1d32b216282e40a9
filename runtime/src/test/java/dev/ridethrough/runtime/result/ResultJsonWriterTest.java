package dev.ridethrough.runtime.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.gateway.serving.PayloadReader;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultJsonWriterTest {
  @Test
  void writesEncodedValuesAsTheGeneratorDoes() {
    List<Object> values =
        new ArrayList<>(List.of("", "a/b ~\u007f", "\"", "\\", "\n", "é😀", true));
    for (long unscaled : new long[] {0, 7, -7, 120, -120, 98_765, Long.MIN_VALUE, Long.MAX_VALUE}) {
      IntStream.of(-2, 0, 1, 2, 3, 5, 18, 19, 20, 40)
          .forEach(scale -> values.add(BigDecimal.valueOf(unscaled, scale)));
    }
    values.add(new BigDecimal("123456789012345678901234567890.5"));

    try (ResultJsonWriter writer =
        new ResultJsonWriter(new SampleResult(1, 1, 1).encodeResult(1))) {
      for (Object value : values) {
        ServedResult result =
            SampleResult.encodeGroups(
                1,
                List.of(
                    new WindowResult.Group(
                        List.of(value),
                        ResultStatus.EXACT,
                        List.of(new WindowResult.Row(List.of("", ""), List.of())))));
        PayloadReader reader = new PayloadReader(result, result.records()::get, null);

        assertThat(writer.writeGroupStart(reader.advanceGroup()).takeBytes())
            .asString(UTF_8)
            .startsWith(
                "{\"key\":{\"shop\":%s},"
                    .formatted(new String(ApiJson.MAPPER.writeValueAsBytes(value), UTF_8)));
      }
    }
  }

  @Test
  void marksOpenWindowAndGivesItsPublicationTime() {
    ResultVersion version =
        new ResultVersion(
            1_000, 1, ResultStatus.UNAVAILABLE, ResultVersion.OPEN, 14_000, List.of(), 0);
    ServedResult result =
        new ServedResult(new SampleResult(1, 1, 1).encodeResult(1).query(), version, List.of());

    try (ResultJsonWriter writer = new ResultJsonWriter(result)) {
      assertThat(writer.writeResultStart("held").takeBytes())
          .asString(UTF_8)
          .contains("\"closed_at\":\"1970-01-01T00:00:14Z\",\"open\":true,");
    }
  }
}
