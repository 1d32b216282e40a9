package dev.ridethrough.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.simulator.SuppliedClock;
import org.junit.jupiter.api.Test;

class PollingRateTest {
  private long nowMillis;
  private boolean hasManyJobs = true;
  private final PollingRate rate =
      new PollingRate(new SuppliedClock(() -> nowMillis), () -> hasManyJobs);

  @Test
  void lengthensTheIntervalsOfSmallJobOnlyAmongManyJobs() {
    for (; nowMillis < 60_000; nowMillis += 1_000) {
      rate.recordWork(5_000_000);
      assertThat(rate.getIntervalFactor()).isEqualTo(4);
    }

    hasManyJobs = false;

    assertThat(rate.getIntervalFactor()).isOne();
  }

  @Test
  void restoresTheIntervalsAsSoonAsTheJobIsBusy() {
    rate.recordWork(60_000_000);
    nowMillis = 9_999;
    rate.recordWork(40_000_000);
    assertThat(rate.getIntervalFactor()).isOne();

    nowMillis = 19_999;
    rate.recordWork(1);
    assertThat(rate.getIntervalFactor()).isOne();

    nowMillis = 20_000;
    assertThat(rate.getIntervalFactor()).isEqualTo(4);
  }
}
