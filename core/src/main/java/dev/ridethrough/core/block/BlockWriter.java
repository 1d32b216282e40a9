package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Serializes rows of some columns as the blocks that {@link Block} reads. */
final class BlockWriter {
  /** The content of one block. {@code rows} are sorted by partition. */
  record Part(long blockId, long paneStartMillis, long admittedUntilMillis, int[] rows) {}

  private final List<ColumnVector> columns;
  private final int[] partitions;

  /** Fills the padding at the end of a block. */
  private final int planVersion;

  private final int estimatedRowBytes;

  // Both are reused by each call.
  private final List<ByteWriter> writers = new ArrayList<>();
  private long[] scratch = new long[0];

  /** {@code partitions} holds the partition of each row of {@code columns}. */
  BlockWriter(List<ColumnVector> columns, int[] partitions, int planVersion) {
    this.columns = columns;
    this.planVersion = planVersion;
    this.partitions = partitions;
    estimatedRowBytes = columns.stream().mapToInt(BlockWriter::estimateValueBytes).sum();
  }

  /**
   * Returns an upper bound on the bytes of a block that are not rows. It decides where blocks are
   * split, and hence their IDs, so it is part of the stored format.
   */
  static int computeMaxHeaderBytes(int columnCount, int partitionCount) {
    return 64 + 48 * columnCount + 3 * partitionCount;
  }

  /**
   * Returns one block for each part. It writes one column of all parts before the next, so that the
   * column stays in the processor's cache.
   */
  List<byte[]> writeBlocks(List<Part> parts) {
    for (int index = 0; index < parts.size(); index++) {
      Part part = parts.get(index);
      int rowCapacity = part.rows.length + part.rows.length / 8 + 1;
      if (index == writers.size()) {
        writers.add(new ByteWriter(128 + estimatedRowBytes * rowCapacity));
      }
      scratch = scratch.length > part.rows.length ? scratch : new long[rowCapacity];
      writeHeader(writers.get(index), part);
    }
    for (ColumnVector column : columns) {
      for (int index = 0; index < parts.size(); index++) {
        int[] rows = parts.get(index).rows;
        PackedColumn.writeRows(writers.get(index), column, rows, rows.length, scratch);
      }
    }
    List<byte[]> blocks = new ArrayList<>(parts.size());
    for (int index = 0; index < parts.size(); index++) {
      blocks.add(InputRecordCodec.finishRecord(writers.get(index).writeLong(planVersion)));
    }
    return blocks;
  }

  private void writeHeader(ByteWriter writer, Part part) {
    InputRecordCodec.startBlock(writer);
    writer.writeLong(part.blockId).writeVarLong(part.paneStartMillis);
    writer.writeVarLong(Long.MAX_VALUE - part.admittedUntilMillis);
    writePartitionRowCounts(writer, part.rows, part.rows.length);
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
