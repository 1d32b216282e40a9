package dev.ridethrough.cli.broker;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogFileUtils;

/** Reads Kafka's files in the directory of one log. */
final class LogFiles {
  private LogFiles() {}

  /** Returns the segments by base offset. */
  static NavigableMap<Long, Path> listSegments(Path directory) throws IOException {
    return listSegments(directory, "");
  }

  /** Returns the segments that Kafka has renamed with {@code suffix}, by base offset. */
  static NavigableMap<Long, Path> listSegments(Path directory, String suffix) throws IOException {
    NavigableMap<Long, Path> segments = new TreeMap<>();
    String ending = LogFileUtils.LOG_FILE_SUFFIX + suffix;
    try (var files =
        Files.newDirectoryStream(directory, file -> file.toString().endsWith(ending))) {
      files.forEach(file -> segments.put(LogFileUtils.offsetFromFile(file.toFile()), file));
    }
    return segments;
  }

  /** Returns {@link Uuid#ZERO_UUID} if the file is missing or malformed. */
  static Uuid readTopicId(Path directory) {
    File file = PartitionMetadataFile.newFile(directory.toFile());
    try {
      return file.exists()
          ? new PartitionMetadataFile(file, new LogDirFailureChannel(1)).read().topicId()
          : Uuid.ZERO_UUID;
    } catch (RuntimeException _) {
      // Kafka's parser throws several types, including NullPointerException for an empty file.
      return Uuid.ZERO_UUID;
    }
  }

  /** Returns the leader epochs by start offset, or none if the file is missing or malformed. */
  static NavigableMap<Long, Integer> readLeaderEpochs(Path directory) throws IOException {
    NavigableMap<Long, Integer> epochs = new TreeMap<>();
    File file = LeaderEpochCheckpointFile.newFile(directory.toFile());
    if (!file.exists()) {
      return epochs;
    }
    try {
      for (var entry : new LeaderEpochCheckpointFile(file, new LogDirFailureChannel(1)).read()) {
        // As in Kafka, an entry replaces the earlier ones that do not precede it.
        epochs.tailMap(entry.startOffset()).clear();
        epochs.values().removeIf(epoch -> epoch >= entry.epoch());
        epochs.put(entry.startOffset(), entry.epoch());
      }
      return epochs;
    } catch (KafkaStorageException | IllegalArgumentException _) {
      return new TreeMap<>();
    }
  }
}
