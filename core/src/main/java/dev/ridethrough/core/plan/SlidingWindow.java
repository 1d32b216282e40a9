package dev.ridethrough.core.plan;

import dev.ridethrough.core.time.ZoneSnapshot;
import org.jspecify.annotations.Nullable;

/** The windows of HOP, each of {@code size / slide} slices, and those of TUMBLE, of one slice. */
public final class SlidingWindow extends WindowSpec {
  /** Creates windows that are aligned to the epoch in UTC. */
  public SlidingWindow(long sizeMillis, long slideMillis) {
    this(sizeMillis, slideMillis, 0, null);
  }

  /** Creates windows that start {@code offsetMillis} after multiples of the slide in local time. */
  public SlidingWindow(
      long sizeMillis, long slideMillis, long offsetMillis, @Nullable ZoneSnapshot timeZone) {
    super(
        new WindowSpec.Settings(
            sizeMillis,
            slideMillis,
            offsetMillis % slideMillis == 0 ? null : Math.floorMod(offsetMillis, slideMillis),
            timeZone,
            null),
        new SliceBoundaries(slideMillis, offsetMillis, timeZone));
  }

  @Override
  public long getLastEnd(long timeMillis) {
    return getSliceBoundary(getSliceIndex(timeMillis) + getSliceCount());
  }

  @Override
  public long getStart(long endMillis) {
    return getSliceBoundary(getSliceIndex(endMillis) - getSliceCount());
  }

  @Override
  long getFirstEndStartingAfter(long timeMillis) {
    return getSliceBoundary(getSliceIndex(timeMillis) + 1 + getSliceCount());
  }
}
