package dev.ridethrough.worker.state.vector;

import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.worker.state.array.Capacity;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.array.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * An append-only map from keys to dense IDs in insertion order. Keys are stored by ID in a {@link
 * RowSet}. The {@link HashIndex} is built when first needed.
 *
 * <p>A batch is looked up in passes that each access one array, so that cache misses overlap.
 */
public final class KeyTable {
  /** Marks a row without a match in an array of IDs. */
  public static final int ABSENT = -1;

  private static final int REINDEX_BATCH_SIZE = 1024;
  private static final int MAX_DIRECT_OVERHEAD = 8;

  /** The index and the keys of this many numbers take about half of an L2 cache of 1 MB. */
  private static final int MAX_CACHED_KEY_COUNT = 32_768;

  private final RowSet keys;
  private HashIndex index = new HashIndex(0);
  private int indexedCount;

  /** Has the highest bit of the group IDs of all indexed keys and all probes. */
  private int groupIdBits;

  /** The keys below this ID are in {@link #groupIdBits}, even if they are not indexed yet. */
  private int groupIdKeyCount;

  /** By key, {@code id + 1} or 0: a cache for keys that are one small non-negative number. */
  private int[] directIds = IntArrays.EMPTY_ARRAY;

  private boolean hitsDirectIds;

  /** Scratch: the hashes of a batch of rows. */
  private int[] hashes = IntArrays.EMPTY_ARRAY;

  /** Takes ownership of {@code keys}, whose rows must be distinct. */
  public KeyTable(RowSet keys) {
    this.keys = keys;
  }

  static int mixHash(int previousHash, long value) {
    long mixed = (value + previousHash * 0xC2B2AE3D27D4EB4FL) * 0x9E3779B97F4A7C15L;
    return (int) ((mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L >>> 32);
  }

  /** Returns the keys by ID. Keys that are not yet present may be appended to it directly. */
  public RowSet getKeys() {
    return keys;
  }

  /** Returns the ID of each row of {@code probes}, inserting the keys that are absent. */
  public int[] resolveKeys(RowSet probes) {
    int[] ids = new int[probes.getRowCount()];
    resolveKeys(probes, ids);
    return ids;
  }

  /** Stores the IDs in {@code ids}. */
  public void resolveKeys(RowSet probes, int[] ids) {
    long[] values = probes.getPlainValues();
    hitsDirectIds = values != null && findDirectIds(values, probes.getRowCount(), ids);
    if (!hitsDirectIds) {
      lookUpKeys(probes, ids, true);
      if (values != null) {
        storeDirectIds(values, probes.getRowCount(), ids);
      }
    }
  }

  /** Returns the ID of each row of {@code probes}, or {@link #ABSENT}. */
  public int[] findKeys(RowSet probes) {
    int[] ids = new int[probes.getRowCount()];
    lookUpKeys(probes, ids, false);
    return ids;
  }

  /**
   * Stores the likely ID of each row, inserting the keys that are certainly absent. Returns true if
   * the IDs are final, and false if they must pass {@link #verifyKeys}: a table that exceeds the
   * cache accesses only its index here. There may be at most {@link HashIndex#BATCH_SIZE} rows.
   */
  public boolean proposeKeys(RowSet probes, int[] ids) {
    if (resolvesInOnePass()) {
      resolveKeys(probes, ids);
      return true;
    }
    findCandidates(probes, ids);
    lookUpAbsentKeys(probes, ids, true);
    return false;
  }

  /**
   * Returns true if the proposed IDs are right, and false if they must pass {@link #correctKeys}.
   * It does not read the group IDs of {@code probes}.
   */
  public boolean verifyKeys(RowSet probes, int[] ids) {
    keys.rejectDifferentColumns(probes, ids);
    return hashImpliesGroup() && !hasAbsentId(ids, probes.getRowCount());
  }

  public void correctKeys(RowSet probes, int[] ids) {
    if (!hashImpliesGroup()) {
      keys.rejectDifferentGroups(probes, ids);
    }
    computeHashes(probes);
    lookUpAbsentKeys(probes, ids, true);
  }

  /** Returns whether the index, the keys and their measures fit the L2 cache together. */
  public boolean fitsCache() {
    return keys.getRowCount() <= MAX_CACHED_KEY_COUNT;
  }

  /** Prefetches what {@link #proposeKeys} accesses. */
  public void prefetchIndex(Prefetcher prefetcher) {
    prefetcher.loadArray(directIds, directIds.length);
    if (!hitsDirectIds) {
      index.prefetchBuckets(prefetcher);
      if (resolvesInOnePass()) {
        keys.prefetchColumns(prefetcher);
      }
    }
  }

  /** Removes the keys from {@code keyCount} on. */
  public void truncateKeys(int keyCount) {
    int[] hash = new int[1];
    for (; indexedCount > keyCount; indexedCount--) {
      keys.computeHashes(indexedCount - 1, 1, hash);
      index.removeLastEntry(hash[0], indexedCount - 1);
    }
    Arrays.setAll(directIds, value -> directIds[value] > keyCount ? 0 : directIds[value]);
    groupIdKeyCount = Math.min(groupIdKeyCount, keyCount);
    keys.truncateRows(keyCount);
  }

  public long getRetainedBytes() {
    return keys.getRetainedBytes()
        + index.getRetainedBytes()
        + ArrayFootprint.computeBytes(directIds)
        + ArrayFootprint.computeBytes(hashes);
  }

  /** Returns false if {@link #directIds} lacks any value. */
  private boolean findDirectIds(long[] values, int count, int[] ids) {
    int[] entries = directIds;
    long maxValue = entries.length - 1;
    long signs = 0;
    for (int row = 0; row < count; row++) {
      signs |= values[row] | maxValue - values[row];
    }
    if (signs < 0) {
      return false;
    }
    for (int row = 0; row < count; row++) {
      ids[row] = entries[(int) values[row]] - 1;
    }
    return !hasAbsentId(ids, count);
  }

  private void storeDirectIds(long[] values, int count, int[] ids) {
    long limit = MAX_DIRECT_OVERHEAD * (keys.getRowCount() + 64L);
    for (int row = 0; row < count && values[row] >= 0 && values[row] < limit; row++) {
      if (values[row] >= directIds.length) {
        directIds = Capacity.ensureLength(directIds, (int) values[row] + 1);
      }
      directIds[(int) values[row]] = ids[row] + 1;
    }
  }

  /** A table with {@link #directIds} needs final IDs to keep them up to date. */
  private boolean resolvesInOnePass() {
    return fitsCache() || directIds.length >= keys.getRowCount();
  }

  /** While every group ID fits in the spare hash bits, a candidate is in the right group. */
  private boolean hashImpliesGroup() {
    return groupIdBits >>> index.getTagBits() == 0;
  }

  private void lookUpKeys(RowSet probes, int[] ids, boolean inserts) {
    int count = probes.getRowCount();
    if (count <= HashIndex.BATCH_SIZE) {
      lookUpBatch(probes, ids, inserts);
      return;
    }
    int[] batchIds = new int[HashIndex.BATCH_SIZE];
    for (int firstRow = 0; firstRow < count; firstRow += batchIds.length) {
      int endRow = Math.min(count, firstRow + batchIds.length);
      lookUpBatch(probes.selectRows(IntMapping.createRange(firstRow, endRow)), batchIds, inserts);
      System.arraycopy(batchIds, 0, ids, firstRow, endRow - firstRow);
    }
  }

  private void lookUpBatch(RowSet probes, int[] ids, boolean inserts) {
    findCandidates(probes, ids);
    keys.rejectDifferentColumns(probes, ids);
    if (!hashImpliesGroup()) {
      keys.rejectDifferentGroups(probes, ids);
    }
    lookUpAbsentKeys(probes, ids, inserts);
  }

  /** {@link #hashes} must be those of {@code probes}. */
  private void lookUpAbsentKeys(RowSet probes, int[] ids, boolean inserts) {
    int count = probes.getRowCount();
    if (hasAbsentId(ids, count)) {
      for (int row = 0; row < count; row++) {
        if (ids[row] == ABSENT) {
          ids[row] = lookUpKey(probes, row, hashes[row], inserts);
        }
      }
    }
  }

  private static boolean hasAbsentId(int[] ids, int count) {
    // The compiler vectorizes this reduction, but not a plain OR.
    int absentCount = 0;
    for (int row = 0; row < count; row++) {
      absentCount += ids[row] >>> 31;
    }
    return absentCount != 0;
  }

  private void computeHashes(RowSet probes) {
    hashes = Capacity.ensureLength(hashes, probes.getRowCount());
    probes.computeHashes(0, probes.getRowCount(), hashes);
  }

  /** Stores each row's candidate in {@code ids}, and its hash in {@link #hashes}. */
  private void findCandidates(RowSet probes, int[] ids) {
    updateIndex(Integer.MAX_VALUE);
    groupIdBits |= probes.mergeGroupIdBits(0);
    computeHashes(probes);
    index.findCandidates(hashes, probes.getRowCount(), ids);
  }

  private int lookUpKey(RowSet probes, int row, int hash, boolean inserts) {
    int position = index.getHomePosition(hash);
    for (; !index.isEmpty(position); position = index.getNextPosition(position)) {
      int id = index.matchEntry(position, hash);
      if (id != ABSENT && keys.equalsRow(id, probes, row)) {
        return id;
      }
    }
    if (!inserts) {
      return ABSENT;
    }
    keys.appendRow(probes, row);
    index.setEntry(position, hash, indexedCount++);
    if (indexedCount > index.getCapacity()) {
      updateIndex(Integer.MAX_VALUE);
    }
    return indexedCount - 1;
  }

  /**
   * Indexes at most {@code maxKeyCount} of the keys that were appended directly, in a larger index
   * if the load exceeds 5/8. Returns whether every key is indexed.
   */
  public boolean updateIndex(int maxKeyCount) {
    if (keys.getRowCount() > index.getCapacity()) {
      index = new HashIndex(keys.getRowCount());
      indexedCount = 0;
    }
    int endId = (int) Math.min(keys.getRowCount(), (long) indexedCount + maxKeyCount);
    if (indexedCount < endId) {
      groupIdBits |= keys.mergeGroupIdBits(Math.max(indexedCount, groupIdKeyCount));
      groupIdKeyCount = keys.getRowCount();
      int[] keyHashes = new int[Math.min(endId - indexedCount, REINDEX_BATCH_SIZE)];
      while (indexedCount < endId) {
        int count = Math.min(endId - indexedCount, keyHashes.length);
        keys.computeHashes(indexedCount, count, keyHashes);
        index.addEntries(keyHashes, count, indexedCount);
        indexedCount += count;
      }
    }
    return indexedCount == keys.getRowCount();
  }
}
