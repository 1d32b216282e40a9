package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Clock;
import org.apache.kafka.common.utils.Time;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlewedTimeTest implements Clock {
  private long epochMillis = 1_800_000_000_000L;
  private long nanos = -5_000_000_000L;
  private final SlewedTime time = new SlewedTime(this);

  @Override
  public long getEpochMillis() {
    return epochMillis;
  }

  @Override
  public long getNanos() {
    return nanos;
  }

  @Test
  void replacesKafkasSystemTime() {
    assertThat(Time.SYSTEM).isInstanceOf(SlewedTime.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, -5_000, 5_000, 3_600_000})
  void convergesAfterAStepWithoutDistortingIntervals(long stepMillis) {
    epochMillis += stepMillis;
    advanceClocks(20 * Math.abs(stepMillis) + 1_000);
    assertThat(time.milliseconds()).isEqualTo(epochMillis);
  }

  @Test
  void recoversFromATransientStepWithinItsDuration() {
    epochMillis += 3_600_000;
    advanceClocks(20_000);
    epochMillis -= 3_600_000;
    advanceClocks(22_000);
    assertThat(time.milliseconds()).isEqualTo(epochMillis);
  }

  private void advanceClocks(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 500) {
      long previousMillis = time.milliseconds();
      epochMillis += 500;
      nanos += 500_000_000;
      assertThat(time.milliseconds() - previousMillis).isBetween(475L, 525L);
    }
  }
}
