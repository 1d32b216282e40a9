package dev.ridethrough.core.node;

/** The time source of a node. Safety never depends on either reading. */
public interface Clock {
  /** Returns milliseconds since the Unix epoch. May jump in either direction. */
  long getEpochMillis();

  /**
   * Returns an epoch time that the true time has not passed if at most one machine's clock is
   * wrong, or 0 if the log's append times already have that property.
   */
  default long getLatestEpochMillis() {
    return 0;
  }

  /** Returns whether the clocks of two failure domains have reached {@link #getEpochMillis}. */
  default boolean isConfirmed() {
    return false;
  }

  /** Returns monotonic nanoseconds from an arbitrary origin. */
  long getNanos();

  /** Returns monotonic milliseconds from an arbitrary origin. */
  default long getMonotonicMillis() {
    return Math.floorDiv(getNanos(), 1_000_000L);
  }
}
