package dev.ridethrough.verification.job;

/** The periods of a running total. One starts {@code offsetMillis} after each multiple. */
public record TotalPeriod(long lengthMillis, long offsetMillis) {
  /** Returns the start of the period of the window that ends at {@code endMillis}. */
  public long findStartMillis(long endMillis) {
    return endMillis - 1 - Math.floorMod(endMillis - 1 - offsetMillis, lengthMillis);
  }
}
