package dev.ridethrough.cli.broker;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.checkpoint.CheckpointFileWithFailureHandler;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Keeps each log's {@link SyncedRange} true at every instant: a range grows only after Kafka has
 * synced the records, and shrinks durably before Kafka removes any.
 *
 * <p>{@link SyncedRangePatch} makes Kafka call the public methods, each before the operation that
 * it names. Kafka holds the log's lock during those that change a range.
 */
public final class SyncedRangeTracker {
  /** After a power loss, a range lacks the records of at most this interval. */
  static final long SYNC_INTERVAL_MILLIS = 1000;

  private static final Map<File, SyncedRangeFile> FILES_BY_LOG_DIRECTORY =
      new ConcurrentHashMap<>();

  private interface RangeUpdate {
    SyncedRange applyTo(SyncedRange range) throws IOException;
  }

  private SyncedRangeTracker() {}

  /** Tracks the logs that Kafka opens in {@code logDirectory} from now on. */
  static void startTracking(Path logDirectory) throws IOException {
    startTracking(logDirectory, new SyncedRangeFile(logDirectory));
  }

  static void startTracking(Path logDirectory, SyncedRangeFile file) {
    FILES_BY_LOG_DIRECTORY.put(logDirectory.toFile(), file);
  }

  /** Runs every {@link #SYNC_INTERVAL_MILLIS}. */
  static void syncRanges(Path logDirectory) {
    try {
      syncFile(logDirectory.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Is also called when a log is opened. Deleted and stray logs get no range. */
  public static void recordTrim(UnifiedLog log, long startOffset) throws IOException {
    SyncedRangeFile file = FILES_BY_LOG_DIRECTORY.get(log.dir().getParentFile());
    String logName = log.dir().getName();
    if (file != null && logName.equals(log.topicPartition().toString())) {
      SyncedRange range = file.getRange(logName);
      file.putRange(
          logName,
          range == null
              ? new SyncedRange(Uuid.ZERO_UUID, startOffset, log.logEndOffset(), 0)
              : range.raiseStartOffset(startOffset));
    }
  }

  /** The records below {@code endOffset} are synced, and the last are not yet acknowledged. */
  public static void recordRecoveryPoint(LocalLog log, long endOffset) throws IOException {
    // The background sync after a roll may report an offset from before a truncation.
    if (endOffset != log.logEndOffset()) {
      return;
    }
    updateRange(
        log.dir(),
        range -> {
          Uuid topicId =
              range.topicId().equals(Uuid.ZERO_UUID)
                  ? LogFiles.readTopicId(log.dir().toPath())
                  : range.topicId();
          // After a truncation inside a batch, the records end below Kafka's end offset.
          long storedEndOffset =
              endOffset > range.contiguousOffset()
                  ? endOffset
                  : log.segments().activeSegment().readNextOffset();
          return new SyncedRange(
              topicId, range.startOffset(), range.contiguousOffset(), storedEndOffset);
        });
  }

  /** A follower of a compacted log appends batches with gaps between them. */
  public static void recordAppend(LocalLog log, MemoryRecords records) throws IOException {
    long nextOffset = log.logEndOffset();
    boolean hasGap = false;
    for (RecordBatch batch : records.batches()) {
      hasGap |= batch.baseOffset() != nextOffset;
      nextOffset = batch.nextOffset();
    }
    if (hasGap) {
      allowGaps(log.dir(), nextOffset);
    }
  }

  public static void recordCompaction(UnifiedLog log) throws IOException {
    allowGaps(log.dir(), log.activeSegment().baseOffset());
  }

  public static void recordTruncation(LocalLog log, long targetOffset) throws IOException {
    LogSegment segment = log.segments().floorSegment(targetOffset).orElseThrow();
    var firstRemovedBatch = segment.translateOffset(targetOffset);
    boolean isBatchBoundary = firstRemovedBatch != null && firstRemovedBatch.offset == targetOffset;
    shrinkRange(
        log.dir(),
        range -> {
          // Kafka removes whole batches, so the remaining ones may end below targetOffset.
          boolean isExact = isBatchBoundary && targetOffset > range.getFirstRequiredOffset();
          return new SyncedRange(
              range.topicId(),
              Math.min(range.startOffset(), targetOffset),
              isExact ? range.contiguousOffset() : targetOffset,
              Math.min(range.endOffset(), isExact ? targetOffset : segment.baseOffset()));
        });
  }

  public static void recordFullTruncation(LocalLog log, long startOffset) throws IOException {
    shrinkRange(
        log.dir(),
        range -> new SyncedRange(range.topicId(), startOffset, startOffset, startOffset));
  }

  /** Kafka renames a log's directory when the log is deleted or stray. */
  public static void recordRename(LocalLog log) throws IOException {
    SyncedRangeFile file = FILES_BY_LOG_DIRECTORY.get(log.dir().getParentFile());
    if (file != null) {
      file.removeRange(log.dir().getName());
      file.syncFile();
    }
  }

  public static void prepareSegmentDeletion(LocalLog log) throws IOException {
    syncStartOffset(log.dir());
  }

  /**
   * The checkpoint in a log's directory holds its leader epochs, without the trimmed ones. A leader
   * that served offsets below its first epoch could not tell a follower where they diverge.
   */
  public static void prepareCheckpoint(CheckpointFileWithFailureHandler<?> checkpoint)
      throws IOException {
    syncStartOffset(checkpoint.file.getParentFile());
  }

  private static void syncStartOffset(File directory) throws IOException {
    SyncedRangeFile file = FILES_BY_LOG_DIRECTORY.get(directory.getParentFile());
    if (file != null && file.hasUnsyncedStartOffset(directory.getName())) {
      file.syncFile();
    }
  }

  private static void allowGaps(File directory, long contiguousOffset) throws IOException {
    shrinkRange(directory, range -> range.raiseContiguousOffset(contiguousOffset));
  }

  private static void shrinkRange(File directory, RangeUpdate update) throws IOException {
    updateRange(directory, update);
    syncFile(directory.getParentFile());
  }

  private static void updateRange(File directory, RangeUpdate update) throws IOException {
    SyncedRangeFile file = FILES_BY_LOG_DIRECTORY.get(directory.getParentFile());
    SyncedRange range = file == null ? null : file.getRange(directory.getName());
    if (file != null && range != null) {
      file.putRange(directory.getName(), update.applyTo(range));
    }
  }

  private static void syncFile(File logDirectory) throws IOException {
    SyncedRangeFile file = FILES_BY_LOG_DIRECTORY.get(logDirectory);
    if (file != null) {
      file.syncFile();
    }
  }
}
