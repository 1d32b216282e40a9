package dev.ridethrough.core.follower;

import dev.ridethrough.core.follower.SnapshotAssembler.Snapshot;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import org.jspecify.annotations.Nullable;

/**
 * Applies a log partition to a {@link StateMachine} in offset order, and snapshots and trims the
 * partition. If its next record has been trimmed, it restores a snapshot and continues at that
 * snapshot's base. One exists, because no trim passes the base of a durable snapshot.
 *
 * @param <S> the decoded form of a snapshot
 */
public final class LogFollower<S> {
  /** Which of the retained snapshots to restore. */
  public enum RestorePoint {
    /** Applies as many records as possible, for a state that snapshots hold only in part. */
    OLDEST_SNAPSHOT,
    /** Applies as few records as possible, also at the start of a log that was never trimmed. */
    NEWEST_SNAPSHOT
  }

  private enum Phase {
    FOLLOWING,
    /** Reads on after a gap, up to the oldest snapshot. */
    BUFFERING,
    /** Looks for the newest snapshot with another cursor. */
    SEARCHING,
    /** Waits for the task that decodes the snapshot. */
    DECODING,
    CLOSED
  }

  private static final long SEARCH_INTERVAL_MILLIS = 200;

  private final NodeEnvironment environment;
  private final LogPartition partition;
  private final RestorePoint restorePoint;
  private final StateMachine<S> machine;
  private final SnapshotWriter snapshotWriter;
  private final GapBuffer gapBuffer = new GapBuffer();
  private @Nullable LogCursor cursor;
  private @Nullable SnapshotSearch search;
  private long nextOffset;
  private long nextSearchMillis = Long.MIN_VALUE;
  private Phase phase;

  /** Uses neither the log nor {@code machine} before {@link #applyRecords}. */
  public LogFollower(
      NodeEnvironment environment,
      LogPartition partition,
      RestorePoint restorePoint,
      StateMachine<S> machine) {
    this.environment = environment;
    this.partition = partition;
    this.restorePoint = restorePoint;
    this.machine = machine;
    snapshotWriter = new SnapshotWriter(environment, partition, machine);
    phase = restorePoint == RestorePoint.NEWEST_SNAPSHOT ? Phase.SEARCHING : Phase.FOLLOWING;
  }

  /** Returns the offset after the record that was applied last, or is being applied. */
  public long getNextOffset() {
    return nextOffset;
  }

  /** Reads at most {@code maxRecordCount} records, and returns 0 if there was no work. */
  public int applyRecords(int maxRecordCount) {
    return switch (phase) {
      case FOLLOWING, BUFFERING -> followLog(maxRecordCount);
      case SEARCHING -> continueSearch(maxRecordCount);
      case DECODING, CLOSED -> 0;
    };
  }

  /** See {@link LogCursor#setDelayTolerant}. */
  public void setDelayTolerant(boolean isTolerant) {
    if (cursor != null) {
      cursor.setDelayTolerant(isTolerant);
    }
  }

  public boolean isWritingSnapshot() {
    return snapshotWriter.isWriting();
  }

  /** Returns whether the log did not take the latest snapshot that this follower has finished. */
  public boolean hasSnapshotFailed() {
    return snapshotWriter.hasFailed();
  }

  /**
   * Appends a snapshot of the current state, and once it is durable trims the records before {@code
   * trimOffset}. A failure is not retried.
   */
  public void writeSnapshot(long trimOffset) {
    if (trimOffset > nextOffset) {
      throw new IllegalArgumentException(
          "trimOffset=%d exceeds nextOffset=%d".formatted(trimOffset, nextOffset));
    }
    snapshotWriter.writeSnapshot(nextOffset, trimOffset);
  }

  public void close() {
    phase = Phase.CLOSED;
    closeCursor();
    if (search != null) {
      search.close();
    }
  }

  private int followLog(int maxRecordCount) {
    if (cursor == null) {
      cursor = environment.log().openCursor(partition, nextOffset, Log.ReadClass.CONTROL);
    }
    LogCursor source = cursor;
    int recordCount = 0;
    while (recordCount < maxRecordCount && readRecord(source)) {
      recordCount++;
    }
    return recordCount;
  }

  private boolean readRecord(LogCursor source) {
    LogRecord record = phase == Phase.FOLLOWING ? gapBuffer.pollRecord() : null;
    if (record == null && (phase == Phase.FOLLOWING || phase == Phase.BUFFERING)) {
      record = source.pollRecord();
    }
    if (record == null) {
      return false;
    }
    if (record.offset() == nextOffset) {
      nextOffset++;
      machine.applyRecord(record);
    } else if (restorePoint == RestorePoint.NEWEST_SNAPSHOT) {
      phase = Phase.SEARCHING;
      closeCursor();
    } else {
      phase = Phase.BUFFERING;
      restoreIfPresent(gapBuffer.addRecord(record, machine.decodeFragment(record)));
    }
    return true;
  }

  private int continueSearch(int maxRecordCount) {
    if (search == null) {
      long nowMillis = environment.clock().getMonotonicMillis();
      if (nowMillis < nextSearchMillis) {
        return 0;
      }
      nextSearchMillis = nowMillis + SEARCH_INTERVAL_MILLIS;
      search = new SnapshotSearch(environment.log(), partition, machine, nextOffset + 1);
    }
    int recordCount = 0;
    while (recordCount < maxRecordCount && search.readRecord()) {
      recordCount++;
    }
    if (!search.isDone()) {
      return recordCount;
    }
    phase = Phase.FOLLOWING;
    restoreIfPresent(search.findSnapshot());
    search = null;
    return 1;
  }

  private void restoreIfPresent(@Nullable Snapshot snapshot) {
    if (snapshot == null) {
      return;
    }
    phase = Phase.DECODING;
    environment
        .tasks()
        .runTask(
            () -> machine.decodeSnapshot(snapshot.bytes()),
            decoded -> {
              if (phase != Phase.CLOSED) {
                phase = Phase.FOLLOWING;
                nextOffset = snapshot.baseOffset();
                machine.restoreSnapshot(decoded);
              }
            });
  }

  private void closeCursor() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }
}
