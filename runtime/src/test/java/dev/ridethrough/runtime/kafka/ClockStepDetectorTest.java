package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Clock;
import org.junit.jupiter.api.Test;

class ClockStepDetectorTest implements Clock {
  private long epochMillis = 1_800_000_000_000L;
  private long nanos;

  @Override
  public long getEpochMillis() {
    return epochMillis;
  }

  @Override
  public long getNanos() {
    return nanos;
  }

  @Test
  void reportsEachBackwardStepOnceAndNoOtherChange() {
    ClockStepDetector detector = new ClockStepDetector(this);
    epochMillis += 10_000;
    nanos += 10_000_000_000L;
    assertThat(detector.detectBackwardStep()).isFalse();

    epochMillis += 3_600_000;
    assertThat(detector.detectBackwardStep()).isFalse();

    epochMillis -= 3_600_000;
    assertThat(detector.detectBackwardStep()).isTrue();
    assertThat(detector.detectBackwardStep()).isFalse();
  }
}
