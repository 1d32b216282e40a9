package dev.ridethrough.core.node;

/** The time source of a node. Safety never depends on either reading. */
public interface Clock {
  /** Returns milliseconds since the Unix epoch. May jump in either direction. */
  long getEpochMillis();

  /** Returns monotonic nanoseconds from an arbitrary origin. */
  long getNanos();

  /** Returns monotonic milliseconds from an arbitrary origin. */
  default long getMonotonicMillis() {
    return Math.floorDiv(getNanos(), 1_000_000L);
  }

  /** Returns the next multiple of {@code intervalMillis}, so that timers share their wake-ups. */
  static long alignDeadline(long nowMillis, long intervalMillis) {
    return (Math.floorDiv(nowMillis, intervalMillis) + 1) * intervalMillis;
  }
}
