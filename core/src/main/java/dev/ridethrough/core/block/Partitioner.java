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

  private Partitioner() {}

  /** Stores the partition of each of {@code rows} in {@code partitions}, by row index. */
  static void computePartitions(
      ColumnVector keys, int[] rows, int partitionCount, int[] partitions) {
    for (int row : rows) {
      partitions[row] = computePartition(keys, row, partitionCount);
    }
  }

  static int computePartition(ColumnVector keys, int row, int partitionCount) {
    long hash =
        keys.isText()
            ? HASHER.hashBytesToLong(
                keys.getTextBytes(), keys.getTextOffset(row), keys.getTextLength(row))
            : HASHER.hashLongToLong(keys.isNull(row) ? 0 : keys.getLong(row));
    return (int) Math.unsignedMultiplyHigh(hash, partitionCount);
  }
}
