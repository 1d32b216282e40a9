package dev.ridethrough.gateway.rejection;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.gateway.batch.RejectedCodec;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.BitSet;

/**
 * The records of the rejected topic that repeat an earlier one. Each attempt at a batch lists its
 * rejections before it learns of a concurrent attempt, so only a reader can remove the copies.
 */
final class DuplicateRejectionIndex {
  /** A copy is recognized within this many records of its original. */
  private static final int MAX_HASH_COUNT = 32_768;

  private final LongLinkedOpenHashSet recentHashes = new LongLinkedOpenHashSet();

  /** Relative to {@code startOffset}. */
  private BitSet duplicates = new BitSet();

  private long startOffset;
  private long nextOffset;

  /** Returns the offset of the first record that has not been added. */
  long getNextOffset() {
    return nextOffset;
  }

  void trimBefore(long offset) {
    if (offset > startOffset) {
      int length = duplicates.length();
      duplicates = duplicates.get((int) Math.min(offset - startOffset, length), length);
      startOffset = offset;
      nextOffset = Math.max(nextOffset, offset);
    }
  }

  /** Returns whether {@code record} is no copy. All earlier records must have been added. */
  boolean addRecord(LogRecord record) {
    int index = Math.toIntExact(record.offset() - startOffset);
    if (record.offset() >= nextOffset) {
      nextOffset = record.offset() + 1;
      duplicates.set(
          index,
          (RejectedCodec.hasSequence(record) || RejectedCodec.findLabel(record) != null)
              && !recentHashes.add(Hashing.xxh3_64().hashBytesToLong(record.value())));
      if (recentHashes.size() > MAX_HASH_COUNT) {
        recentHashes.removeFirstLong();
      }
    }
    return index < 0 || !duplicates.get(index);
  }
}
