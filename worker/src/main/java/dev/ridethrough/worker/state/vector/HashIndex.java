package dev.ridethrough.worker.state.vector;

import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.worker.state.array.Capacity;
import dev.ridethrough.worker.state.array.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Maps 32-bit hashes to candidate IDs, by linear probing over buckets of two 32-bit entries. An
 * entry is the complement of the hash's low bits followed by the ID, and 0 if it is empty. One load
 * gives both entries, and settles about six of seven lookups.
 */
final class HashIndex {
  /** The most hashes of one call of {@link #findCandidates}. */
  static final int BATCH_SIZE = 4096;

  private static final int MIN_ID_BITS = 4;

  private final int idBits;
  private final long[] buckets;

  /** Scratch arrays by row of a batch. */
  private long[] homeBuckets = LongArrays.EMPTY_ARRAY;

  private int[] pendingRows = IntArrays.EMPTY_ARRAY;

  /** Creates an empty index for {@code keyCount} keys or more. */
  HashIndex(int keyCount) {
    int bits = MIN_ID_BITS;
    while (keyCount > computeCapacity(bits)) {
      bits++;
    }
    idBits = bits;
    buckets = new long[1 << bits - 1];
  }

  /** Returns the key count at which the load is 5/8. */
  int getCapacity() {
    return computeCapacity(idBits);
  }

  /** Returns the number of low bits that a candidate's hash shares with the probe's. */
  int getTagBits() {
    return Integer.SIZE - idBits;
  }

  /**
   * Stores, for each hash, the ID of an entry with the same low bits, or {@link KeyTable#ABSENT}.
   * No branch depends on a loaded entry, so cache misses overlap.
   */
  void findCandidates(int[] hashes, int count, int[] ids) {
    homeBuckets = Capacity.ensureLength(homeBuckets, count);
    pendingRows = Capacity.ensureLength(pendingRows, count);
    loadHomeBuckets(hashes, count);
    matchHomeBuckets(hashes, count, ids);
    int pendingCount = listPendingRows(ids, count);
    for (int distance = 1; pendingCount > 0; distance++) {
      pendingCount = probeBuckets(hashes, pendingCount, distance, ids);
    }
  }

  /** Returns the position of the first entry in the probe sequence of {@code hash}. */
  int getHomePosition(int hash) {
    return hash >>> -idBits & ~1;
  }

  int getNextPosition(int position) {
    return position + 1 & (1 << idBits) - 1;
  }

  boolean isEmpty(int position) {
    return getEntry(position) == 0;
  }

  /** Returns the ID at {@code position} if its hash has the same low bits, or else ABSENT. */
  int matchEntry(int position, int hash) {
    int id = ~getEntry(position) ^ hash << idBits;
    return id >>> idBits == 0 ? id : KeyTable.ABSENT;
  }

  /** {@code position} must be the first empty one in the probe sequence of {@code hash}. */
  void setEntry(int position, int hash, int id) {
    buckets[position >>> 1] |= Integer.toUnsignedLong(~(hash << idBits | id)) << (position << 5);
  }

  /** Adds the IDs from {@code firstId} on, of keys that are distinct and absent. */
  void addEntries(int[] hashes, int count, int firstId) {
    homeBuckets = Capacity.ensureLength(homeBuckets, count);
    loadHomeBuckets(hashes, count);
    for (int row = 0; row < count; row++) {
      int position = getHomePosition(hashes[row]);
      while (!isEmpty(position | 1)) {
        position = getNextPosition(position | 1);
      }
      int firstEntry = getEntry(position);
      setEntry(position | (firstEntry | -firstEntry) >>> 31, hashes[row], firstId + row);
    }
  }

  /** Removes the entry that was added last, which no other entry's probe sequence passes. */
  void removeLastEntry(int hash, int id) {
    int position = getHomePosition(hash);
    while (matchEntry(position, hash) != id) {
      position = getNextPosition(position);
    }
    buckets[position >>> 1] &= ~(0xFFFF_FFFFL << (position << 5));
  }

  void prefetchBuckets(Prefetcher prefetcher) {
    prefetcher.loadArray(buckets, buckets.length);
  }

  long getRetainedBytes() {
    return ArrayFootprint.computeBytes(buckets)
        + ArrayFootprint.computeBytes(homeBuckets)
        + ArrayFootprint.computeBytes(pendingRows);
  }

  private static int computeCapacity(int bits) {
    return 5 << bits - 3;
  }

  private int getEntry(int position) {
    return (int) (buckets[position >>> 1] >>> (position << 5));
  }

  private void loadHomeBuckets(int[] hashes, int count) {
    long[] source = buckets;
    long[] target = homeBuckets;
    int shift = getTagBits() + 1;
    for (int row = 0; row < count; row++) {
      target[row] = source[hashes[row] >>> shift];
    }
  }

  /** The compiler vectorizes this loop. */
  private void matchHomeBuckets(int[] hashes, int count, int[] ids) {
    long[] source = homeBuckets;
    int bits = idBits;
    for (int row = 0; row < count; row++) {
      ids[row] = matchBucket(source[row], hashes[row], bits);
    }
  }

  private int listPendingRows(int[] ids, int count) {
    int[] rows = pendingRows;
    int pendingCount = 0;
    for (int row = 0; row < count; row++) {
      rows[pendingCount] = row;
      pendingCount += ids[row] >>> 31;
    }
    return pendingCount;
  }

  /** Looks {@code distance} buckets past the home of each pending row. Returns how many remain. */
  private int probeBuckets(int[] hashes, int count, int distance, int[] ids) {
    long[] source = buckets;
    int[] rows = pendingRows;
    int bits = idBits;
    int pendingCount = 0;
    for (int position = 0; position < count; position++) {
      int row = rows[position];
      long bucket = source[(hashes[row] >>> 1 - bits) + distance & source.length - 1];
      int id = matchBucket(bucket, hashes[row], bits);
      ids[row] = id;
      rows[pendingCount] = row;
      int secondEntry = (int) (bucket >>> Integer.SIZE);
      pendingCount += (id & (secondEntry | -secondEntry)) >>> 31;
    }
    return pendingCount;
  }

  /**
   * Removing the hash bits from a matching entry leaves its ID, and from any other entry a larger
   * unsigned number. The inverted sign bit makes a signed minimum unsigned.
   */
  private static int matchBucket(long bucket, int hash, int bits) {
    int tag = hash << bits ^ Integer.MAX_VALUE;
    int id = Math.min((int) bucket ^ tag, (int) (bucket >>> 32) ^ tag) ^ Integer.MIN_VALUE;
    return id | -(id + 1 >>> bits) >> 31;
  }
}
