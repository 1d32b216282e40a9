package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceFetchLimitsTest {
  private final SourceFetchLimits limits = new SourceFetchLimits();

  @Test
  void reducesTheFetchSizeUntilTheBrokerStopsThrottling() {
    int initialBytes = limits.getFetchBytes();

    for (int second = 0; second < 5; second++) {
      handleResponse(Duration.ofSeconds(1), second);
    }
    handleResponse(Duration.ZERO, 20);
    assertThat(limits.getFetchBytes()).isEqualTo(128 << 10);
    assertThat(limits.isThrottled()).isTrue();

    handleResponse(Duration.ZERO, 60);
    assertThat(limits.getFetchBytes()).isEqualTo(initialBytes);
    assertThat(limits.isThrottled()).isFalse();
  }

  private void handleResponse(Duration throttleTime, int second) {
    limits.handleResponse(
        new SourceClient.Response<>("", List.of(), null, false, Duration.ZERO, throttleTime),
        limits.getFetchBytes(),
        Duration.ofSeconds(second).toNanos());
  }
}
