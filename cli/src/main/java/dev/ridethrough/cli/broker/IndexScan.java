package dev.ridethrough.cli.broker;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogFileUtils;

/**
 * Compares the indexes that Kafka's recovery would trust with their segments' batch headers. An
 * index has no checksum, and a wrong entry makes a leader skip or trim records.
 */
final class IndexScan {
  private static final int OFFSET_ENTRY_BYTES = 2 * Integer.BYTES;
  private static final int TIME_ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private IndexScan() {}

  /** Returns a recovery point from which Kafka rebuilds every wrong index in {@code directory}. */
  static long lowerRecoveryPoint(Path directory, long recoveryPoint) throws IOException {
    if (!Files.isDirectory(directory)) {
      return recoveryPoint;
    }
    var baseOffsets = LogFiles.listSegments(directory).navigableKeySet();
    long recoveredOffset = Objects.requireNonNullElse(baseOffsets.floor(recoveryPoint), 0L);
    return List.copyOf(baseOffsets.headSet(recoveredOffset)).parallelStream()
        .filter(baseOffset -> !hasValidIndexes(directory.toFile(), baseOffset))
        .findFirst()
        .orElse(recoveryPoint);
  }

  private static boolean hasValidIndexes(File directory, long baseOffset) {
    try (FileRecords records =
        FileRecords.open(LogFileUtils.logFile(directory, baseOffset), false)) {
      File offsetIndex = LogFileUtils.offsetIndexFile(directory, baseOffset);
      File timeIndex = LogFileUtils.timeIndexFile(directory, baseOffset);
      return offsetIndex.exists()
          && timeIndex.exists()
          && matchEntries(records, baseOffset, readEntries(offsetIndex), readEntries(timeIndex));
    } catch (CorruptRecordException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each entry must describe a batch, and the last time entry must have the largest timestamp. */
  private static boolean matchEntries(
      FileRecords records, long baseOffset, ByteBuffer offsetEntries, ByteBuffer timeEntries) {
    long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    boolean isMaxTimestampIndexed = true;
    for (var batch : records.batches()) {
      if (!CorruptionScan.hasValidHeader(batch)) {
        return false;
      }
      int relativeOffset = (int) (batch.lastOffset() - baseOffset);
      consumeEntry(
          offsetEntries,
          ByteBuffer.allocate(OFFSET_ENTRY_BYTES).putInt(relativeOffset).putInt(batch.position()));
      if (batch.maxTimestamp() > maxTimestamp) {
        maxTimestamp = batch.maxTimestamp();
        isMaxTimestampIndexed =
            consumeEntry(
                timeEntries,
                ByteBuffer.allocate(TIME_ENTRY_BYTES).putLong(maxTimestamp).putInt(relativeOffset));
      }
    }
    return isMaxTimestampIndexed && !offsetEntries.hasRemaining() && !timeEntries.hasRemaining();
  }

  /** Advances {@code entries} if its next entry equals the full buffer {@code expected}. */
  private static boolean consumeEntry(ByteBuffer entries, ByteBuffer expected) {
    int byteCount = expected.capacity();
    boolean isEqual =
        entries.remaining() >= byteCount
            && entries.slice(entries.position(), byteCount).equals(expected.flip());
    if (isEqual) {
      entries.position(entries.position() + byteCount);
    }
    return isEqual;
  }

  private static ByteBuffer readEntries(File index) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(index.toPath()));
  }
}
