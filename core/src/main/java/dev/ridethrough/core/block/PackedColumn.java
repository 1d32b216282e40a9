package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of one column of a block: a null flag for each row if any row is NULL, then the values.
 * For VARCHAR, {@code values} has one more entry than there are rows: the start of each row's bytes
 * less {@code row * minTextLength}, so that strings of equal length need no offsets.
 */
record PackedColumn(
    @Nullable PackedLongs nullFlags, PackedLongs values, int minTextLength, int textOffset) {

  /** Writes {@code rows[0..rowCount)}. {@code scratch} must be longer than {@code rowCount}. */
  static void writeRows(
      ByteWriter writer, ColumnVector column, int[] rows, int rowCount, long[] scratch) {
    boolean hasNulls = column.hasNulls() && gatherNullFlags(column, rows, rowCount, scratch);
    writer.writeBoolean(hasNulls);
    if (hasNulls) {
      PackedLongs.writeValues(writer, scratch, rowCount);
    }
    if (column.isText() && column.hasUniformTextLength()) {
      writeUniformText(writer, column, rows, rowCount, scratch);
      return;
    }
    if (column.isText()) {
      writeText(writer, column, rows, rowCount, scratch);
      return;
    }
    column.gatherLongs(rows, rowCount, scratch);
    if (hasNulls) {
      replaceNulls(column, rows, rowCount, scratch);
    }
    PackedLongs.writeValues(writer, scratch, rowCount);
  }

  static PackedColumn readFrom(ByteReader reader, byte[] bytes, boolean text, int rowCount) {
    PackedLongs nullFlags =
        reader.readBoolean() ? PackedLongs.readFrom(reader, bytes, rowCount) : null;
    if (!text) {
      return new PackedColumn(nullFlags, PackedLongs.readFrom(reader, bytes, rowCount), 0, 0);
    }
    PackedLongs starts = PackedLongs.readFrom(reader, bytes, rowCount + 1);
    int minTextLength = reader.readVarInt();
    return new PackedColumn(
        nullFlags, starts, minTextLength, reader.skipBytes(reader.readVarInt()));
  }

  int getTextOffset(int row) {
    return textOffset + row * minTextLength + (int) values.getValue(row);
  }

  private static boolean gatherNullFlags(
      ColumnVector column, int[] rows, int rowCount, long[] target) {
    boolean hasNulls = false;
    for (int index = 0; index < rowCount; index++) {
      boolean isNull = column.isNull(rows[index]);
      target[index] = isNull ? 1 : 0;
      hasNulls |= isNull;
    }
    return hasNulls;
  }

  /** Gives NULL rows a value that another row has, so that they do not widen the bit width. */
  private static void replaceNulls(ColumnVector column, int[] rows, int rowCount, long[] values) {
    int presentRow =
        Arrays.stream(rows, 0, rowCount).filter(row -> !column.isNull(row)).findFirst().orElse(0);
    for (int index = 0; index < rowCount; index++) {
      if (column.isNull(rows[index])) {
        values[index] = column.getLong(presentRow);
      }
    }
  }

  /** Writes the format of {@link #writeText} without loading the offset of any row. */
  private static void writeUniformText(
      ByteWriter writer, ColumnVector column, int[] rows, int rowCount, long[] starts) {
    int length = column.getMaxTextLength();
    Arrays.fill(starts, 0, rowCount + 1, 0);
    PackedLongs.writeValues(writer, starts, rowCount + 1);
    writer.writeVarLong(length).writeVarLong((long) rowCount * length);
    writer.writeElements(column.getTextBytes(), length, rows, rowCount);
  }

  private static void writeText(
      ByteWriter writer, ColumnVector column, int[] rows, int rowCount, long[] starts) {
    int minTextLength = Integer.MAX_VALUE;
    for (int index = 0; index < rowCount; index++) {
      int length = column.getTextLength(rows[index]);
      starts[index + 1] = length;
      minTextLength = Math.min(minTextLength, length);
    }
    starts[0] = 0;
    for (int index = 0; index < rowCount; index++) {
      starts[index + 1] += starts[index] - minTextLength;
    }
    long textByteCount = starts[rowCount] + (long) rowCount * minTextLength;
    PackedLongs.writeValues(writer, starts, rowCount + 1);
    writer.writeVarLong(minTextLength);
    writer.writeVarLong(textByteCount);
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      writer.writeRawBytes(
          column.getTextBytes(), column.getTextOffset(row), column.getTextLength(row));
    }
  }
}
