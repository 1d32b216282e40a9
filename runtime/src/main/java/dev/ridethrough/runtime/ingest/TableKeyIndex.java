package dev.ridethrough.runtime.ingest;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The partition and Kafka timestamp of each key's last message in a table's topic, and whether the
 * key has a row. In one partition, the offsets give the order.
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
    /** A message of another partition has the same timestamp. */
    UNORDERED,
    /** The key is new, and the table is full. */
    REFUSED
  }

  /** An entry is the timestamp, the partition index, and one bit for a row. */
  private final Long2LongOpenHashMap entriesByKeyHash = new Long2LongOpenHashMap();

  private long rowCount;

  TableKeyIndex() {
    entriesByKeyHash.defaultReturnValue(ABSENT);
  }

  int getKeyCount() {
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
    long timestamp = Math.clamp(message.timestamp, 0, MAX_TIMESTAMP);
    long previousTimestamp = entry >> TIMESTAMP_SHIFT;
    if (timestamp <= previousTimestamp && (entry >> 1 & PARTITION_MASK) != message.partitionIndex) {
      boolean isTie = timestamp == previousTimestamp && (hadRow || !message.isDeletion);
      return isTie ? Outcome.UNORDERED : Outcome.OUTDATED;
    }
    boolean hasRow = !message.isDeletion && (hadRow || rowCount < maxRowCount);
    rowCount += (hasRow ? 1 : 0) - (hadRow ? 1 : 0);
    entriesByKeyHash.put(
        keyHash,
        Math.max(timestamp, previousTimestamp) << TIMESTAMP_SHIFT
            | (long) message.partitionIndex << 1
            | (hasRow ? 1 : 0));
    return hasRow || message.isDeletion ? Outcome.APPLIED : Outcome.REFUSED;
  }
}
