package dev.ridethrough.worker;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Clock;
import org.jspecify.annotations.Nullable;

/** A cursor that measures for how long it has been polled without returning a record. */
final class TimedCursor {
  /** A longer interval between two polls is a pause of the reader, and counts only this much. */
  private static final long MAX_POLL_INTERVAL_MILLIS = 100;

  private final LogCursor cursor;
  private final Clock clock;
  private long pollTimeMillis;
  private long idleMillis;
  private boolean hasReturnedRecord;
  private boolean hasReadQuorum;

  TimedCursor(LogCursor cursor, Clock clock) {
    this.cursor = cursor;
    this.clock = clock;
    pollTimeMillis = clock.getMonotonicMillis();
  }

  @Nullable LogRecord pollRecord() {
    LogRecord record = cursor.pollRecord();
    long nowMillis = clock.getMonotonicMillis();
    idleMillis =
        record != null
            ? 0
            : idleMillis + Math.min(MAX_POLL_INTERVAL_MILLIS, nowMillis - pollTimeMillis);
    pollTimeMillis = nowMillis;
    hasReturnedRecord |= record != null;
    hasReadQuorum = hasReadQuorum || (record == null && !cursor.isAwaitingQuorum());
    return record;
  }

  long getIdleMillis() {
    return idleMillis;
  }

  boolean hasReturnedRecord() {
    return hasReturnedRecord;
  }

  /** Returns whether {@link LogCursor#isAwaitingQuorum} was false after any empty poll. */
  boolean hasReadQuorum() {
    return hasReadQuorum;
  }

  boolean hasReachedEnd() {
    return cursor.hasReachedEnd();
  }

  boolean isBehind() {
    return cursor.isBehind();
  }

  void setDelayTolerant(boolean isTolerant) {
    cursor.setDelayTolerant(isTolerant);
  }

  void close() {
    cursor.close();
  }
}
