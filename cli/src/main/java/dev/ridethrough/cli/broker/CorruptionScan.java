package dev.ridethrough.cli.broker;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogFileUtils;

/**
 * Checks that the files of one log hold its {@link SyncedRange}. What follows the range may be a
 * torn write, and is not read. It changes no file. See {@code journal/broker-disk-rollback.md}.
 */
final class CorruptionScan {
  private final Path directory;
  private final SyncedRange range;
  private final NavigableMap<Long, Integer> leaderEpochs;
  private long nextOffset;

  private CorruptionScan(Path directory, SyncedRange range) throws IOException {
    this.directory = directory;
    this.range = range;
    leaderEpochs = LogFiles.readLeaderEpochs(directory);
  }

  /**
   * Returns a description of the first corruption.
   *
   * @param recoveryPoint Kafka's recovery truncates at an invalid batch in the segments from this
   *     offset on, so those are read completely. Of earlier ones, only the headers are read.
   */
  static Optional<String> findCorruption(Path directory, SyncedRange range, long recoveryPoint)
      throws IOException {
    try {
      new CorruptionScan(directory, range).checkLog(recoveryPoint);
      return Optional.empty();
    } catch (CorruptRecordException e) {
      return Optional.of("log=%s is corrupt: %s".formatted(directory, e.getMessage()));
    }
  }

  /** Returns whether the other fields of the header can be read. */
  static boolean hasValidHeader(RecordBatch batch) {
    return batch.magic() == RecordBatch.CURRENT_MAGIC_VALUE
        && batch.sizeInBytes() >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  }

  private void checkLog(long recoveryPoint) throws IOException {
    // Kafka would replace a log without its topic ID by an empty one.
    if (!range.topicId().equals(Uuid.ZERO_UUID)
        && !range.topicId().equals(LogFiles.readTopicId(directory))) {
      throw new CorruptRecordException("no partition.metadata with topicId=" + range.topicId());
    }
    if (range.startOffset() >= range.endOffset()) {
      return;
    }
    NavigableMap<Long, Path> segments = LogFiles.listSegments(directory);
    long firstRecoveredOffset =
        findBaseOffset(segments, Math.min(recoveryPoint, range.endOffset()));
    long firstOffset =
        Math.min(firstRecoveredOffset, findBaseOffset(segments, range.startOffset()));
    for (long baseOffset : segments.tailMap(firstOffset).keySet()) {
      advanceTo(baseOffset);
      if (nextOffset < range.endOffset()) {
        checkSegment(baseOffset, baseOffset >= firstRecoveredOffset);
      }
      if (nextOffset >= range.endOffset()) {
        return;
      }
    }
    throw new CorruptRecordException(
        "it ends at offset=%d, but was synced to offset=%d"
            .formatted(nextOffset, range.endOffset()));
  }

  private void checkSegment(long baseOffset, boolean isRecovered) throws IOException {
    File segment = LogFileUtils.logFile(directory.toFile(), baseOffset);
    try (FileRecords records = FileRecords.open(segment, false)) {
      for (var batch : records.batches()) {
        checkBatch(batch, isRecovered);
        if (nextOffset >= range.endOffset()) {
          return;
        }
      }
    }
  }

  private void checkBatch(RecordBatch batch, boolean verifiesChecksum) {
    if (!hasValidHeader(batch) || (verifiesChecksum && !batch.isValid())) {
      throw new CorruptRecordException("the batch at offset=%d is invalid".formatted(nextOffset));
    }
    // The checksum covers neither the base offset nor the leader epoch.
    advanceTo(batch.baseOffset());
    Map.Entry<Long, Integer> epoch = leaderEpochs.floorEntry(batch.lastOffset());
    if (batch.lastOffset() >= range.getFirstRequiredOffset()
        && (epoch == null || epoch.getValue() != batch.partitionLeaderEpoch())) {
      throw new CorruptRecordException(
          "leader-epoch-checkpoint lacks epoch=%d of the batch at offset=%d"
              .formatted(batch.partitionLeaderEpoch(), nextOffset));
    }
    nextOffset = batch.nextOffset();
  }

  private void advanceTo(long offset) {
    if (offset < nextOffset || offset > Math.max(nextOffset, range.getFirstRequiredOffset())) {
      throw new CorruptRecordException(
          "found offset=%d, expected offset=%d".formatted(offset, nextOffset));
    }
    nextOffset = offset;
  }

  private static long findBaseOffset(NavigableMap<Long, Path> segments, long offset) {
    return Objects.requireNonNullElse(segments.floorKey(offset), 0L);
  }
}
