package dev.ridethrough.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdaptiveTimeoutTest {
  private final AdaptiveTimeout timeout = new AdaptiveTimeout(0);

  @Test
  void keepsTwiceStartupDurationUntilOneHalfLifeAfterFirstAssignment() {
    timeout.recordStartup(2_500);
    assertThat(timeout.getTimeoutMillis(600_000)).isEqualTo(5_000);

    timeout.recordFirstAssignment(600_000);

    assertThat(timeout.getTimeoutMillis(614_999)).isEqualTo(5_000);
    assertThat(timeout.getTimeoutMillis(615_000)).isEqualTo(AdaptiveTimeout.BASE_MILLIS);
  }

  @Test
  void learnsFromStallsWhileCold() {
    timeout.recordStartup(2_500);
    timeout.recordFirstAssignment(0);

    timeout.recordStep(900, 10_000);

    assertThat(timeout.getTimeoutMillis(15_000)).isEqualTo(1_800);
  }

  @Test
  void limitsColdTimeoutAfterVerySlowStartup() {
    timeout.recordStartup(120_000);

    assertThat(timeout.getTimeoutMillis(0)).isEqualTo(8_000);
  }
}
