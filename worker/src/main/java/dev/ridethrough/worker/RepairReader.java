package dev.ridethrough.worker;

import dev.ridethrough.core.block.InputRecord;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a part of a log partition again, from one replica after another, for a scan that lacks
 * records.
 */
final class RepairReader {
  private static final int ATTEMPT_COUNT = 4;
  private static final long IDLE_TIMEOUT_MILLIS = 1_000;

  /** A record may trail the manifest that follows it in another replica by this much. */
  private static final long REORDERING_MILLIS = 20;

  private final NodeEnvironment environment;
  private final LogPartition logPartition;
  private final Log.ReadClass readClass;
  private final InputPosition start;
  private final long endMillis;
  private final Predicate<InputRecord> endCondition;

  private @Nullable TimedCursor cursor;
  private int nextAttempt;
  private int attemptCount;
  private long nextAttemptMillis;
  private boolean exhausted;
  private boolean hasReadQuorum;

  /** Each attempt reads from {@code start} to a manifest that reaches {@code endMillis}. */
  RepairReader(
      NodeEnvironment environment,
      LogPartition logPartition,
      Log.ReadClass readClass,
      InputPosition start,
      long endMillis) {
    this(
        environment,
        logPartition,
        readClass,
        start,
        endMillis,
        record -> record instanceof Manifest manifest && manifest.getEndMillis() >= endMillis);
  }

  /** Each attempt reads from {@code start} to a record that meets {@code endCondition}. */
  RepairReader(
      NodeEnvironment environment,
      LogPartition logPartition,
      Log.ReadClass readClass,
      InputPosition start,
      long endMillis,
      Predicate<InputRecord> endCondition) {
    this.endCondition = endCondition;
    this.environment = environment;
    this.logPartition = logPartition;
    this.readClass = readClass;
    this.start = start;
    this.endMillis = endMillis;
    // Repeated repairs thus reach every replica, however many there are.
    nextAttempt = 1 + environment.random().nextInt(60);
    nextAttemptMillis = environment.clock().getMonotonicMillis() + REORDERING_MILLIS;
  }

  /**
   * Returns whether this repair reads the panes of {@code [fromMillis, toMillis)} and no others.
   */
  boolean readsPanes(long fromMillis, long toMillis) {
    return start.timeMillis() == fromMillis && endMillis == toMillis;
  }

  boolean isExhausted() {
    return exhausted;
  }

  /** Returns whether any attempt has read a quorum of replicas. */
  boolean hasReadQuorum() {
    return hasReadQuorum;
  }

  /** Passes the next record to {@code filter}, and returns whether there was one. */
  boolean readRecord(CommitFilter filter) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis >= nextAttemptMillis
        || (cursor != null && cursor.getIdleMillis() >= IDLE_TIMEOUT_MILLIS * attemptCount)) {
      startAttempt();
    }
    LogRecord record = cursor == null ? null : cursor.pollRecord();
    hasReadQuorum |= cursor != null && cursor.hasReadQuorum();
    if (record == null) {
      return false;
    }
    InputRecord decoded = filter.addRecord(record);
    if (decoded != null && endCondition.test(decoded)) {
      nextAttemptMillis = Math.min(nextAttemptMillis, nowMillis + REORDERING_MILLIS);
    }
    return true;
  }

  void close() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  private void startAttempt() {
    close();
    nextAttemptMillis = Long.MAX_VALUE;
    exhausted = attemptCount == ATTEMPT_COUNT;
    if (!exhausted) {
      attemptCount++;
      cursor =
          new TimedCursor(
              environment.log().openInputCursor(logPartition, start, readClass, nextAttempt++),
              environment.clock());
    }
  }
}
