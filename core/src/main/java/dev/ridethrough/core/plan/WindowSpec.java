package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The windows of a query. Time is divided into slices of one slide, and a window is {@code size /
 * slide} consecutive slices; a tumbling window is one. A window is identified by its end.
 *
 * <p>Slices need not start at multiples of the slide, and in a time zone their lengths differ. So
 * only the methods of this class may compute a boundary; the size and slide are for estimates.
 */
public final class WindowSpec {
  /** Beyond every event time, and far enough from the limits of a long for any arithmetic. */
  private static final long MAX_TIME_MILLIS = 1L << 62;

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Settings(
      long sizeMillis,
      long slideMillis,
      @Nullable Long offsetMillis,
      @Nullable ZoneSnapshot timeZone) {}

  private final Settings settings;
  private final SliceBoundaries boundaries;
  private final long sliceCount;

  /** Creates windows that are aligned to the epoch in UTC. */
  public WindowSpec(long sizeMillis, long slideMillis) {
    this(sizeMillis, slideMillis, 0, null);
  }

  /** Creates windows that start {@code offsetMillis} after multiples of the slide in local time. */
  public WindowSpec(
      long sizeMillis, long slideMillis, long offsetMillis, @Nullable ZoneSnapshot timeZone) {
    long phaseMillis = Math.floorMod(offsetMillis, slideMillis);
    settings =
        new Settings(sizeMillis, slideMillis, phaseMillis == 0 ? null : phaseMillis, timeZone);
    boundaries = new SliceBoundaries(slideMillis, phaseMillis, timeZone);
    sliceCount = sizeMillis / slideMillis;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static WindowSpec fromSettings(Settings settings) {
    return new WindowSpec(
        settings.sizeMillis,
        settings.slideMillis,
        Objects.requireNonNullElse(settings.offsetMillis, 0L),
        settings.timeZone);
  }

  @JsonValue
  Settings getSettings() {
    return settings;
  }

  /** Returns the length of a window without a clock change. */
  public long sizeMillis() {
    return settings.sizeMillis;
  }

  /** Returns the length of a slice without a clock change. */
  public long slideMillis() {
    return settings.slideMillis;
  }

  /** Returns the offset, which is less than the slide and not negative. */
  public long getOffsetMillis() {
    return Objects.requireNonNullElse(settings.offsetMillis, 0L);
  }

  public @Nullable ZoneSnapshot getTimeZone() {
    return settings.timeZone;
  }

  /** Returns the number of slices in a window. */
  public long getSliceCount() {
    return sliceCount;
  }

  /** Returns the number of the slice that contains {@code timeMillis}. */
  public long getSliceIndex(long timeMillis) {
    return boundaries.findIndex(timeMillis);
  }

  /** Returns the start of the slice {@code sliceIndex}, which may be negative. */
  public long getSliceBoundary(long sliceIndex) {
    return boundaries.getBoundary(sliceIndex);
  }

  /**
   * Returns the latest window end at or before {@code timeMillis}, or 0 if none is positive. The
   * slice that contains {@code timeMillis} has no rows before that.
   */
  public long getSliceStart(long timeMillis) {
    return Math.max(0, getSliceBoundary(getSliceIndex(timeMillis)));
  }

  /** Returns the end of the earliest window that contains {@code timeMillis}. */
  public long getFirstEnd(long timeMillis) {
    return getSliceBoundary(getSliceIndex(timeMillis) + 1);
  }

  /** Returns the end of the latest window that contains {@code timeMillis}. */
  public long getLastEnd(long timeMillis) {
    return getSliceBoundary(getSliceIndex(timeMillis) + sliceCount);
  }

  /** Returns the end of the window before the one that ends at {@code endMillis}, or 0. */
  public long getPreviousEnd(long endMillis) {
    return getSliceStart(endMillis - 1);
  }

  /** Returns the start of the window that ends at {@code endMillis}, which may be negative. */
  public long getStart(long endMillis) {
    return getSliceBoundary(getSliceIndex(endMillis) - sliceCount);
  }

  /** Returns the start of the first pane of the window that ends at {@code endMillis}. */
  public long getFirstPaneStart(long endMillis) {
    return Math.max(0, getStart(endMillis));
  }

  /** Returns the end of the earliest window that starts at or after any {@code timeMillis}. */
  public long getFirstEndStartingFrom(long timeMillis) {
    long clampedMillis = Math.clamp(timeMillis, -MAX_TIME_MILLIS, MAX_TIME_MILLIS);
    return getSliceBoundary(getSliceIndex(clampedMillis - 1) + 1 + sliceCount);
  }

  /** Returns true only if every window of {@code other} ends at the end of one of these. */
  boolean containsEndsOf(WindowSpec other) {
    return boundaries.containsAll(other.boundaries);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WindowSpec window && settings.equals(window.settings);
  }

  @Override
  public int hashCode() {
    return settings.hashCode();
  }

  @Override
  public String toString() {
    return settings.toString();
  }
}
