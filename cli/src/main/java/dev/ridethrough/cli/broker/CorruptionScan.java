package dev.ridethrough.cli.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogFileUtils;

/**
 * Finds synced records that crash recovery would mistake for a torn write and truncate. It changes
 * no file. See {@code journal/broker-disk-rollback.md}.
 */
final class CorruptionScan {
  private CorruptionScan() {}

  /** {@code recoveryPoints} has the offset below which each partition is known to be synced. */
  static Optional<Path> findCorruptSegment(
      Path logDirectory, Map<TopicPartition, Long> recoveryPoints) throws IOException {
    for (Map.Entry<TopicPartition, Long> entry : recoveryPoints.entrySet()) {
      NavigableMap<Long, Path> segments = listSegments(logDirectory, entry.getKey());
      long firstOffset = Objects.requireNonNullElse(segments.floorKey(entry.getValue()), 0L);
      for (Path segment : segments.tailMap(firstOffset).values()) {
        if (isCorrupt(segment, entry.getValue(), false)) {
          return Optional.of(segment);
        }
      }
    }
    for (Path segment :
        listSegments(logDirectory, Topic.CLUSTER_METADATA_TOPIC_PARTITION).values()) {
      if (isCorrupt(segment, 0, true)) {
        return Optional.of(segment);
      }
    }
    return Optional.empty();
  }

  private static NavigableMap<Long, Path> listSegments(Path logDirectory, TopicPartition partition)
      throws IOException {
    NavigableMap<Long, Path> segmentsByOffset = new TreeMap<>();
    Path directory = logDirectory.resolve(partition.toString());
    if (Files.isDirectory(directory)) {
      try (var files = Files.newDirectoryStream(directory, "*" + LogFileUtils.LOG_FILE_SUFFIX)) {
        files.forEach(
            file -> segmentsByOffset.put(LogFileUtils.offsetFromFile(file.toFile()), file));
      }
    }
    return segmentsByOffset;
  }

  /**
   * @param isMetadata true for the log without a recovery point. Its appends are small, so a later
   *     valid batch shows that an invalid one was synced.
   */
  private static boolean isCorrupt(Path segment, long recoveryPoint, boolean isMetadata)
      throws IOException {
    long nextOffset = LogFileUtils.offsetFromFile(segment.toFile());
    int leaderEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
    long validBytes = 0;
    boolean hasInvalidBatch = false;
    try (FileRecords records = FileRecords.open(segment.toFile(), false)) {
      for (RecordBatch batch : records.batches()) {
        if (batch.magic() != RecordBatch.CURRENT_MAGIC_VALUE || !batch.isValid()) {
          hasInvalidBatch = true;
        } else if (hasInvalidBatch) {
          return isMetadata || nextOffset < recoveryPoint;
        } else if (batch.baseOffset() < nextOffset || batch.partitionLeaderEpoch() < leaderEpoch) {
          // The checksum covers neither field.
          return true;
        } else {
          nextOffset = batch.nextOffset();
          leaderEpoch = batch.partitionLeaderEpoch();
          validBytes += batch.sizeInBytes();
        }
      }
    } catch (CorruptRecordException _) {
      return nextOffset < recoveryPoint;
    }
    return validBytes < Files.size(segment) && nextOffset < recoveryPoint;
  }
}
