package dev.ridethrough.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.time.TimeRanges;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WindowEndsTest {
  private static final long PANE_MILLIS = 1_000;

  @Property(seed = "1", tries = 500)
  void coversExactlyTheWindowsWithAllTheirPanes(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long slideMillis = PANE_MILLIS * random.nextInt(1, 4);
    WindowSpec window = new SlidingWindow(slideMillis * random.nextInt(1, 4), slideMillis);
    TimeRanges panes = TimeRanges.EMPTY;
    for (int count = 0; count < 4; count++) {
      long startMillis = PANE_MILLIS * random.nextInt(30);
      panes =
          panes.addRanges(
              TimeRanges.of(startMillis, startMillis + PANE_MILLIS * random.nextInt(12)));
    }

    TimeRanges ends = WindowEnds.findCoveredEnds(window, panes);

    TimeRanges expectedPanes = TimeRanges.EMPTY;
    for (long endMillis = slideMillis; endMillis < 60 * PANE_MILLIS; endMillis += slideMillis) {
      boolean covered = panes.containsAll(WindowEnds.getPanes(window, endMillis));
      assertThat(ends.containsTime(endMillis)).as("endMillis=%d", endMillis).isEqualTo(covered);
      if (covered) {
        expectedPanes = expectedPanes.addRanges(WindowEnds.getPanes(window, endMillis));
      }
    }
    assertThat(WindowEnds.getPanes(window, ends)).isEqualTo(expectedPanes);
  }

  @Test
  void findsOldestAbsentWindow() {
    WindowSpec window = new SlidingWindow(10_000, 5_000);
    TimeRanges ends =
        WindowEnds.createEnds(window, 5_000, 15_000)
            .addRanges(WindowEnds.createEnds(window, 25_000, 30_000));

    assertThat(WindowEnds.findFirstAbsentEnd(window, TimeRanges.EMPTY)).isEqualTo(5_000);
    assertThat(WindowEnds.findFirstAbsentEnd(window, ends)).isEqualTo(20_000);
  }
}
