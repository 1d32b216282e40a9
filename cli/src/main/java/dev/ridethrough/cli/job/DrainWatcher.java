package dev.ridethrough.cli.job;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Waits for a broker's drain, and prints what that is waiting for.
 *
 * @param brokerSupplier returns the broker's entry of {@code GET /v1/cluster}, if it is listed
 * @param obstacleTimeout how long failed brokers may block the drain
 */
record DrainWatcher(
    String brokerId,
    Supplier<Optional<JsonNode>> brokerSupplier,
    Duration obstacleTimeout,
    PrintStream output) {
  /** Covers the replacement of a failed broker after 2 minutes, and the copy that follows. */
  static final Duration OBSTACLE_TIMEOUT = Duration.ofSeconds(150);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** Throws if the drain is undone, or stays blocked. */
  void waitUntilDrained() throws InterruptedException {
    long printNanos = System.nanoTime();
    long unblockedNanos = printNanos;
    String printedObstacle = "";
    while (true) {
      JsonNode broker = brokerSupplier.get().orElse(null);
      String state = broker == null ? "removed" : broker.path("state").asString();
      if (broker == null || state.equals("drained") || state.equals("removed")) {
        return;
      }
      if (state.equals("active")) {
        throw new ConfigurationException("the drain of broker=%s was undone".formatted(brokerId));
      }
      long nowNanos = System.nanoTime();
      String obstacle = broker.path("drain_obstacle").asString("");
      if (obstacle.isEmpty()) {
        unblockedNanos = nowNanos;
      } else if (nowNanos - unblockedNanos >= obstacleTimeout.toNanos()) {
        throw new ConfigurationException(
            "broker=%s is still draining, because %s".formatted(brokerId, obstacle));
      }
      if (!obstacle.equals(printedObstacle)
          || nowNanos - printNanos >= PROGRESS_INTERVAL.toNanos()) {
        printNanos = nowNanos;
        printedObstacle = obstacle;
        output.printf(
            "Waiting for broker %s: %s.%n",
            brokerId, obstacle.isEmpty() ? describeProgress(broker) : obstacle);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static String describeProgress(JsonNode broker) {
    int partitionCount = broker.path("partition_count").asInt(0);
    return partitionCount > 0
        ? "%d partitions remain to be copied".formatted(partitionCount)
        : "its successor as a voter is copying the log";
  }
}
