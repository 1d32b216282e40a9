package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.MemoryPool;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * The tombstones that a pass has found before a load. Any other one in the offsets of that pass had
 * been removed by then, after the rows that it deletes, so the load has read none of those rows.
 */
final class TombstoneIndex implements AutoCloseable {
  /** A map and a set have up to 4 slots for a key while they grow, of 16 and 8 bytes. */
  private static final int KEY_BYTES = 96;

  private static final int RESERVED_KEY_STEP = 1_024;

  private final MemoryPool.Reservation memory;

  /** The last tombstone of each key. Null once the index is closed, as at its memory limit. */
  private @Nullable Long2LongMap offsetsByKeyHash = new Long2LongOpenHashMap();

  /** The keys whose last loaded message precedes their tombstone. */
  private LongSet undeletedKeyHashes = new LongOpenHashSet();

  /** Takes at most a quarter of the limit of {@code memory}, and closes it. */
  TombstoneIndex(MemoryPool.Reservation memory) {
    this.memory = memory;
  }

  void addTombstone(long keyHash, long offset) {
    if (!(offsetsByKeyHash instanceof Long2LongMap offsets)) {
      return;
    }
    long byteCount = (long) KEY_BYTES * (offsets.size() + RESERVED_KEY_STEP);
    if ((long) KEY_BYTES * offsets.size() >= memory.getSizeBytes()
        && (byteCount > memory.getLimitBytes() / 4 || !memory.tryResize(byteCount))) {
      close();
    } else {
      offsets.put(keyHash, offset);
    }
  }

  /** Takes the next message of the load, after all tombstones. */
  void addLoadedMessage(long keyHash, long offset) {
    if (offsetsByKeyHash == null) {
      return;
    }
    if (offset < offsetsByKeyHash.getOrDefault(keyHash, -1)) {
      undeletedKeyHashes.add(keyHash);
    } else {
      undeletedKeyHashes.remove(keyHash);
    }
  }

  /** Returns whether the load may have read a row, but not the tombstone that deletes it. */
  boolean mayLackDeletion() {
    return offsetsByKeyHash == null || !undeletedKeyHashes.isEmpty();
  }

  @Override
  public void close() {
    if (offsetsByKeyHash != null) {
      offsetsByKeyHash = null;
      undeletedKeyHashes = LongSet.of();
      memory.close();
    }
  }
}
