package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.Column;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces or adds columns of a block for the rows of one partition, without copying the others. It
 * reuses its buffers, so a view is valid only until the next {@link #createView}.
 */
public final class BlockOverlay {
  private final List<Column> schema;
  private final ByteWriter[] writers;
  private final PackedColumn[] columns;
  private int[] rows = IntArrays.EMPTY_ARRAY;
  private long[] scratch = LongArrays.EMPTY_ARRAY;
  private int firstRow;

  /** {@code schema} starts with the columns of the blocks. */
  public BlockOverlay(List<Column> schema) {
    this.schema = schema;
    columns = new PackedColumn[schema.size()];
    writers = Stream.generate(ByteWriter::new).limit(schema.size()).toArray(ByteWriter[]::new);
  }

  /** Returns a block with the columns of {@code block}, which {@link #setColumn} changes. */
  public Block createView(Block block, int partition) {
    firstRow = block.getFirstRow(partition);
    for (int column = 0; column < block.getColumnCount(); column++) {
      columns[column] = block.getPackedColumn(column);
    }
    return new Block(block, schema, columns);
  }

  /** {@code values} has the partition's rows. The view's other rows must not be read. */
  public void setColumn(int column, ColumnVector values) {
    // Eight packed values end at a byte boundary, whatever their width.
    int paddingCount = firstRow % Byte.SIZE;
    int rowCount = paddingCount + values.getRowCount();
    rows = IntArrays.grow(rows, rowCount, 0);
    scratch = LongArrays.grow(scratch, rowCount + 1, 0);
    for (int index = 0; index < rowCount; index++) {
      rows[index] = Math.max(0, index - paddingCount);
    }
    ByteWriter writer = writers[column];
    writer.clearBytes();
    PackedColumn.writeRows(writer, values, rows, rowCount, scratch);
    writer.ensureRemaining(PackedLongs.PADDING_BYTES);
    byte[] bytes = writer.getBuffer();
    PackedColumn packed =
        PackedColumn.readFrom(new ByteReader(bytes), bytes, values.isText(), rowCount);
    int shift = firstRow - paddingCount;
    PackedLongs nullFlags = packed.nullFlags();
    columns[column] =
        new PackedColumn(
            nullFlags == null ? null : shiftRows(nullFlags, shift),
            shiftRows(packed.values(), shift),
            packed.minTextLength(),
            packed.textOffset() - shift * packed.minTextLength());
  }

  /** Returns a view in which row 0 of {@code values} has the index {@code shift}. */
  private static PackedLongs shiftRows(PackedLongs values, int shift) {
    return new PackedLongs(
        values.bytes(),
        values.offset() - shift / Byte.SIZE * values.bitWidth(),
        values.base(),
        values.bitWidth());
  }
}
