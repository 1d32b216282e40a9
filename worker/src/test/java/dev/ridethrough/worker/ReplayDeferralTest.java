package dev.ridethrough.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayDeferralTest {
  private final ReplayDeferral deferral = new ReplayDeferral();

  @Test
  void endsWithTheFirstWindowThatClosesAndFinishesAfterTheStart() {
    assertThat(isActiveAfterUpdate(600_000, TimeRanges.of(590_001, 600_001), 0)).isTrue();
    assertThat(isActiveAfterUpdate(610_000, TimeRanges.of(590_001, 600_001), 8_000)).isTrue();

    assertThat(isActiveAfterUpdate(610_000, TimeRanges.of(590_001, 610_001), 9_000)).isFalse();
    assertThat(isActiveAfterUpdate(620_000, TimeRanges.of(590_001, 610_001), 18_000)).isFalse();
  }

  @Test
  void endsAfterItsTimeoutIfNoWindowFinishesWithoutReplay() {
    assertThat(isActiveAfterUpdate(600_000, TimeRanges.EMPTY, 0)).isTrue();

    assertThat(isActiveAfterUpdate(620_000, TimeRanges.EMPTY, 20_000)).isFalse();
  }

  private boolean isActiveAfterUpdate(long closedMillis, TimeRanges finishedEnds, long nowMillis) {
    deferral.updateState(true, 10_000, closedMillis, List.of(finishedEnds), nowMillis);
    return deferral.isActive(nowMillis);
  }
}
