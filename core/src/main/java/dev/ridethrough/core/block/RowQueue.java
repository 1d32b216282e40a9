package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds slices of blocks in their packed form, so that rows can wait at a fraction of their
 * unpacked size and without keeping the blocks alive. All slices are appended, then read in order,
 * and then the queue is cleared.
 */
public final class RowQueue {
  private final List<Column> schema;
  private final int[] columns;
  private final boolean[] textFlags;
  private final ByteWriter writer = new ByteWriter();
  private @Nullable ByteReader reader;

  /** Keeps only {@code columns}, which are indexes into {@code schema}. */
  public RowQueue(List<Column> schema, int[] columns) {
    this.schema = schema;
    this.columns = columns;
    textFlags = new boolean[columns.length];
    for (int index = 0; index < columns.length; index++) {
      textFlags[index] = schema.get(columns[index]).type().kind() == ColumnType.Kind.VARCHAR;
    }
  }

  public void appendSlice(Block block, int firstRow, int rowCount) {
    // Every eighth row starts at a byte boundary in every column.
    int skippedCount = firstRow % Byte.SIZE;
    writer.writeByte(skippedCount).writeVarLong(rowCount);
    for (int index = 0; index < columns.length; index++) {
      block
          .getPackedColumn(columns[index])
          .copyRows(writer, textFlags[index], firstRow - skippedCount, skippedCount + rowCount);
    }
  }

  /**
   * Returns the next slice as partition 0 of a block. Only the kept columns may be read from it,
   * and only until {@link #clearSlices}.
   */
  public Block readSlice() {
    if (reader == null) {
      writer.writeRawBytes(new byte[PackedLongs.PADDING_BYTES], 0, PackedLongs.PADDING_BYTES);
      reader = new ByteReader(writer.getBuffer());
    }
    int skippedCount = reader.readByte();
    int endRow = skippedCount + reader.readVarInt();
    PackedColumn[] views = new PackedColumn[schema.size()];
    for (int index = 0; index < columns.length; index++) {
      views[columns[index]] =
          PackedColumn.readFrom(reader, writer.getBuffer(), textFlags[index], endRow);
    }
    return new Block(writer.getBuffer(), schema, new int[] {skippedCount, endRow}, views);
  }

  public void clearSlices() {
    writer.clearBytes();
    reader = null;
  }

  public int getByteCount() {
    return writer.getLength();
  }

  public int getCapacityBytes() {
    return writer.getBuffer().length;
  }
}
