package dev.ridethrough.core.plan;

/**
 * Windows of {@code sizeMillis} that end at every multiple of {@code slideMillis}. The size is a
 * multiple of the slide; the two are equal for tumbling windows. A window is identified by its end.
 */
public record WindowSpec(long sizeMillis, long slideMillis) {
  /** Returns the end of the earliest window that contains {@code timeMillis}. */
  public long getFirstEnd(long timeMillis) {
    return (Math.floorDiv(timeMillis, slideMillis) + 1) * slideMillis;
  }

  /** Returns the end of the latest window that contains {@code timeMillis}. */
  public long getLastEnd(long timeMillis) {
    return getFirstEnd(timeMillis) - slideMillis + sizeMillis;
  }
}
