package dev.ridethrough.core.checkpoint;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads one {@link StoredObject}. It collects intact chunks from one replica after another, and
 * never gives up, because a replica with the missing ones may return.
 */
public final class ObjectReader {
  private static final int MAX_RECORDS_PER_STEP = 16;
  private static final long IDLE_TIMEOUT_MILLIS = 5_000;

  /** After this many attempts that each read a quorum to its end, the object counts as missing. */
  private static final int MISSING_ATTEMPT_COUNT = 6;

  private static final long MISSING_RETRY_DELAY_MILLIS = 2_000;

  private final NodeEnvironment environment;
  private final LogPartition partition;
  private final StoredObject object;
  private final byte[] content;
  private final BitSet missingIndexes = new BitSet();
  private @Nullable LogCursor cursor;
  private int attemptCount;
  private int exhaustedAttemptCount;

  /** The time at which the cursor is replaced, or the next one is opened. */
  private long nextAttemptMillis = Long.MIN_VALUE;

  public ObjectReader(NodeEnvironment environment, LogPartition partition, StoredObject object) {
    this.environment = environment;
    this.partition = partition;
    this.object = object;
    content = new byte[object.byteCount()];
    missingIndexes.set(0, ObjectChunk.countChunks(object));
  }

  public StoredObject getObject() {
    return object;
  }

  /** Reads a few records, and returns their count. */
  public int readChunks() {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (cursor == null && !isComplete() && nowMillis >= nextAttemptMillis) {
      cursor =
          environment
              .log()
              .openTimestampCursor(partition, object.timestampMillis(), attemptCount++);
      nextAttemptMillis = nowMillis + IDLE_TIMEOUT_MILLIS;
    }

    int recordCount = 0;
    while (cursor != null && recordCount < MAX_RECORDS_PER_STEP) {
      LogRecord record = cursor.pollRecord();
      if (record == null) {
        handleIdleCursor(cursor, nowMillis);
        break;
      }

      recordCount++;
      nextAttemptMillis = nowMillis + IDLE_TIMEOUT_MILLIS;
      ObjectChunk.copyChunk(record, object, content).ifPresent(missingIndexes::clear);
      if (isComplete()) {
        close();
      }
    }
    return recordCount;
  }

  public boolean isComplete() {
    return missingIndexes.isEmpty();
  }

  /** Returns whether some chunk is intact on no replica that answers. */
  public boolean isMissing() {
    return !isComplete() && exhaustedAttemptCount >= MISSING_ATTEMPT_COUNT;
  }

  /** Throws FormatException unless the whole content has been read, and has its checksum. */
  public byte[] getContent() {
    long checksum = ObjectChunk.computeChecksum(content, 0, content.length);
    if (!isComplete() || checksum != object.checksum()) {
      throw new FormatException(
          "%s has checksum=%d and missingChunks=%s".formatted(object, checksum, missingIndexes));
    }
    return content;
  }

  public void close() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  private void handleIdleCursor(LogCursor idleCursor, long nowMillis) {
    boolean isExhausted = idleCursor.hasReachedEnd() && !idleCursor.isAwaitingQuorum();
    if (isExhausted || nowMillis >= nextAttemptMillis) {
      close();
      exhaustedAttemptCount += isExhausted ? 1 : 0;
      nextAttemptMillis = nowMillis + (isMissing() ? MISSING_RETRY_DELAY_MILLIS : 0);
    }
  }
}
