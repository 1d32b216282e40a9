package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.StoreIntegrity;
import dev.ridethrough.core.node.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store's {@link StoreIntegrity}, and the synced bytes of each segment, in volatile memory.
 * That proves to the next process whether its disk is current. A reboot deletes the proof.
 *
 * <p>The file consists of slots of two numbers. The first has the integrity. Each other has a
 * segment's marker and synced bytes, which are 0 in an unused slot.
 */
final class StoreWitness {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreWitness.class);
  private static final String FILE_NAME = "store-1";
  private static final int SLOT_BYTES = 2 * Long.BYTES;

  /** Tells the first slot from the zeros of a file that was deleted while a process used it. */
  private static final long INTEGRITY_KEY = 1;

  private record Slot(int index, long syncedBytes) {}

  private final Map<Long, Slot> slotsByMarker = new HashMap<>();
  private final BitSet usedSlots = new BitSet();

  /** The synced bytes of the earlier process that the load has yet to find, by marker. */
  private final Map<Long, Long> expectedBytesByMarker = new HashMap<>();

  /** Null after a failure. */
  private @Nullable Disk memory;

  private StoreIntegrity integrity = StoreIntegrity.UNVERIFIED;

  StoreWitness(@Nullable Disk memory, boolean isNewDisk) {
    this.memory = memory;
    usedSlots.set(0);
    try {
      if (memory != null && memory.listFiles().contains(FILE_NAME)) {
        readSlots(memory);
      }
    } catch (IOException cause) {
      deleteFile(cause);
    }
    setIntegrity(isNewDisk ? StoreIntegrity.DAMAGED : integrity);
  }

  private void readSlots(Disk source) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(source.getFileSize(FILE_NAME)));
    source.readBytes(FILE_NAME, 0, buffer);
    for (int index = 0; index < buffer.position() / SLOT_BYTES; index++) {
      long key = buffer.getLong(index * SLOT_BYTES);
      long value = buffer.getLong(index * SLOT_BYTES + Long.BYTES);
      if (index == 0) {
        integrity =
            key == INTEGRITY_KEY ? StoreIntegrity.decodeValue(value) : StoreIntegrity.UNVERIFIED;
      } else if (value > 0) {
        usedSlots.set(index);
        slotsByMarker.put(key, new Slot(index, value));
        expectedBytesByMarker.put(key, value);
      }
    }
  }

  /** An earlier process's {@code CURRENT} counts only once the disk has been compared. */
  StoreIntegrity getIntegrity() {
    return integrity == StoreIntegrity.CURRENT && !expectedBytesByMarker.isEmpty()
        ? StoreIntegrity.UNVERIFIED
        : integrity;
  }

  void setIntegrity(StoreIntegrity newIntegrity) {
    integrity = newIntegrity;
    writeSlot(0, INTEGRITY_KEY, newIntegrity.getCode());
  }

  /** Compares a segment of an earlier run, whose intact entries are {@code rows}, with its slot. */
  void checkSegment(SegmentFile file, List<SegmentFile.Row> rows) {
    long byteCount =
        rows.isEmpty() ? 0 : rows.getLast().position() + rows.getLast().header().byteCount();
    if (byteCount >= expectedBytesByMarker.getOrDefault(file.marker(), 0L)) {
      expectedBytesByMarker.remove(file.marker());
      recordSync(file, byteCount);
    }
  }

  /** Call it after the last {@link #checkSegment}. */
  void finishComparison() {
    if (!expectedBytesByMarker.isEmpty()) {
      LOGGER.warn(
          "{} segment files lack synced input, which will be copied from other stores",
          expectedBytesByMarker.size());
      setIntegrity(StoreIntegrity.DAMAGED);
      expectedBytesByMarker.keySet().forEach(this::clearSlot);
      expectedBytesByMarker.clear();
    }
  }

  /** Call it before any acknowledgement depends on the sync. */
  void recordSync(SegmentFile file, long syncedBytes) {
    if (syncedBytes > 0) {
      Slot previous = slotsByMarker.get(file.marker());
      int index = previous == null ? usedSlots.nextClearBit(0) : previous.index;
      usedSlots.set(index);
      slotsByMarker.put(file.marker(), new Slot(index, syncedBytes));
      writeSlot(index, file.marker(), syncedBytes);
    }
  }

  /** Call it before the file is deleted or reused. */
  void removeSegment(SegmentFile file) {
    clearSlot(file.marker());
  }

  private void clearSlot(long marker) {
    Slot slot = slotsByMarker.remove(marker);
    if (slot != null) {
      usedSlots.clear(slot.index);
      writeSlot(slot.index, 0, 0);
    }
  }

  private void writeSlot(int index, long key, long value) {
    try {
      if (memory != null) {
        memory.writeBytes(
            FILE_NAME,
            (long) index * SLOT_BYTES,
            ByteBuffer.allocate(SLOT_BYTES).putLong(key).putLong(value).flip());
      }
    } catch (IOException cause) {
      deleteFile(cause);
    }
  }

  /** An outdated file would vouch for an old disk, so the store stops if it cannot delete it. */
  private void deleteFile(IOException cause) {
    LOGGER.warn("Cannot use file={}: {}", FILE_NAME, cause.toString());
    try {
      Objects.requireNonNull(memory).deleteFile(FILE_NAME);
    } catch (IOException deletionFailure) {
      throw new UncheckedIOException(deletionFailure);
    }
    memory = null;
  }
}
