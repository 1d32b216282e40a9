package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of one column of a block: a null flag for each row if any row is NULL, then the values.
 * For VARCHAR, {@code values} has one more entry than there are rows: the start of each row's bytes
 * less {@code row * minTextLength}, so that strings of equal length need no offsets. If {@code
 * patternText} is present, it has the strings instead, and {@code values} are their lengths.
 */
record PackedColumn(
    @Nullable PackedLongs nullFlags,
    PackedLongs values,
    int minTextLength,
    int textOffset,
    @Nullable PatternText patternText) {
  private static final int NULLS_FLAG = 1;
  private static final int PATTERN_FLAG = 2;

  PackedColumn(
      @Nullable PackedLongs nullFlags, PackedLongs values, int minTextLength, int textOffset) {
    this(nullFlags, values, minTextLength, textOffset, null);
  }

  /** Starts a column of integers without NULL, which the caller must append. */
  static void startIntegers(ByteWriter writer) {
    writer.writeByte(0);
  }

  /** Starts a {@link PatternText}, whose lengths and lanes the caller must append. */
  static void startPatternText(
      ByteWriter writer, TextPattern pattern, ColumnVector column, int[] rows, long[] scratch) {
    writeNullFlags(writer, PATTERN_FLAG, column, rows, rows.length, scratch);
    pattern.writeTo(writer);
  }

  /** Returns whether any row is NULL. */
  private static boolean writeNullFlags(
      ByteWriter writer, int flags, ColumnVector column, int[] rows, int rowCount, long[] scratch) {
    boolean hasNulls = column.hasNulls() && gatherNullFlags(column, rows, rowCount, scratch);
    writer.writeByte(flags | (hasNulls ? NULLS_FLAG : 0));
    if (hasNulls) {
      PackedLongs.writeValues(writer, scratch, rowCount);
    }
    return hasNulls;
  }

  /** Writes {@code rows[0..rowCount)}. {@code scratch} must be longer than {@code rowCount}. */
  static void writeRows(
      ByteWriter writer, ColumnVector column, int[] rows, int rowCount, long[] scratch) {
    boolean hasNulls = writeNullFlags(writer, 0, column, rows, rowCount, scratch);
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
    int flags = reader.readByte();
    if (flags > (text ? NULLS_FLAG | PATTERN_FLAG : NULLS_FLAG)) {
      throw new FormatException("column has unknown flags=" + flags);
    }
    PackedLongs nullFlags =
        (flags & NULLS_FLAG) != 0 ? PackedLongs.readFrom(reader, bytes, rowCount) : null;
    if ((flags & PATTERN_FLAG) != 0) {
      PatternText patternText = PatternText.readFrom(reader, bytes, rowCount);
      return new PackedColumn(nullFlags, patternText.lengths(), 0, 0, patternText);
    }
    if (!text) {
      return new PackedColumn(nullFlags, PackedLongs.readFrom(reader, bytes, rowCount), 0, 0);
    }
    PackedLongs starts = PackedLongs.readFrom(reader, bytes, rowCount + 1);
    int minTextLength = reader.readVarInt();
    return new PackedColumn(
        nullFlags, starts, minTextLength, reader.skipBytes(reader.readVarInt()));
  }

  /** Appends the strings {@code [firstRow, endRow)} to {@code target}, adjacently. */
  void copyText(int firstRow, int endRow, ByteWriter target) {
    if (patternText != null) {
      patternText.expandRows(firstRow, endRow - firstRow, target, null);
    } else {
      int start = getTextOffset(firstRow);
      target.writeRawBytes(values.bytes(), start, getTextOffset(endRow) - start);
    }
  }

  /** Returns the UTF-8 length of a string, which is 0 for NULL. */
  int getTextLength(int row) {
    return patternText != null
        ? (int) values.getValue(row)
        : getTextOffset(row + 1) - getTextOffset(row);
  }

  private int getTextOffset(int row) {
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
