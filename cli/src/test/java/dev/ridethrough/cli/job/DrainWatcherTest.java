package dev.ridethrough.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A drain ends with a result or an error, and says what it is waiting for. */
class DrainWatcherTest {
  private static final String BLOCKED = "{\"state\":\"draining\",\"drain_obstacle\":\"b is down\"}";

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @Test
  void printsAnObstacleAtOnce() throws InterruptedException {
    watchDrain(Duration.ofHours(1), BLOCKED, "{\"state\":\"drained\",\"drain_obstacle\":null}");
    assertThat(output.toString(UTF_8)).isEqualTo("Waiting for broker a: b is down.%n".formatted());
  }

  @Test
  void failsIfAnObstacleRemains() {
    assertThatThrownBy(
            () ->
                watchDrain(
                    Duration.ZERO, "{\"state\":\"draining\",\"drain_obstacle\":null}", BLOCKED))
        .hasMessage("broker=a is still draining, because b is down");
  }

  @Test
  void failsIfTheDrainIsUndone() {
    assertThatThrownBy(() -> watchDrain(Duration.ZERO, "{\"state\":\"active\"}"))
        .hasMessageContaining("undone");
  }

  private void watchDrain(Duration obstacleTimeout, String... entries) throws InterruptedException {
    Iterator<String> iterator = List.of(entries).iterator();
    new DrainWatcher(
            "a",
            () -> Optional.of(JsonMapper.shared().readTree(iterator.next())),
            obstacleTimeout,
            new PrintStream(output, true, UTF_8))
        .waitUntilDrained();
  }
}
