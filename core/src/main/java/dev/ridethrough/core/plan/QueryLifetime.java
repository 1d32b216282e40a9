package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * The windows that a query publishes: those that end after {@code afterEndMillis} and by {@code
 * lastEndMillis}. Each bound is a window end of the query, 0, or {@link #UNBOUNDED_MILLIS}.
 *
 * @param planVersion the version that added the query
 */
public record QueryLifetime(int planVersion, long afterEndMillis, long lastEndMillis) {
  /** The year 10000, which no event time reaches and to which windows can still be added. */
  public static final long UNBOUNDED_MILLIS = 253_402_300_800_000L;

  static final QueryLifetime SUBMITTED = new QueryLifetime(0, 0, UNBOUNDED_MILLIS);

  /** Returns the lifetime with the windows that start at or after {@code boundaryMillis}. */
  static QueryLifetime startAt(int planVersion, WindowSpec window, long boundaryMillis) {
    return new QueryLifetime(planVersion, findLastEnd(window, boundaryMillis), UNBOUNDED_MILLIS);
  }

  /** Returns this lifetime without the windows that start at or after {@code boundaryMillis}. */
  QueryLifetime endAt(WindowSpec window, long boundaryMillis) {
    return new QueryLifetime(
        planVersion, afterEndMillis, Math.max(afterEndMillis, findLastEnd(window, boundaryMillis)));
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
