package dev.ridethrough.flink;

import static dev.ridethrough.flink.Workload.FEEDER_COUNT;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sums of one window in one partition: an array by feeder_id and a linear-probing hash table by
 * meter_id.
 */
final class WindowState {
  private static final int DISTRICT_BITS = 8;
  private static final int DISTRICT_MASK = (1 << DISTRICT_BITS) - 1;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int BUCKET_BITS = 6;
  private static final int BUCKET_LENGTH = 32_768;

  long windowSize;
  long windowEnd;
  private final long[] feederSums = new long[FEEDER_COUNT];

  /**
   * Two longs per slot: meter_id + 1 (0 if the slot is empty), and sum << DISTRICT_BITS |
   * district_id.
   */
  private long[] table = new long[1 << 10];

  private int meterCount;

  /** Keeps the loads in prefetchSlotRange from being eliminated. */
  private long prefetchChecksum;

  /**
   * Entries not yet in the table, radix-partitioned by hash so that a flush touches one small range
   * of slots.
   */
  private final long[][] buckets = new long[1 << BUCKET_BITS][BUCKET_LENGTH];

  private final int[] bucketLengths = new int[1 << BUCKET_BITS];

  void addReadings(ReadingBatch batch, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      long energy = batch.getEnergy(index);
      long key = batch.getMeterId(index) + 1;
      feederSums[batch.getFeederId(index)] += energy;
      int bucketIndex = (int) (key * HASH_MULTIPLIER >>> 64 - BUCKET_BITS);
      long[] bucket = buckets[bucketIndex];
      int length = bucketLengths[bucketIndex];
      bucket[length] = key;
      bucket[length + 1] = energy << DISTRICT_BITS | batch.getDistrictId(index);
      bucketLengths[bucketIndex] = length + 2;
      if (length + 2 == BUCKET_LENGTH) {
        flushBucket(bucketIndex);
      }
    }
  }

  private void flushBucket(int bucketIndex) {
    long[] bucket = buckets[bucketIndex];
    int length = bucketLengths[bucketIndex];
    // A bucket covers one range of slots, so the table is sized as if every range received as many
    // entries.
    ensureCapacity(Math.max(meterCount + length / 2, length / 2 << BUCKET_BITS));
    prefetchSlotRange(bucketIndex);
    for (int index = 0; index < length; index += 2) {
      addEntry(bucket[index], bucket[index + 1]);
    }
    bucketLengths[bucketIndex] = 0;
  }

  /** Loads the bucket's range of slots into the cache with sequential reads, one per cache line. */
  private void prefetchSlotRange(int bucketIndex) {
    int rangeLength = table.length >> BUCKET_BITS;
    long checksum = 0;
    for (int index = bucketIndex * rangeLength;
        index < (bucketIndex + 1) * rangeLength;
        index += 8) {
      checksum += table[index];
    }
    prefetchChecksum += checksum;
  }

  private void flushBuckets() {
    for (int bucketIndex = 0; bucketIndex < buckets.length; bucketIndex++) {
      flushBucket(bucketIndex);
    }
  }

  /** Both tables are in hash order, so the memory access is sequential. */
  void addPane(WindowState pane) {
    for (int feederId = 0; feederId < FEEDER_COUNT; feederId++) {
      feederSums[feederId] += pane.feederSums[feederId];
    }
    pane.flushBuckets();
    ensureCapacity(pane.meterCount);
    addEntries(pane.table);
  }

  WindowSummary createSummary() {
    flushBuckets();
    WindowSummary summary = WindowSummary.createEmpty(windowSize, windowEnd);
    summary.feederSums = feederSums.clone();
    for (int index = 0; index < table.length; index += 2) {
      // An empty slot reads as district 0 with sum 0; key | -key has its sign bit set only if key
      // != 0.
      long key = table[index];
      int districtId = (int) table[index + 1] & DISTRICT_MASK;
      summary.meterCounts[districtId] += (key | -key) >>> 63;
      summary.offerMeter(districtId, key - 1, table[index + 1] >>> DISTRICT_BITS);
    }
    return summary;
  }

  void clearSums() {
    Arrays.fill(table, 0);
    Arrays.fill(feederSums, 0);
    meterCount = 0;
  }

  byte[] encodeSnapshot() {
    flushBuckets();
    int offset = 20 + 8 * FEEDER_COUNT;
    // One extra entry: the branch-free loop also writes empty slots, and then overwrites them.
    byte[] snapshot = new byte[offset + 16 * (meterCount + 1)];
    ByteBuffer.wrap(snapshot)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(windowSize)
        .putLong(windowEnd)
        .putInt(meterCount)
        .asLongBuffer()
        .put(feederSums);
    for (int index = 0; index < table.length; index += 2) {
      long key = table[index];
      ReadingBatch.LONG.set(snapshot, offset, key);
      ReadingBatch.LONG.set(snapshot, offset + 8, table[index + 1]);
      offset += 16 * (int) ((key | -key) >>> 63);
    }
    return snapshot;
  }

  static WindowState decodeSnapshot(byte[] snapshot) {
    ByteBuffer buffer = ByteBuffer.wrap(snapshot).order(ByteOrder.LITTLE_ENDIAN);
    WindowState state = new WindowState();
    state.windowSize = buffer.getLong();
    state.windowEnd = buffer.getLong();
    int entryCount = buffer.getInt();
    long[] entries = new long[2 * entryCount];
    buffer.asLongBuffer().get(state.feederSums).get(entries);
    state.ensureCapacity(entryCount);
    state.addEntries(entries);
    return state;
  }

  private void addEntries(long[] entries) {
    for (int index = 0; index < entries.length; index += 2) {
      if (entries[index] != 0) {
        ensureCapacity(meterCount + 1);
        addEntry(entries[index], entries[index + 1]);
      }
    }
  }

  private void addEntry(long key, long value) {
    long[] slots = table;
    for (int index = computeSlotIndex(key); ; index = index + 2 & slots.length - 1) {
      if (slots[index] == key) {
        slots[index + 1] += value & ~DISTRICT_MASK;
        return;
      }
      if (slots[index] == 0) {
        slots[index] = key;
        slots[index + 1] = value;
        meterCount++;
        return;
      }
    }
  }

  private int computeSlotIndex(long key) {
    return (int) (key * HASH_MULTIPLIER >>> Long.numberOfLeadingZeros(table.length - 1)) & ~1;
  }

  /** Keeps the load factor at or below 0.75 for entryCount entries. */
  private void ensureCapacity(int entryCount) {
    while (entryCount > (table.length >> 3) * 3) {
      long[] previousTable = table;
      table = new long[2 * previousTable.length];
      meterCount = 0;
      addEntries(previousTable);
    }
  }
}
