package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;

/** Serializes rows of some columns as the blocks that {@link Block} reads. Not thread-safe. */
final class BlockWriter {
  private final List<ColumnVector> columns;
  private final int[] partitions;
  private final int estimatedRowBytes;
  private long[] scratch = new long[0];

  /** {@code partitions} holds the partition of each row of {@code columns}. */
  BlockWriter(List<ColumnVector> columns, int[] partitions) {
    this.columns = columns;
    this.partitions = partitions;
    estimatedRowBytes = columns.stream().mapToInt(BlockWriter::estimateValueBytes).sum();
  }

  /** Returns an upper bound on the bytes of a block that are not rows. */
  static int computeMaxHeaderBytes(int columnCount, int partitionCount) {
    return 64 + 48 * columnCount + 3 * partitionCount;
  }

  /** Encodes {@code rows[0..rowCount)}, which are sorted by partition. */
  byte[] writeBlock(
      long blockId, long paneStartMillis, long admittedUntilMillis, int[] rows, int rowCount) {
    if (scratch.length <= rowCount) {
      scratch = new long[rowCount + rowCount / 4 + 1];
    }
    ByteWriter writer = new ByteWriter(64 + estimatedRowBytes * rowCount);
    writer.writeByte(InputRecordCodec.VERSION).writeByte(InputRecordCodec.BLOCK_TAG);
    writer.writeLong(blockId).writeVarLong(paneStartMillis);
    writer.writeVarLong(Long.MAX_VALUE - admittedUntilMillis);
    writePartitionRowCounts(writer, rows, rowCount);
    for (ColumnVector column : columns) {
      PackedColumn.writeRows(writer, column, rows, rowCount, scratch);
    }
    return writer.writeLong(0).toByteArray();
  }

  private static int estimateValueBytes(ColumnVector column) {
    int rowCount = column.getRowCount();
    int meanTextBytes = column.isText() ? column.getTextOffset(rowCount) / (rowCount + 1) : 0;
    return Integer.BYTES + Math.min(meanTextBytes, 64);
  }

  private void writePartitionRowCounts(ByteWriter writer, int[] rows, int rowCount) {
    int firstPartition = rowCount == 0 ? 0 : partitions[rows[0]];
    int endPartition = rowCount == 0 ? 0 : partitions[rows[rowCount - 1]] + 1;
    writer.writeVarLong(firstPartition).writeVarLong(endPartition - firstPartition);
    int index = 0;
    for (int partition = firstPartition; partition < endPartition; partition++) {
      int firstIndex = index;
      index = RowOrder.findPartitionEnd(rows, partitions, index, rowCount, partition + 1);
      writer.writeVarLong(index - firstIndex);
    }
  }
}
