package dev.ridethrough.core.block;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * Maps a partition key to its partition. The function is part of the stored format: XXH3-64 of the
 * key's UTF-8 bytes or 8 little-endian bytes, scaled to the partition count. NULL hashes like 0 or
 * the empty text. No hash table may use this seed, because the keys of one partition share the high
 * bits of this hash.
 */
final class Partitioner {
  private static final Hasher64 HASHER = Hashing.xxh3_64(0x7061_7274_6974_696FL);
  private static final int CHUNK_ROW_COUNT = 512;

  private Partitioner() {}

  /** Returns the partition of each row. */
  static int[] computePartitions(ColumnVector keys, int partitionCount) {
    int[] partitions = new int[keys.getRowCount()];
    if (keys.isText() || keys.hasNulls()) {
      for (int row = 0; row < partitions.length; row++) {
        partitions[row] = computePartition(keys, row, partitionCount);
      }
      return partitions;
    }
    long[] hashes = new long[Math.min(partitions.length, CHUNK_ROW_COUNT)];
    for (int firstRow = 0; firstRow < partitions.length; firstRow += CHUNK_ROW_COUNT) {
      int count = Math.min(CHUNK_ROW_COUNT, partitions.length - firstRow);
      keys.copyLongs(firstRow, count, hashes);
      hashValues(hashes, count);
      for (int index = 0; index < count; index++) {
        partitions[firstRow + index] = scaleHash(hashes[index], partitionCount);
      }
    }
    return partitions;
  }

  /** The compiler vectorizes this loop. */
  private static void hashValues(long[] values, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = HASHER.hashLongToLong(values[index]);
    }
  }

  static int computePartition(ColumnVector keys, int row, int partitionCount) {
    long hash =
        keys.isText()
            ? HASHER.hashBytesToLong(
                keys.getTextBytes(), keys.getTextOffset(row), keys.getTextLength(row))
            : HASHER.hashLongToLong(keys.isNull(row) ? 0 : keys.getLong(row));
    return scaleHash(hash, partitionCount);
  }

  private static int scaleHash(long hash, int partitionCount) {
    return (int) Math.unsignedMultiplyHigh(hash, partitionCount);
  }
}
