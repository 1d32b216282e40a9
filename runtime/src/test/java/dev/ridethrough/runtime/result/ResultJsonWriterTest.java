package dev.ridethrough.runtime.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultJsonWriterTest {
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
