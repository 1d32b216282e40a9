package dev.ridethrough.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowGatewaysTest {
  private final SlowGateways gateways = new SlowGateways(Duration.ofMillis(200));

  @Test
  void avoidsAGatewayForAWhileAfterSustainedSlowResponses() {
    for (long timeMillis = 0; timeMillis <= 700; timeMillis += 100) {
      assertThat(isSlow(0, timeMillis)).isFalse();
      recordLatency(250, timeMillis);
    }

    assertThat(isSlow(0, 15_000)).isTrue();
    assertThat(isSlow(1, 15_000)).isFalse();
    assertThat(isSlow(0, 16_000)).isFalse();
  }

  @Test
  void ignoresStallsWithFastResponsesBetweenThem() {
    recordLatency(500, 0);
    recordLatency(400, 10);
    recordLatency(30, 100);
    recordLatency(500, 1_000);

    assertThat(isSlow(0, 1_000)).isFalse();
  }

  @Test
  void avoidsGatewayThatIsMuchSlowerThanAnother() {
    recordLatency(120, 0);
    assertThat(isSlow(0, 0)).isFalse();

    gateways.recordLatency(1, 45, 0);
    gateways.recordLatency(2, 85, 0);
    gateways.recordLatency(1, 45, TimeUnit.SECONDS.toNanos(29));

    assertThat(isSlow(0, 29_000)).isTrue();
    assertThat(isSlow(1, 29_000)).isFalse();
    assertThat(isSlow(2, 29_000)).isFalse();
    assertThat(isSlow(0, 30_000)).isFalse();
  }

  private void recordLatency(long latencyMillis, long timeMillis) {
    gateways.recordLatency(0, latencyMillis, TimeUnit.MILLISECONDS.toNanos(timeMillis));
  }

  private boolean isSlow(int gatewayIndex, long timeMillis) {
    return gateways.isSlow(gatewayIndex, TimeUnit.MILLISECONDS.toNanos(timeMillis));
  }
}
