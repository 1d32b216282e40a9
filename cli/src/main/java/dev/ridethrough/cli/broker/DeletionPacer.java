package dev.ridethrough.cli.broker;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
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

  private record Segment(FileChannel channel, long byteCount) {}

  private final Path logDirectory;
  private final Map<Path, Segment> segments = new LinkedHashMap<>();
  private long heldBytes;
  private long stepCount;

  DeletionPacer(Path logDirectory) {
    this.logDirectory = logDirectory;
  }

  /** Runs every {@link #STEP_INTERVAL_MILLIS}. */
  void runStep() {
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
        segment.channel.close();
      }
    }
  }

  private void openDeletedSegments(Path partition) throws IOException {
    String suffix =
        LogFileUtils.LOG_FILE_SUFFIX
            + (partition.toString().endsWith(LogFileUtils.DELETE_DIR_SUFFIX)
                ? ""
                : LogFileUtils.DELETED_FILE_SUFFIX);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(partition, file -> file.toString().endsWith(suffix))) {
      for (Path file : files) {
        if (segments.size() < MAX_OPEN_SEGMENT_COUNT && !segments.containsKey(file)) {
          FileChannel channel = FileChannel.open(file);
          Segment segment = new Segment(channel, channel.size());
          segments.put(file, segment);
          heldBytes += segment.byteCount;
        }
      }
    } catch (NoSuchFileException _) {
      // Kafka has renamed or deleted the partition, or deleted the file, since it was listed.
    }
  }
}
