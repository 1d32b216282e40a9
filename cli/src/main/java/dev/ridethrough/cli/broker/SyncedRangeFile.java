package dev.ridethrough.cli.broker;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SyncedRange} of each log, by the name of its directory. Thread-safe.
 *
 * <p>The file is memory-mapped, so an update makes no system call and survives a process crash. It
 * survives a power loss only after {@link #syncFile}. Each log has a slot of one sector: its name,
 * then two checksummed copies of its range, so that an interrupted update leaves a valid one.
 */
class SyncedRangeFile {
  static final String FILE_NAME = "synced-ranges";

  private static final int FORMAT_VERSION = 1;
  private static final int SLOT_BYTES = 512;
  private static final int NAME_BYTES = 256;
  private static final int COPY_BYTES = 128;
  private static final int CHECKSUM_POSITION = COPY_BYTES - Integer.BYTES;
  private static final int GROWTH_BYTES = 1024 * SLOT_BYTES;

  /** {@code trimNumber} is the value of {@link #trimCount} after the log's latest trim. */
  private record Slot(int index, SyncedRange range, long trimNumber) {}

  private final Path file;
  private final Map<String, Slot> slots;
  private final BitSet usedIndexes = new BitSet();
  private MappedByteBuffer buffer;
  private long trimCount;
  private long syncedTrimCount;

  /** Creates the file if it does not exist. */
  SyncedRangeFile(Path logDirectory) throws IOException {
    file = logDirectory.resolve(FILE_NAME);
    slots = readSlots(file);
    slots.values().forEach(slot -> usedIndexes.set(slot.index));
    buffer = mapFile(file, GROWTH_BYTES);
    Utils.flushDir(logDirectory);
  }

  /** Returns an empty map if the file does not exist. */
  static Map<String, SyncedRange> readRanges(Path logDirectory) throws IOException {
    Map<String, SyncedRange> ranges = new HashMap<>();
    readSlots(logDirectory.resolve(FILE_NAME))
        .forEach((name, slot) -> ranges.put(name, slot.range));
    return ranges;
  }

  /** Returns false if the file is missing, truncated or without any range. */
  static boolean isComplete(Path logDirectory) throws IOException {
    Path file = logDirectory.resolve(FILE_NAME);
    return !readSlots(file).isEmpty() && Files.size(file) % GROWTH_BYTES == 0;
  }

  synchronized @Nullable SyncedRange getRange(String logName) {
    Slot slot = slots.get(logName);
    return slot == null ? null : slot.range;
  }

  synchronized void putRange(String logName, SyncedRange range) throws IOException {
    Slot previous = slots.get(logName);
    int index = previous == null ? allocateSlot() : previous.index;
    long trimNumber =
        previous != null && previous.range.startOffset() == range.startOffset()
            ? previous.trimNumber
            : ++trimCount;
    slots.put(logName, new Slot(index, range, trimNumber));
    byte[] bytes = encodeRange(logName, range);
    buffer.put(index * SLOT_BYTES, bytes);
    buffer.put(index * SLOT_BYTES + bytes.length, bytes, NAME_BYTES, COPY_BYTES);
  }

  synchronized void removeRange(String logName) {
    Slot slot = slots.remove(logName);
    if (slot != null) {
      buffer.put(slot.index * SLOT_BYTES, new byte[SLOT_BYTES]);
      usedIndexes.clear(slot.index);
    }
  }

  synchronized boolean hasUnsyncedStartOffset(String logName) {
    Slot slot = slots.get(logName);
    return slot != null && slot.range.startOffset() > 0 && slot.trimNumber > syncedTrimCount;
  }

  /** Does not block concurrent updates. */
  void syncFile() throws IOException {
    MappedByteBuffer currentBuffer;
    long currentTrimCount;
    synchronized (this) {
      currentBuffer = buffer;
      currentTrimCount = trimCount;
    }
    try {
      currentBuffer.force();
    } catch (UncheckedIOException e) {
      throw new IOException("file=%s cannot be synced".formatted(file), e);
    }
    synchronized (this) {
      syncedTrimCount = Math.max(syncedTrimCount, currentTrimCount);
    }
  }

  private int allocateSlot() throws IOException {
    int index = usedIndexes.nextClearBit(0);
    if ((index + 1) * SLOT_BYTES > buffer.capacity()) {
      buffer = mapFile(file, buffer.capacity() + GROWTH_BYTES);
    }
    usedIndexes.set(index);
    return index;
  }

  /** Extends the file with zeros, since a store into a sparse file would fail on a full disk. */
  private static MappedByteBuffer mapFile(Path file, int minByteCount) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      long byteCount =
          Math.ceilDiv(Math.max(minByteCount, output.length()), GROWTH_BYTES) * GROWTH_BYTES;
      output.seek(output.length());
      output.write(new byte[(int) (byteCount - output.length())]);
      output.getFD().sync();
      return output.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, output.length());
    }
  }

  private static Map<String, Slot> readSlots(Path file) throws IOException {
    Map<String, Slot> slots = new HashMap<>();
    ByteBuffer content =
        ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    for (int index = 0; index < content.capacity() / SLOT_BYTES; index++) {
      ByteBuffer slot = content.slice(index * SLOT_BYTES, SLOT_BYTES);
      ByteBuffer name = slot.slice(0, NAME_BYTES);
      for (int position = NAME_BYTES; position < SLOT_BYTES; position += COPY_BYTES) {
        ByteBuffer copy = slot.slice(position, COPY_BYTES);
        if (copy.getInt(CHECKSUM_POSITION) == computeChecksum(name, copy)) {
          String logName = US_ASCII.decode(name).toString().trim();
          slots.put(logName, new Slot(index, decodeRange(file, copy), 0));
          break;
        }
      }
    }
    return slots;
  }

  /** Returns the name and the first copy. */
  private static byte[] encodeRange(String logName, SyncedRange range) {
    ByteBuffer bytes = ByteBuffer.allocate(NAME_BYTES + COPY_BYTES).put(logName.getBytes(US_ASCII));
    ByteBuffer copy = bytes.slice(NAME_BYTES, COPY_BYTES);
    copy.putInt(FORMAT_VERSION)
        .putLong(range.topicId().getMostSignificantBits())
        .putLong(range.topicId().getLeastSignificantBits())
        .putLong(range.startOffset())
        .putLong(range.contiguousOffset())
        .putLong(range.endOffset());
    copy.putInt(CHECKSUM_POSITION, computeChecksum(bytes, copy));
    return bytes.array();
  }

  private static SyncedRange decodeRange(Path file, ByteBuffer copy) {
    int version = copy.getInt();
    if (version != FORMAT_VERSION) {
      throw new ConfigurationException(
          "%s has format_version=%d, but this release reads %d"
              .formatted(file, version, FORMAT_VERSION));
    }
    Uuid topicId = new Uuid(copy.getLong(), copy.getLong());
    return new SyncedRange(topicId, copy.getLong(), copy.getLong(), copy.getLong());
  }

  private static int computeChecksum(ByteBuffer name, ByteBuffer copy) {
    CRC32C checksum = new CRC32C();
    checksum.update(name.slice(0, NAME_BYTES));
    checksum.update(copy.slice(0, CHECKSUM_POSITION));
    return (int) checksum.getValue();
  }
}
