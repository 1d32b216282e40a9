package dev.ridethrough.runtime.ingest;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.gateway.entry.TableFailure;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * The partition and Kafka timestamp of each key's last message in a table's topic, and whether the
 * key has a row. In one partition, the offsets give the order. With valid_from, each version of a
 * key, and its deletion, has such an entry too.
 */
final class TableKeyIndex {
  /** A map has up to 8/3 slots of 16 bytes for a key, and its former array while it grows. */
  static final int KEY_BYTES = 64;

  private static final int TIMESTAMP_SHIFT = 17;
  private static final long MAX_TIMESTAMP = Long.MAX_VALUE >> TIMESTAMP_SHIFT;
  private static final long PARTITION_MASK = 0xffff;
  private static final long ABSENT = -1;

  /** Only {@code APPLIED} changes the key's row. */
  enum Outcome {
    APPLIED,
    /** A later message of another partition has been applied. */
    OUTDATED,
    /** Its order against a message of another partition is unknown, or can no longer be kept. */
    UNORDERED,
    /** The key is new, and the table is full. */
    REFUSED
  }

  /** An entry is the timestamp, the partition index, and one bit for a row. */
  private final Long2LongOpenHashMap entriesByKeyHash = new Long2LongOpenHashMap();

  private final boolean hasVersions;

  /** The keys of the current batch, whose versions apply in any order. Null in a load, for all. */
  private @Nullable LongSet batchKeyHashes;

  private long rowCount;

  TableKeyIndex(boolean hasVersions) {
    this.hasVersions = hasVersions;
    entriesByKeyHash.defaultReturnValue(ABSENT);
  }

  void startBatch(boolean isLoading) {
    batchKeyHashes = hasVersions && !isLoading ? new LongOpenHashSet() : null;
  }

  int getEntryCount() {
    return entriesByKeyHash.size();
  }

  long getRowCount() {
    return rowCount;
  }

  /** A key gets a row only while fewer than {@code maxRowCount} have one. */
  Outcome addMessage(TableMessage message, long maxRowCount) {
    long keyHash = message.hashPrimaryKey();
    long entry = entriesByKeyHash.get(keyHash);
    boolean hadRow = entry != ABSENT && (entry & 1) != 0;
    long deletionHash = hashVersion(keyHash, TableFailure.DELETION_VERSION);
    if (hasVersions && !message.isDeletion) {
      long versionHash = hashVersion(keyHash, message.version);
      long versionEntry = entriesByKeyHash.get(versionHash);
      if (precedesEntry(message, versionEntry)) {
        return hasEqualTimestamp(message, versionEntry) ? Outcome.UNORDERED : Outcome.OUTDATED;
      }
      if (precedesEntry(message, entriesByKeyHash.get(deletionHash))) {
        return Outcome.UNORDERED;
      }
      putEntry(versionHash, message, true);
      if (hadRow && precedesEntry(message, entry)) {
        return batchKeyHashes == null || batchKeyHashes.contains(keyHash)
            ? Outcome.APPLIED
            : Outcome.UNORDERED;
      }
    } else if (precedesEntry(message, entry)) {
      boolean isOrdered = !hasVersions && !hasEqualTimestamp(message, entry);
      return isOrdered || (!hadRow && message.isDeletion) ? Outcome.OUTDATED : Outcome.UNORDERED;
    } else if (hasVersions) {
      putEntry(deletionHash, message, false);
    }
    boolean hasRow = !message.isDeletion && (hadRow || rowCount < maxRowCount);
    rowCount += (hasRow ? 1 : 0) - (hadRow ? 1 : 0);
    putEntry(keyHash, message, hasRow);
    if (batchKeyHashes != null) {
      batchKeyHashes.add(keyHash);
    }
    return hasRow || message.isDeletion ? Outcome.APPLIED : Outcome.REFUSED;
  }

  private void putEntry(long hash, TableMessage message, boolean hasRow) {
    long timestamp = Math.max(getTimestamp(message), entriesByKeyHash.get(hash) >> TIMESTAMP_SHIFT);
    entriesByKeyHash.put(
        hash, timestamp << TIMESTAMP_SHIFT | (long) message.partitionIndex << 1 | (hasRow ? 1 : 0));
  }

  /** Returns whether {@code entry} is from another partition, and is not earlier. */
  private static boolean precedesEntry(TableMessage message, long entry) {
    return getTimestamp(message) <= entry >> TIMESTAMP_SHIFT
        && (entry >> 1 & PARTITION_MASK) != message.partitionIndex;
  }

  private static boolean hasEqualTimestamp(TableMessage message, long entry) {
    return getTimestamp(message) == entry >> TIMESTAMP_SHIFT;
  }

  private static long getTimestamp(TableMessage message) {
    return Math.clamp(message.timestamp, 0, MAX_TIMESTAMP);
  }

  static long hashVersion(long keyHash, long version) {
    return Hashing.xxh3_64().hashLongLongToLong(keyHash, version);
  }
}
