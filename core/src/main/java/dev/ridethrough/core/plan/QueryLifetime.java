package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.core.time.TimeRanges;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The windows that a query publishes: those that end after {@code afterEndMillis} and by {@code
 * lastEndMillis}. Each bound is a window end of the query, 0, or {@link #UNBOUNDED_MILLIS}.
 *
 * @param planVersion the version that added the query
 * @param discardedMillis the boundary of the update that deleted all windows, or UNBOUNDED_MILLIS.
 *     Earlier rows still have the panes that the query needed.
 * @param stoppedMillis the ledger's closing time at that update, after which the query's windows
 *     make no row late. Null if they do so up to discardedMillis, as in earlier releases.
 */
public record QueryLifetime(
    int planVersion,
    long afterEndMillis,
    long lastEndMillis,
    long discardedMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long stoppedMillis) {
  /** The year 10000, which no event time reaches and to which windows can still be added. */
  public static final long UNBOUNDED_MILLIS = 253_402_300_800_000L;

  static final QueryLifetime SUBMITTED =
      new QueryLifetime(0, 0, UNBOUNDED_MILLIS, UNBOUNDED_MILLIS, null);

  /** Returns the lifetime with the windows that start at or after {@code boundaryMillis}. */
  static QueryLifetime startAt(int planVersion, WindowSpec window, long boundaryMillis) {
    return new QueryLifetime(
        planVersion, findLastEnd(window, boundaryMillis), UNBOUNDED_MILLIS, UNBOUNDED_MILLIS, null);
  }

  /** Returns this lifetime without the windows that end by {@code endMillis}. */
  QueryLifetime startAfter(WindowSpec window, long endMillis) {
    return new QueryLifetime(
        planVersion,
        Math.max(afterEndMillis, window.getSliceStart(endMillis)),
        lastEndMillis,
        discardedMillis,
        stoppedMillis);
  }

  /** Returns this lifetime without the windows that start at or after {@code boundaryMillis}. */
  QueryLifetime endAt(WindowSpec window, long boundaryMillis) {
    return new QueryLifetime(
        planVersion,
        afterEndMillis,
        Math.max(afterEndMillis, findLastEnd(window, boundaryMillis)),
        discardedMillis,
        stoppedMillis);
  }

  QueryLifetime discardAt(long boundaryMillis, @Nullable Long closingMillis) {
    return new QueryLifetime(
        planVersion, afterEndMillis, lastEndMillis, boundaryMillis, closingMillis);
  }

  TimeRanges createEnds() {
    return TimeRanges.of(afterEndMillis + 1, lastEndMillis + 1);
  }

  /** Returns the event time from which the query affects no pane or derived column. */
  long findInputEndMillis() {
    return Math.min(lastEndMillis, discardedMillis);
  }

  /** Returns the event time after which the end of a window makes no row late. */
  long findStopMillis() {
    return Math.min(
        findInputEndMillis(), Objects.requireNonNullElse(stoppedMillis, UNBOUNDED_MILLIS));
  }

  @JsonIgnore
  public boolean isDiscarded() {
    return discardedMillis < UNBOUNDED_MILLIS;
  }

  /** Returns whether the query was removed before its first window. */
  @JsonIgnore
  public boolean isEmpty() {
    return lastEndMillis <= afterEndMillis;
  }

  @JsonIgnore
  public boolean isRemoved() {
    return lastEndMillis < UNBOUNDED_MILLIS;
  }

  /** Returns the end of the last window that starts before {@code boundaryMillis}, or 0. */
  private static long findLastEnd(WindowSpec window, long boundaryMillis) {
    return boundaryMillis == 0 ? 0 : window.getLastEnd(boundaryMillis - 1);
  }
}
