package dev.ridethrough.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplayPauseTest {
  private static final TimeRanges UNREAD_PANES = TimeRanges.of(0, 50_000);

  private final ReplayPause pause =
      new ReplayPause(
          10_000, 500, List.of(new WindowSpec(10_000, 10_000), new WindowSpec(300_000, 300_000)));

  @Test
  void pausesOneSecondBeforeAndAfterClose() {
    assertThat(
            LongStream.of(99_499, 99_500, 101_499, 101_500)
                .mapToObj(nowMillis -> pause.isPaused(nowMillis, () -> UNREAD_PANES)))
        .containsExactly(false, true, true, false);
  }

  @Test
  void continuesIfClosingWindowHasUnreadPanes() {
    assertThat(pause.isPaused(300_500, () -> UNREAD_PANES)).isFalse();
    assertThat(pause.isPaused(600_500, () -> UNREAD_PANES)).isTrue();
  }

  @Test
  void pausesAtMostOneFifthOfShortPanes() {
    ReplayPause shortPause = new ReplayPause(1_000, 500, List.of(new WindowSpec(1_000, 1_000)));
    assertThat(
            LongStream.range(100_000, 110_000)
                .filter(nowMillis -> shortPause.isPaused(nowMillis, () -> UNREAD_PANES)))
        .hasSize(2_000);
  }
}
