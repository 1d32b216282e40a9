package dev.ridethrough.worker.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.simulator.SuppliedClock;
import org.junit.jupiter.api.Test;

class WorkerSpeedTest {
  private static final Clock CONSTANT_CLOCK = new SuppliedClock(() -> 0);

  @Test
  void estimatesFetchSpeedFromFetchLimitUntilReplayMeasuresIt() {
    WorkerSpeed speed = new WorkerSpeed(CONSTANT_CLOCK, 500_000);
    assertThat(1 / speed.getFetchSecondsPerByte()).isCloseTo(50e6, withinPercentage(1));

    for (int replayCount = 0; replayCount < 10; replayCount++) {
      speed.recordFetch(200_000_000, 1_000_000_000);
    }
    assertThat(1 / speed.getFetchSecondsPerByte()).isCloseTo(200e6, withinPercentage(1));
  }
}
