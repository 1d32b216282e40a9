package dev.ridethrough.core.log;

import org.jspecify.annotations.Nullable;

/** Reads one partition in order, with bounded prefetch. It retries through every failure. */
public interface LogCursor {
  /**
   * Returns the next record, or null if none has been fetched yet. If the next offset has been
   * trimmed, reading continues at the log's start, which shows as a gap in the offsets.
   */
  @Nullable LogRecord pollRecord();

  /** Returns false only if {@link #pollRecord} would return null. It changes nothing. */
  default boolean mayHaveRecord() {
    return true;
  }

  /**
   * Returns whether it has returned every record that was durable when it opened. A log whose end
   * offset tells that may always return false.
   */
  default boolean hasReachedEnd() {
    return false;
  }

  /**
   * Returns whether it may have omitted a record that was durable when it opened, because it has
   * not read a quorum of replicas yet. A log whose replicas have no gaps may always return false.
   */
  default boolean isAwaitingQuorum() {
    return false;
  }

  /**
   * Returns whether a replica has announced records that are still to be fetched. Another cursor
   * would then get them no sooner. A log whose cursors read only one replica returns false.
   */
  default boolean isBehind() {
    return false;
  }

  void close();

  /** A hint that the reader is in no hurry, so that records may arrive in fewer messages. */
  default void setDelayTolerant(boolean isTolerant) {}
}
