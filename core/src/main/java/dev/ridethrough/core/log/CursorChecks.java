package dev.ridethrough.core.log;

/** Limits the rate of a log client's passes over the timers of its cursors. */
public final class CursorChecks {
  private static final int MIN_CURSOR_COUNT = 100;
  private static final int CURSORS_PER_PAUSE_MILLI = 20;

  /** Well below the delays after which a cursor tries another broker. */
  private static final long MAX_PAUSE_MILLIS = 20;

  private CursorChecks() {}

  /** Returns the least time between two passes, which is 0 for few cursors. */
  public static long computePauseMillis(int cursorCount) {
    return cursorCount < MIN_CURSOR_COUNT
        ? 0
        : Math.min(MAX_PAUSE_MILLIS, cursorCount / CURSORS_PER_PAUSE_MILLI);
  }
}
