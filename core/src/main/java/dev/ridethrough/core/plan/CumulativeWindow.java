package dev.ridethrough.core.plan;

import dev.ridethrough.core.time.ZoneSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * The windows of CUMULATE. Time is divided into periods like tumbling windows. A window starts with
 * its period, and ends with one of its steps. Steps are elapsed time, so a period with a clock
 * change has more or fewer of them.
 */
public final class CumulativeWindow extends WindowSpec {
  private final SliceBoundaries periods;

  /** Throws IllegalArgumentException unless every period is a multiple of {@code stepMillis}. */
  public CumulativeWindow(
      long sizeMillis, long stepMillis, long offsetMillis, @Nullable ZoneSnapshot timeZone) {
    this(
        new WindowSpec.Settings(
            sizeMillis,
            stepMillis,
            offsetMillis % sizeMillis == 0 ? null : Math.floorMod(offsetMillis, sizeMillis),
            timeZone,
            WindowSpec.Kind.CUMULATIVE),
        new SliceBoundaries(sizeMillis, offsetMillis, timeZone));
  }

  private CumulativeWindow(WindowSpec.Settings settings, SliceBoundaries periods) {
    super(settings, periods.divideIntoSteps(settings.slideMillis()));
    this.periods = periods;
  }

  @Override
  public long getLastEnd(long timeMillis) {
    return periods.getBoundary(periods.findIndex(timeMillis) + 1);
  }

  @Override
  public long getStart(long endMillis) {
    return periods.getBoundary(periods.findIndex(endMillis - 1));
  }

  @Override
  long getFirstEndStartingAfter(long timeMillis) {
    return getLastEnd(timeMillis) + slideMillis();
  }
}
