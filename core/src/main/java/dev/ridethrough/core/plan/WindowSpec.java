package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The windows of a query. Time is divided into slices of one slide, and a window is a run of
 * consecutive slices. One window ends with each slice, and is identified by that end.
 *
 * <p>Slices need not start at multiples of the slide, and in a time zone their lengths differ. So
 * only the methods of this class may compute a boundary; the size and slide are for estimates.
 */
public abstract sealed class WindowSpec permits SlidingWindow, CumulativeWindow {
  /** Beyond every event time, and far enough from the limits of a long for any arithmetic. */
  private static final long MAX_TIME_MILLIS = 1L << 62;

  /** The subclass of a stored window. */
  enum Kind {
    SLIDING,
    CUMULATIVE
  }

  /** The stored form, in which null stands for an offset of 0, for UTC and for SLIDING. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Settings(
      long sizeMillis,
      long slideMillis,
      @Nullable Long offsetMillis,
      @Nullable ZoneSnapshot timeZone,
      @Nullable Kind kind) {}

  private final Settings settings;
  private final SliceBoundaries boundaries;
  private final long sliceCount;

  WindowSpec(Settings settings, SliceBoundaries boundaries) {
    this.settings = settings;
    this.boundaries = boundaries;
    sliceCount = settings.sizeMillis / settings.slideMillis;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static WindowSpec fromSettings(Settings settings) {
    long offsetMillis = Objects.requireNonNullElse(settings.offsetMillis, 0L);
    return switch (Objects.requireNonNullElse(settings.kind, Kind.SLIDING)) {
      case SLIDING ->
          new SlidingWindow(
              settings.sizeMillis, settings.slideMillis, offsetMillis, settings.timeZone);
      case CUMULATIVE ->
          new CumulativeWindow(
              settings.sizeMillis, settings.slideMillis, offsetMillis, settings.timeZone);
    };
  }

  @JsonValue
  Settings getSettings() {
    return settings;
  }

  /** Returns the length of the longest window without a clock change. */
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

  /** Returns {@code sizeMillis / slideMillis}. */
  public long getSliceCount() {
    return sliceCount;
  }

  /** Returns whether windows overlap and have different starts. */
  public boolean isHopping() {
    return sliceCount > 1 && !isCumulative();
  }

  /** Returns whether several windows have the same start. */
  public boolean isCumulative() {
    return settings.kind == Kind.CUMULATIVE;
  }

  /** Returns tumbling, hopping or cumulative. */
  public String formatKind() {
    return isCumulative() ? "cumulative" : isHopping() ? "hopping" : "tumbling";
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
  public abstract long getLastEnd(long timeMillis);

  /** Returns the end of the window before the one that ends at {@code endMillis}, or 0. */
  public long getPreviousEnd(long endMillis) {
    return getSliceStart(endMillis - 1);
  }

  /** Returns the start of the window that ends at {@code endMillis}, which may be negative. */
  public abstract long getStart(long endMillis);

  /** Returns the start of the first pane of the window that ends at {@code endMillis}. */
  public long getFirstPaneStart(long endMillis) {
    return Math.max(0, getStart(endMillis));
  }

  /** Returns the end of the earliest window that starts at or after any {@code timeMillis}. */
  public long getFirstEndStartingFrom(long timeMillis) {
    return getFirstEndStartingAfter(Math.clamp(timeMillis, -MAX_TIME_MILLIS, MAX_TIME_MILLIS) - 1);
  }

  /** Returns the end of the earliest window that starts after {@code timeMillis}. */
  abstract long getFirstEndStartingAfter(long timeMillis);

  /** Returns true only if every window of {@code other} ends at the end of one of these. */
  public boolean containsEndsOf(WindowSpec other) {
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
