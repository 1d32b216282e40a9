package dev.ridethrough.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.simulator.SuppliedClock;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplayPauseTest {
  private static final TimeRanges MISSING_PANES = TimeRanges.of(0, 50_000);

  private final ReplayPause pause =
      createPause(
          10_000,
          500,
          List.of(new SlidingWindow(10_000, 10_000), new SlidingWindow(300_000, 300_000)));

  @Test
  void pausesOneSecondBeforeAndAfterClose() {
    assertThat(
            LongStream.of(99_499, 99_500, 101_499, 101_500)
                .mapToObj(
                    nowMillis ->
                        pause.isPaused(
                            new SuppliedClock(() -> nowMillis),
                            Long.MAX_VALUE,
                            false,
                            () -> MISSING_PANES,
                            () -> MISSING_PANES)))
        .containsExactly(false, true, true, false);
  }

  @Test
  void continuesIfClosingWindowHasMissingPanes() {
    assertThat(
            pause.isPaused(
                new SuppliedClock(() -> 300_500),
                Long.MAX_VALUE,
                false,
                () -> MISSING_PANES,
                () -> MISSING_PANES))
        .isFalse();
    assertThat(
            pause.isPaused(
                new SuppliedClock(() -> 600_500),
                Long.MAX_VALUE,
                false,
                () -> MISSING_PANES,
                () -> MISSING_PANES))
        .isTrue();
  }

  @Test
  void pausesOnlyAroundThePublicationIfClosingWindowIsApproximate() {
    assertThat(
            LongStream.range(299_000, 302_000)
                .filter(
                    nowMillis ->
                        pause.isPaused(
                            new SuppliedClock(() -> nowMillis),
                            Long.MAX_VALUE,
                            false,
                            () -> TimeRanges.EMPTY,
                            () -> MISSING_PANES)))
        .containsExactlyElementsOf(LongStream.range(300_100, 300_700).boxed().toList());
  }

  @Test
  void pausesRepairsForFirstFiveSecondsOfCatchUp() {
    assertThat(
            LongStream.of(102_000, 106_999, 107_000)
                .mapToObj(
                    nowMillis ->
                        pause.isPaused(
                            new SuppliedClock(() -> nowMillis),
                            Long.MAX_VALUE,
                            true,
                            () -> TimeRanges.EMPTY,
                            () -> TimeRanges.EMPTY)))
        .containsExactly(true, true, false);
  }

  /** The second window is of a removed query, so its ends never close. */
  @Test
  void leavesTimeBetweenClosesOfWindowsWithDifferentOffsets() {
    ReplayPause offsetPause =
        createPause(
            5_000,
            0,
            List.of(new SlidingWindow(5_000, 5_000), new SlidingWindow(5_000, 5_000, 1_000, null)));

    assertThat(
            LongStream.range(100_000, 105_000)
                .filter(
                    nowMillis ->
                        !offsetPause.isPaused(
                            new SuppliedClock(() -> nowMillis),
                            100_000,
                            false,
                            () -> TimeRanges.EMPTY,
                            () -> TimeRanges.EMPTY))
                .count())
        .isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void continuesDuringCatchUpIfPanesAreMissing() {
    assertThat(
            pause.isPaused(
                new SuppliedClock(() -> 102_000),
                Long.MAX_VALUE,
                true,
                () -> MISSING_PANES,
                () -> MISSING_PANES))
        .isFalse();
  }

  @Test
  void leavesRepairsOneFifthOfPaneWhileCloseIsOverdue() {
    assertThat(
            LongStream.range(100_000, 110_000)
                .filter(
                    nowMillis ->
                        pause.isPaused(
                            new SuppliedClock(() -> nowMillis),
                            90_000,
                            false,
                            () -> TimeRanges.EMPTY,
                            () -> TimeRanges.EMPTY)))
        .hasSize(8_000);
    assertThat(
            pause.isPaused(
                new SuppliedClock(() -> 104_000),
                90_000,
                false,
                () -> MISSING_PANES,
                () -> MISSING_PANES))
        .isFalse();
  }

  @Test
  void pausesAtMostOneFifthOfShortPanes() {
    ReplayPause shortPause = createPause(1_000, 500, List.of(new SlidingWindow(1_000, 1_000)));
    assertThat(
            LongStream.range(100_000, 110_000)
                .filter(
                    nowMillis ->
                        shortPause.isPaused(
                            new SuppliedClock(() -> nowMillis),
                            Long.MAX_VALUE,
                            false,
                            () -> MISSING_PANES,
                            () -> MISSING_PANES)))
        .hasSize(2_000);
  }

  @Test
  void resumesWithinTenSecondsWhileCloseOfLongPaneIsOverdue() {
    ReplayPause hourlyPause =
        createPause(3_600_000, 0, List.of(new SlidingWindow(3_600_000, 3_600_000)));

    assertThat(countPausedMillis(hourlyPause, 3_660_000, 3_670_000)).isEqualTo(8_000);
  }

  private static long countPausedMillis(ReplayPause pause, long startMillis, long endMillis) {
    return LongStream.range(startMillis, endMillis)
        .filter(
            nowMillis ->
                pause.isPaused(
                    new SuppliedClock(() -> nowMillis),
                    0,
                    false,
                    () -> TimeRanges.EMPTY,
                    () -> TimeRanges.EMPTY))
        .count();
  }

  private static ReplayPause createPause(
      long paneMillis, long watermarkDelayMillis, List<WindowSpec> windows) {
    return new ReplayPause(
        paneMillis, watermarkDelayMillis, windows, new PaneLayout(windows)::getPaneStart);
  }
}
