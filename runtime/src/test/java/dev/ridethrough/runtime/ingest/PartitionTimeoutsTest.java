package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PartitionTimeoutsTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void namesASilentPartitionUntilItAnswers() {
    PartitionTimeouts timeouts = new PartitionTimeouts(Duration.ofSeconds(30));
    timeouts.addPartitions(2, 0);
    timeouts.addPartitions(3, 20 * SECOND_NANOS);
    timeouts.recordFetch(0, 29 * SECOND_NANOS);

    assertThat(timeouts.findError(30 * SECOND_NANOS)).isNull();
    assertThat(timeouts.findError(31 * SECOND_NANOS)).startsWith("partition=1 ");

    timeouts.recordFetch(1, 32 * SECOND_NANOS);
    assertThat(timeouts.findError(32 * SECOND_NANOS)).isNull();
  }
}
