package dev.ridethrough.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.JsonNodeFactory;

class IngestCommandTest {
  private long elapsedMinutes;

  @ParameterizedTest
  @CsvSource({"10, true", "2, false"})
  void waitsForExactResultsWhileTheyAdvance(long lastExactSecond, boolean isExpectedExact)
      throws InterruptedException {
    boolean isExact =
        IngestCommand.waitUntilExact(
            () ->
                JsonNodeFactory.instance
                    .objectNode()
                    .put(
                        "exact_until",
                        Instant.ofEpochSecond(Math.min(++elapsedMinutes, lastExactSecond))
                            .toString()),
            Instant.ofEpochSecond(10),
            () -> Instant.ofEpochSecond(60 * elapsedMinutes));

    assertThat(isExact).isEqualTo(isExpectedExact);
  }
}
