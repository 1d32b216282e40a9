package dev.ridethrough.core.block;

import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Blocks of rows that belong to no pane and have no label, such as the rows of a table. */
public final class PlainBlocks {
  /** Bounds one step of a reader. */
  private static final int MAX_ROW_COUNT = 32_768;

  private static final int MAX_PAYLOAD_BYTES = Log.MAX_RECORD_BYTES / 4 * 3;

  /** A packed value or text offset, and a null flag. */
  private static final int MAX_CELL_BYTES = Long.BYTES + 1;

  /** The largest {@link #estimateRowBytes} of a row that {@link #encodeBlocks} accepts. */
  public static final int MAX_ROW_BYTES = MAX_PAYLOAD_BYTES;

  private PlainBlocks() {}

  /** Returns the partition of each key, which is that of the records with an equal key. */
  public static int[] computePartitions(ColumnVector keys, int partitionCount) {
    return Partitioner.computePartitions(keys, partitionCount);
  }

  public static long estimateRowBytes(List<ColumnVector> columns, int row) {
    long byteCount = (long) MAX_CELL_BYTES * columns.size();
    for (int index = 0; index < columns.size(); index++) {
      byteCount += columns.get(index).isText() ? columns.get(index).getTextLength(row) : 0;
    }
    return byteCount;
  }

  /**
   * Encodes {@code rows}, which are sorted by partition, in their order.
   *
   * @param partitions the partition of each row of {@code columns}
   */
  public static List<byte[]> encodeBlocks(
      List<ColumnVector> columns, int[] partitions, int[] rows) {
    BlockWriter writer = new BlockWriter(columns, partitions, 0);
    List<byte[]> blocks = new ArrayList<>();
    for (int startIndex = 0, endIndex = 0; startIndex < rows.length; startIndex = endIndex) {
      long byteCount = estimateRowBytes(columns, rows[endIndex++]);
      while (endIndex < rows.length
          && endIndex - startIndex < MAX_ROW_COUNT
          && (byteCount += estimateRowBytes(columns, rows[endIndex])) <= MAX_PAYLOAD_BYTES) {
        endIndex++;
      }
      int[] partRows = Arrays.copyOfRange(rows, startIndex, endIndex);
      blocks.addAll(
          writer.writeBlocks(List.of(new BlockWriter.Part(0, 0, Long.MAX_VALUE, partRows))));
    }
    return blocks;
  }

  /** The block is a view of {@code bytes}. */
  public static Block decodeBlock(List<Column> schema, byte[] bytes) {
    return (Block) new InputRecordCodec(schema, 0).decodeRecord(bytes);
  }

  /** Returns one column of the rows that {@code block} has in {@code partition}. */
  public static ColumnVector copyColumn(Block block, int column, ColumnType type, int partition) {
    ColumnVector vector = new ColumnVector(type, block.getRowCount(partition));
    block.copyValues(
        column, block.getFirstRow(partition), block.getFirstRow(partition + 1), vector);
    return vector;
  }
}
