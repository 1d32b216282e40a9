package dev.ridethrough.core.operator;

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
  private static final int REHASH_BATCH_SIZE = 4096;

  private final RowSet keys;
  private int[] index = IntArrays.EMPTY_ARRAY;
  private int indexBits;
  private int indexedCount;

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
    resolveKeys(probes, ids, new int[ids.length]);
    return ids;
  }

  /** Stores the IDs in {@code ids}, and overwrites {@code hashes}. */
  void resolveKeys(RowSet probes, int[] ids, int[] hashes) {
    lookUpKeys(probes, ids, hashes, true);
  }

  /** Returns the ID of each row of {@code probes}, or {@link #ABSENT}. */
  int[] findKeys(RowSet probes) {
    int[] ids = new int[probes.getRowCount()];
    lookUpKeys(probes, ids, new int[ids.length], false);
    return ids;
  }

  long getRetainedBytes() {
    return keys.getRetainedBytes() + (long) Integer.BYTES * index.length;
  }

  private void lookUpKeys(RowSet probes, int[] ids, int[] hashes, boolean inserts) {
    int count = probes.getRowCount();
    if (count == 0) {
      return;
    }
    updateIndex();
    probes.computeHashes(0, count, hashes);
    findCandidates(hashes, count, ids);
    keys.rejectDifferentRows(probes, ids);
    for (int row = 0; row < count; row++) {
      if (ids[row] == ABSENT) {
        ids[row] = lookUpKey(probes, row, hashes[row], inserts);
      }
    }
  }

  /** Stores, for each hash, the ID of the first entry with the same hash bits, or ABSENT. */
  private void findCandidates(int[] hashes, int count, int[] ids) {
    int[] entries = index;
    int bits = indexBits;
    int mask = entries.length - 1;
    for (int row = 0; row < count; row++) {
      ids[row] = entries[hashes[row] >>> -bits & mask];
    }
    for (int row = 0; row < count; row++) {
      int entry = ids[row];
      int tag = hashes[row] << bits;
      for (int position = hashes[row] >>> -bits; entry != 0 && (entry & ~mask) != tag; ) {
        entry = entries[++position & mask];
      }
      ids[row] = (entry & mask) - 1;
    }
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
      updateIndex();
    }
    return indexedCount - 1;
  }

  private boolean isOverloaded(int bits) {
    return keys.getRowCount() > 5L << bits - 3;
  }

  /** Indexes the keys that were appended directly, in a larger index if the load exceeds 5/8. */
  private void updateIndex() {
    int bits = Math.max(indexBits, MIN_INDEX_BITS);
    while (isOverloaded(bits)) {
      bits++;
    }
    if (bits != indexBits) {
      index = new int[1 << bits];
      indexBits = bits;
      indexedCount = 0;
    }
    if (indexedCount < keys.getRowCount()) {
      int[] hashes = new int[Math.min(keys.getRowCount() - indexedCount, REHASH_BATCH_SIZE)];
      while (indexedCount < keys.getRowCount()) {
        indexKeys(hashes, Math.min(keys.getRowCount() - indexedCount, hashes.length));
      }
    }
  }

  private void indexKeys(int[] hashes, int count) {
    int mask = index.length - 1;
    keys.computeHashes(indexedCount, count, hashes);
    for (int row = 0; row < count; row++) {
      int position = hashes[row] >>> -indexBits;
      while (index[position] != 0) {
        position = position + 1 & mask;
      }
      index[position] = hashes[row] << indexBits | ++indexedCount;
    }
  }
}
