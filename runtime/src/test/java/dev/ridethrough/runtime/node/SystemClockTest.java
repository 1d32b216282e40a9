package dev.ridethrough.runtime.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SystemClockTest {
  @Test
  void keepsTheMonotonicTimeInPhaseWithTheWallClock() {
    SystemClock clock = new SystemClock();
    long toleranceMillis = 1_000;

    long beforeMillis = clock.getEpochMillis();
    long monotonicMillis = clock.getMonotonicMillis();
    long afterMillis = clock.getEpochMillis();

    assertThat(Math.floorMod(monotonicMillis - beforeMillis + toleranceMillis, 60_000L))
        .isLessThanOrEqualTo(afterMillis - beforeMillis + 2 * toleranceMillis);
  }
}
