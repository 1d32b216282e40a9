package dev.ridethrough.cli.broker;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the rate at which deleted segments are freed, because a file system that frees gigabytes
 * at once delays every sync. Kafka renames a segment a second before it deletes it. This class
 * opens it in between, so its blocks are freed only when it is closed here. See {@code
 * journal/log-trimming.md}.
 */
final class DeletionPacer {
  static final long STEP_INTERVAL_MILLIS = 100;

  /** With whole segments of 32 MiB, a step frees one. */
  static final long STEP_BYTES = 16 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(DeletionPacer.class);
  private static final int STEPS_PER_SCAN = 5;
  private static final int MAX_OPEN_SEGMENT_COUNT = 2048;

  private record Segment(FileChannel channel, long byteCount, boolean isStray) {}

  private final Path logDirectory;
  private final Map<Path, Segment> segments = new LinkedHashMap<>();
  private long heldBytes;
  private long stepCount;

  DeletionPacer(Path logDirectory) {
    this.logDirectory = logDirectory;
  }

  /** Runs every {@link #STEP_INTERVAL_MILLIS}. */
  synchronized void runStep() {
    try {
      if (stepCount++ % STEPS_PER_SCAN == 0) {
        scanPartitions();
      }
      if (!segments.isEmpty()) {
        closeSegments(Files.getFileStore(logDirectory).getUsableSpace());
      }
    } catch (IOException e) {
      LOGGER.warn("Pacing the deletions in {} failed: {}", logDirectory, e.toString());
    }
  }

  /** Deletes stray logs up to the limit of open segments. Later steps free their blocks. */
  synchronized void deleteStrayLogs() throws IOException {
    try (var directories =
        Files.newDirectoryStream(logDirectory, "*" + LogFileUtils.STRAY_DIR_SUFFIX)) {
      for (Path directory : directories) {
        for (Path file : LogFiles.listSegments(directory).values()) {
          openSegment(file, true);
          if (!segments.containsKey(file)) {
            return;
          }
          Files.delete(file);
        }
        Utils.delete(directory.toFile());
      }
    }
  }

  long getHeldBytes() {
    return heldBytes;
  }

  void scanPartitions() throws IOException {
    try (DirectoryStream<Path> partitions =
        Files.newDirectoryStream(logDirectory, Files::isDirectory)) {
      for (Path partition : partitions) {
        openDeletedSegments(partition);
      }
    }
  }

  /** Frees one step's bytes, and as many more as it takes to hold at most {@code usableBytes}. */
  void closeSegments(long usableBytes) throws IOException {
    long targetBytes = Math.min(heldBytes - STEP_BYTES, usableBytes);
    Iterator<Map.Entry<Path, Segment>> oldestFirst = segments.entrySet().iterator();
    while (heldBytes > targetBytes && oldestFirst.hasNext()) {
      Map.Entry<Path, Segment> entry = oldestFirst.next();
      if (!Files.exists(entry.getKey())) {
        Segment segment = entry.getValue();
        oldestFirst.remove();
        heldBytes -= segment.byteCount;
        try (FileChannel channel = segment.channel) {
          // Kafka keeps the segments of a stray log open, so closing one frees no disk space.
          if (segment.isStray) {
            channel.truncate(0);
          }
        }
      }
    }
  }

  private void openDeletedSegments(Path partition) throws IOException {
    boolean isDeletedLog = partition.toString().endsWith(LogFileUtils.DELETE_DIR_SUFFIX);
    String suffix = isDeletedLog ? "" : LogFileUtils.DELETED_FILE_SUFFIX;
    try {
      for (Path file : LogFiles.listSegments(partition, suffix).values()) {
        openSegment(file, false);
      }
    } catch (NoSuchFileException _) {
      // The partition was renamed or deleted, or the file was deleted, since it was listed.
    }
  }

  private void openSegment(Path file, boolean isStray) throws IOException {
    if (segments.size() < MAX_OPEN_SEGMENT_COUNT && !segments.containsKey(file)) {
      FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE);
      Segment segment = new Segment(channel, channel.size(), isStray);
      segments.put(file, segment);
      heldBytes += segment.byteCount;
    }
  }
}
