package dev.ridethrough.core.plan;

import dev.ridethrough.core.time.ZoneSnapshot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The strictly increasing, numbered times at which local time is an offset past a multiple of a
 * slide. As in {@code ZonedDateTime.of}, a repeated local time means its first occurrence, and a
 * skipped one is moved forward by the length of the gap. A clock change counts modulo the slide, so
 * it never merges or empties slices: hourly slices stay one hour long.
 */
final class SliceBoundaries {
  /** Event times are not negative, but their windows may start before 0. */
  private static final Instant FIRST_INSTANT = Instant.parse("1969-01-01T00:00:00Z");

  /** Later clock changes are ignored. No event time may be ahead of the clock. */
  private static final Instant LAST_INSTANT = Instant.parse("2200-01-01T00:00:00Z");

  private final long slideMillis;

  /** Boundary {@code i} is at {@code i * slideMillis + phaseMillis} until the first change. */
  private final long phaseMillis;

  /** For each clock change, the first value of that sum to which it applies. */
  private final long[] changeThresholds;

  /** Element {@code n} is how far the first {@code n} changes move a boundary back. */
  private final long[] shiftsMillis;

  /** The greatest common divisor of the slide and all shifts. */
  private final long granularityMillis;

  SliceBoundaries(long slideMillis, long offsetMillis, @Nullable ZoneSnapshot zone) {
    this.slideMillis = slideMillis;
    long firstOffsetMillis = zone == null ? 0 : zone.getOffsetMillis(FIRST_INSTANT.toEpochMilli());
    phaseMillis = Math.floorMod(offsetMillis - firstOffsetMillis, slideMillis);
    LongArrayList thresholds = new LongArrayList();
    LongArrayList shifts = LongArrayList.of(0);
    BigInteger granularity = BigInteger.valueOf(slideMillis);
    ZoneOffsetTransition change = zone == null ? null : zone.rules().nextTransition(FIRST_INSTANT);
    while (zone != null && change != null && change.getInstant().isBefore(LAST_INSTANT)) {
      long stepMillis = change.getDuration().toMillis() % slideMillis;
      if (stepMillis != 0) {
        long shiftMillis = shifts.topLong();
        thresholds.add(change.getInstant().toEpochMilli() + shiftMillis + Math.max(0, stepMillis));
        shifts.add(shiftMillis + stepMillis);
        granularity = granularity.gcd(BigInteger.valueOf(stepMillis));
      }
      change = zone.rules().nextTransition(change.getInstant());
    }
    changeThresholds = thresholds.toLongArray();
    shiftsMillis = shifts.toLongArray();
    granularityMillis = granularity.longValueExact();
  }

  /** Returns the evenly spaced boundaries that include all of these. */
  SliceBoundaries divideIntoSteps(long stepMillis) {
    if (granularityMillis % stepMillis != 0) {
      throw new IllegalArgumentException(
          "stepMillis=%d does not divide sizeMillis=%d and every clock change"
              .formatted(stepMillis, slideMillis));
    }
    return new SliceBoundaries(stepMillis, phaseMillis, null);
  }

  long getBoundary(long index) {
    long unshiftedMillis = index * slideMillis + phaseMillis;
    return unshiftedMillis - findShift(unshiftedMillis);
  }

  /** Returns the index of the last boundary at or before {@code timeMillis}. */
  long findIndex(long timeMillis) {
    if (changeThresholds.length == 0) {
      return Math.floorDiv(timeMillis - phaseMillis, slideMillis);
    }
    long index = Math.floorDiv(timeMillis - phaseMillis + findShift(timeMillis), slideMillis);
    while (getBoundary(index) > timeMillis) {
      index--;
    }
    while (getBoundary(index + 1) <= timeMillis) {
      index++;
    }
    return index;
  }

  /** Returns true only if every boundary of {@code other} is one of these. */
  boolean containsAll(SliceBoundaries other) {
    if (changeThresholds.length == 0) {
      return other.granularityMillis % slideMillis == 0
          && (other.phaseMillis - phaseMillis) % slideMillis == 0;
    }
    return other.slideMillis % slideMillis == 0
        && (other.phaseMillis - phaseMillis) % slideMillis == 0
        && Arrays.equals(changeThresholds, other.changeThresholds)
        && Arrays.equals(shiftsMillis, other.shiftsMillis);
  }

  private long findShift(long unshiftedMillis) {
    int index = Arrays.binarySearch(changeThresholds, unshiftedMillis);
    return shiftsMillis[index < 0 ? -index - 1 : index + 1];
  }
}
