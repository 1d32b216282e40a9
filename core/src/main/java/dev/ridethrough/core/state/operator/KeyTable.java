package dev.ridethrough.core.state.operator;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * An append-only map from keys to dense IDs in insertion order. Keys are stored by ID in a {@link
 * RowSet}. The hash index is built when first needed; it uses linear probing over 32-bit entries,
 * each holding {@code id + 1} in its low bits and spare hash bits above them.
 *
 * <p>A batch is looked up in passes that each access one array, so that cache misses overlap.
 */
final class KeyTable {
  /** Marks a row without a match in an array of IDs. */
  static final int ABSENT = -1;

  private static final int MIN_INDEX_BITS = 4;
  private static final int BATCH_SIZE = 4096;
  private static final int MAX_DIRECT_OVERHEAD = 8;

  /** The index and the keys of this many numbers take about half of an L2 cache of 1 MB. */
  private static final int MAX_CACHED_KEY_COUNT = 32_768;

  private final RowSet keys;
  private final Prefetcher insertPrefetcher = new Prefetcher();
  private int[] index = IntArrays.EMPTY_ARRAY;
  private int indexBits;
  private int indexedCount;

  /** Has the highest bit of the group IDs of all indexed keys and all probes. */
  private int groupIdBits;

  /** The keys below this ID are in {@link #groupIdBits}, even if they are not indexed yet. */
  private int groupIdKeyCount;

  /** By key, {@code id + 1} or 0: a cache for keys that are one small non-negative number. */
  private int[] directIds = IntArrays.EMPTY_ARRAY;

  private boolean hitsDirectIds;

  /** Scratch arrays for batches of at most {@link #BATCH_SIZE} rows. */
  private int[] retainedHashes = IntArrays.EMPTY_ARRAY;

  private int[] retainedRows = IntArrays.EMPTY_ARRAY;

  /** Takes ownership of {@code keys}, whose rows must be distinct. */
  KeyTable(RowSet keys) {
    this.keys = keys;
  }

  static int mixHash(int previousHash, long value) {
    long mixed = (value + previousHash * 0xC2B2AE3D27D4EB4FL) * 0x9E3779B97F4A7C15L;
    return (int) ((mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L >>> 32);
  }

  /** Returns the keys by ID. Keys that are not yet present may be appended to it directly. */
  RowSet getKeys() {
    return keys;
  }

  /** Returns the ID of each row of {@code probes}, inserting the keys that are absent. */
  int[] resolveKeys(RowSet probes) {
    int[] ids = new int[probes.getRowCount()];
    resolveKeys(probes, ids);
    return ids;
  }

  /** Stores the IDs in {@code ids}. */
  void resolveKeys(RowSet probes, int[] ids) {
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
  int[] findKeys(RowSet probes) {
    int[] ids = new int[probes.getRowCount()];
    lookUpKeys(probes, ids, false);
    return ids;
  }

  /**
   * Stores the likely ID of each row, inserting the keys that are certainly absent. Returns true if
   * the IDs are final, and false if they must pass {@link #verifyKeys}: a table that exceeds the
   * cache accesses only its index here.
   */
  boolean proposeKeys(RowSet probes, int[] ids) {
    if (resolvesInOnePass()) {
      resolveKeys(probes, ids);
      return true;
    }
    lookUpAbsentKeys(probes, ids, findCandidates(probes, ids), true);
    return false;
  }

  /**
   * Returns true if the proposed IDs are right, and false if they must pass {@link #correctKeys}.
   * It does not read the group IDs of {@code probes}.
   */
  boolean verifyKeys(RowSet probes, int[] ids) {
    keys.rejectDifferentColumns(probes, ids);
    return hashImpliesGroup() && !hasAbsentId(ids, probes.getRowCount());
  }

  void correctKeys(RowSet probes, int[] ids) {
    if (!hashImpliesGroup()) {
      keys.rejectDifferentGroups(probes, ids);
    }
    lookUpAbsentKeys(probes, ids, computeHashes(probes), true);
  }

  /** Prefetches what {@link #proposeKeys} accesses. */
  void prefetchIndex(Prefetcher prefetcher) {
    prefetcher.loadArray(directIds, directIds.length);
    if (!hitsDirectIds) {
      prefetcher.loadArray(index, index.length);
      if (resolvesInOnePass()) {
        keys.prefetchColumns(prefetcher);
      }
    }
  }

  long getRetainedBytes() {
    return keys.getRetainedBytes()
        + (long) Integer.BYTES * (index.length + directIds.length + 2 * retainedHashes.length);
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
    return keys.getRowCount() <= MAX_CACHED_KEY_COUNT || directIds.length >= keys.getRowCount();
  }

  /** While every group ID fits in the spare hash bits, a candidate is in the right group. */
  private boolean hashImpliesGroup() {
    return groupIdBits >>> -indexBits == 0;
  }

  private void lookUpKeys(RowSet probes, int[] ids, boolean inserts) {
    if (probes.getRowCount() == 0) {
      return;
    }
    int[] hashes = findCandidates(probes, ids);
    keys.rejectDifferentColumns(probes, ids);
    if (!hashImpliesGroup()) {
      keys.rejectDifferentGroups(probes, ids);
    }
    lookUpAbsentKeys(probes, ids, hashes, inserts);
  }

  private void lookUpAbsentKeys(RowSet probes, int[] ids, int[] hashes, boolean inserts) {
    int count = probes.getRowCount();
    if (!hasAbsentId(ids, count)) {
      return;
    }
    for (int firstRow = 0; firstRow < count; firstRow += BATCH_SIZE) {
      int endRow = Math.min(count, firstRow + BATCH_SIZE);
      if (count > BATCH_SIZE) {
        // The entries that findCandidates loaded have been evicted, or moved to a larger index.
        insertPrefetcher.loadEntries(index, indexBits, hashes, firstRow, endRow);
      }
      for (int row = firstRow; row < endRow; row++) {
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

  private int[] computeHashes(RowSet probes) {
    int count = probes.getRowCount();
    if (count <= BATCH_SIZE) {
      retainedHashes = Capacity.ensureLength(retainedHashes, count);
      retainedRows = Capacity.ensureLength(retainedRows, count);
    }
    int[] hashes = count <= BATCH_SIZE ? retainedHashes : new int[count];
    probes.computeHashes(0, count, hashes);
    return hashes;
  }

  /** Stores each row's candidate in {@code ids}, and returns the hashes. */
  private int[] findCandidates(RowSet probes, int[] ids) {
    updateIndex(Integer.MAX_VALUE);
    groupIdBits |= probes.mergeGroupIdBits(0);
    int count = probes.getRowCount();
    int[] hashes = computeHashes(probes);
    findCandidates(hashes, count, ids, count <= BATCH_SIZE ? retainedRows : new int[count]);
    return hashes;
  }

  /**
   * Stores, for each hash, the ID of the first entry with the same hash bits, or ABSENT. Each round
   * advances the unfinished rows by one entry, so that no branch depends on a loaded entry.
   */
  private void findCandidates(int[] hashes, int count, int[] ids, int[] pendingRows) {
    int[] entries = index;
    int bits = indexBits;
    int mask = entries.length - 1;
    for (int row = 0; row < count; row++) {
      ids[row] = entries[hashes[row] >>> -bits & mask];
    }
    // The compiler vectorizes these two loops only if they are separate from the others.
    for (int row = 0; row < count; row++) {
      pendingRows[row] = countCollision(ids[row], hashes[row], bits, mask);
    }
    for (int row = 0; row < count; row++) {
      ids[row] = (ids[row] & mask) - 1;
    }
    int pendingCount = 0;
    for (int row = 0; row < count; row++) {
      int collisionCount = pendingRows[row];
      pendingRows[pendingCount] = row;
      pendingCount += collisionCount;
    }
    for (int distance = 1; pendingCount > 0; distance++) {
      int roundCount = pendingCount;
      pendingCount = 0;
      for (int position = 0; position < roundCount; position++) {
        int row = pendingRows[position];
        int entry = entries[(hashes[row] >>> -bits) + distance & mask];
        ids[row] = (entry & mask) - 1;
        pendingRows[pendingCount] = row;
        pendingCount += countCollision(entry, hashes[row], bits, mask);
      }
    }
  }

  /** Returns 1 if the entry is occupied and has other hash bits, and otherwise 0. */
  private static int countCollision(int entry, int hash, int bits, int mask) {
    return (-((entry ^ hash << bits) >>> bits) & -(entry & mask)) >>> 31;
  }

  private int lookUpKey(RowSet probes, int row, int hash, boolean inserts) {
    int mask = index.length - 1;
    int tag = hash << indexBits;
    int position = hash >>> -indexBits;
    for (int entry = index[position]; entry != 0; entry = index[position]) {
      if ((entry & ~mask) == tag && keys.equalsRow((entry & mask) - 1, probes, row)) {
        return (entry & mask) - 1;
      }
      position = position + 1 & mask;
    }
    if (!inserts) {
      return ABSENT;
    }
    keys.appendRow(probes, row);
    index[position] = tag | ++indexedCount;
    if (isOverloaded(indexBits)) {
      updateIndex(Integer.MAX_VALUE);
    }
    return indexedCount - 1;
  }

  private boolean isOverloaded(int bits) {
    return keys.getRowCount() > 5L << bits - 3;
  }

  /**
   * Indexes at most {@code maxKeyCount} of the keys that were appended directly, in a larger index
   * if the load exceeds 5/8. Returns whether every key is indexed.
   */
  boolean updateIndex(int maxKeyCount) {
    int bits = Math.max(indexBits, MIN_INDEX_BITS);
    while (isOverloaded(bits)) {
      bits++;
    }
    if (bits != indexBits) {
      index = new int[1 << bits];
      indexBits = bits;
      indexedCount = 0;
    }
    int endId = (int) Math.min(keys.getRowCount(), (long) indexedCount + maxKeyCount);
    if (indexedCount < endId) {
      groupIdBits |= keys.mergeGroupIdBits(Math.max(indexedCount, groupIdKeyCount));
      groupIdKeyCount = keys.getRowCount();
      int[] hashes = new int[Math.min(endId - indexedCount, BATCH_SIZE)];
      while (indexedCount < endId) {
        indexKeys(hashes, Math.min(endId - indexedCount, hashes.length));
      }
    }
    return indexedCount == keys.getRowCount();
  }

  private void indexKeys(int[] hashes, int count) {
    int mask = index.length - 1;
    keys.computeHashes(indexedCount, count, hashes);
    insertPrefetcher.loadEntries(index, indexBits, hashes, 0, count);
    for (int row = 0; row < count; row++) {
      int position = hashes[row] >>> -indexBits;
      while (index[position] != 0) {
        position = position + 1 & mask;
      }
      index[position] = hashes[row] << indexBits | ++indexedCount;
    }
  }
}
