package dev.ridethrough.migration;

import dev.ridethrough.core.log.LogPartition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the intact record batches in the directory of one Kafka partition. It changes no file. */
final class ReplicaScan {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaScan.class);
  private static final int MAX_EXTENT_BYTES = 1 << 20;
  private static final int CHECKPOINT_HEADER_LINE_COUNT = 2;

  // Positions in the header of a record batch.
  private static final int MAGIC_INDEX = 16;
  private static final int CHECKSUM_INDEX = 17;
  private static final int CHECKED_BYTES_INDEX = 21;

  private static final Pattern SEGMENT_NAME = Pattern.compile("(\\d{20})\\.log");

  private static final Pattern TOPIC_ID = Pattern.compile("topic_id: ([\\w-]{22})");

  private final Path directory;
  private final List<Extent> extents = new ArrayList<>();
  private @Nullable String corruptTail;

  /** Later batches do not clear it, because the records may be intact and must not be given up. */
  private @Nullable String readError;

  private ReplicaScan(Path directory) {
    this.directory = directory;
  }

  static Replica scanReplica(
      String brokerAddress, LogPartition partition, Path directory, @Nullable SyncedRange range) {
    ReplicaScan scan = new ReplicaScan(directory);
    List<Long> segmentOffsets = scan.listSegmentOffsets();
    for (long segmentOffset : segmentOffsets) {
      try {
        scan.scanSegment(segmentOffset, segmentOffset == segmentOffsets.getLast());
      } catch (IOException cause) {
        scan.recordReadError(scan.formatPosition(segmentOffset, 0), cause);
      }
    }
    long trimmedOffset = segmentOffsets.isEmpty() ? 0 : segmentOffsets.getFirst();
    if (range != null) {
      trimmedOffset = Math.min(trimmedOffset, range.startOffset());
      scan.checkEndOffset(range.endOffset());
    }
    return new Replica(
        brokerAddress,
        partition,
        scan.readLeaderEpochs(),
        trimmedOffset,
        scan.extents,
        scan.readError == null ? scan.corruptTail : scan.readError,
        scan.readTopicId());
  }

  /** Returns whether {@code bytes} still are the batches that the scan found as {@code extent}. */
  static boolean matchesExtent(byte[] bytes, Extent extent) {
    ByteBuffer batches = ByteBuffer.wrap(bytes);
    long expectedOffset = extent.startOffset();
    for (RecordBatch batch = findBatch(batches); batch != null; batch = findBatch(batches)) {
      if (!hasValidChecksum(batch) || batch.baseOffset() != expectedOffset) {
        return false;
      }
      expectedOffset = batch.nextOffset();
      batches.position(batches.position() + batch.sizeInBytes());
    }
    return expectedOffset == extent.endOffset();
  }

  static Path getSegmentFile(Path directory, long segmentOffset) {
    return directory.resolve(String.format(Locale.ROOT, "%020d.log", segmentOffset));
  }

  private List<Long> listSegmentOffsets() {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> SEGMENT_NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(name -> Long.parseLong(name.group(1)))
          .sorted()
          .toList();
    } catch (IOException | UncheckedIOException cause) {
      // A missing directory is reported with its synced offset.
      if (!Files.notExists(directory)) {
        recordReadError("the start of " + directory, cause);
      }
      return List.of();
    }
  }

  private void checkEndOffset(long syncedOffset) {
    long endOffset = extents.isEmpty() ? 0 : extents.getLast().endOffset();
    if (corruptTail == null && endOffset < syncedOffset) {
      corruptTail =
          "offset=%d of %s (synced to offset=%d)".formatted(endOffset, directory, syncedOffset);
    }
  }

  private void recordReadError(String location, Exception cause) {
    readError = "%s (unreadable: %s)".formatted(location, cause);
    LOGGER.warn("The records from {} must be taken from another broker", readError);
  }

  private String formatPosition(long segmentOffset, int position) {
    return "position=%d of %s".formatted(position, getSegmentFile(directory, segmentOffset));
  }

  private @Nullable String readTopicId() {
    try {
      Matcher matcher = TOPIC_ID.matcher(Files.readString(directory.resolve("partition.metadata")));
      return matcher.find() ? matcher.group(1) : null;
    } catch (IOException _) {
      return null;
    }
  }

  private NavigableMap<Long, Integer> readLeaderEpochs() {
    NavigableMap<Long, Integer> epochs = new TreeMap<>();
    try {
      List<String> lines = Files.readAllLines(directory.resolve("leader-epoch-checkpoint"));
      for (String line : lines.subList(CHECKPOINT_HEADER_LINE_COUNT, lines.size())) {
        String[] fields = line.split(" ", -1);
        int epoch = Integer.parseInt(fields[0]);
        long startOffset = Long.parseLong(fields[1]);
        // As in Kafka, an entry replaces the earlier ones that do not precede it.
        epochs.tailMap(startOffset).clear();
        epochs.values().removeIf(earlierEpoch -> earlierEpoch >= epoch);
        epochs.put(startOffset, epoch);
      }
      return epochs;
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return new TreeMap<>();
    }
  }

  private void scanSegment(long segmentOffset, boolean isLast) throws IOException {
    ByteBuffer segment =
        ByteBuffer.wrap(Files.readAllBytes(getSegmentFile(directory, segmentOffset)));
    long expectedOffset = segmentOffset;
    boolean followsInvalidBatch = false;
    for (RecordBatch batch = findBatch(segment); batch != null; batch = findBatch(segment)) {
      // The checksum does not cover the base offset.
      boolean isValid =
          hasValidChecksum(batch)
              && (followsInvalidBatch
                  ? batch.baseOffset() > expectedOffset
                  : batch.baseOffset() == expectedOffset);
      if (isValid) {
        corruptTail = null;
        expectedOffset = batch.nextOffset();
        addExtent(
            new Extent(
                segmentOffset,
                segment.position(),
                batch.sizeInBytes(),
                batch.partitionLeaderEpoch(),
                batch.baseOffset(),
                expectedOffset));
      } else {
        recordCorruption(segmentOffset, segment.position());
      }
      followsInvalidBatch = !isValid;
      segment.position(segment.position() + batch.sizeInBytes());
    }
    if (segment.hasRemaining() && !(isLast && isTornBatch(segment.slice(), expectedOffset))) {
      recordCorruption(segmentOffset, segment.position());
    }
  }

  private static boolean hasValidChecksum(RecordBatch batch) {
    return batch.magic() == RecordBatch.CURRENT_MAGIC_VALUE && batch.isValid();
  }

  private void recordCorruption(long segmentOffset, int position) {
    if (corruptTail == null) {
      corruptTail = formatPosition(segmentOffset, position);
    }
  }

  /** Returns whether {@code tail} is the start of a batch, as an interrupted write leaves it. */
  private static boolean isTornBatch(ByteBuffer tail, long expectedOffset) {
    if (tail.limit() < CHECKED_BYTES_INDEX) {
      return true;
    }
    if (tail.getLong(0) != expectedOffset
        || tail.get(MAGIC_INDEX) != RecordBatch.CURRENT_MAGIC_VALUE) {
      return false;
    }
    // If a prefix has the batch's checksum, the batch is whole, and its length is corrupt.
    CRC32C checksum = new CRC32C();
    for (int index = CHECKED_BYTES_INDEX; index < tail.limit(); index++) {
      checksum.update(tail.get(index));
      if ((int) checksum.getValue() == tail.getInt(CHECKSUM_INDEX)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the batch at the position of {@code segment}, unless its header is torn or malformed.
   */
  private static @Nullable RecordBatch findBatch(ByteBuffer segment) {
    try {
      var batches = MemoryRecords.readableRecords(segment.slice()).batchIterator();
      return batches.hasNext() ? batches.next() : null;
    } catch (KafkaException _) {
      return null;
    }
  }

  private void addExtent(Extent extent) {
    if (!extents.isEmpty()
        && extents.getLast().isFollowedBy(extent)
        && extents.getLast().byteCount() + extent.byteCount() <= MAX_EXTENT_BYTES) {
      extents.add(extents.removeLast().appendExtent(extent));
    } else {
      extents.add(extent);
    }
  }
}
