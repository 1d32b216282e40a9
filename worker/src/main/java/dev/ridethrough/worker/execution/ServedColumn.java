package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.result.codec.EncodedGroups;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A column of exact values as primitives. Its order is that of a sequence of signed words: the
 * first tells NULL from a value, and the others hold the value.
 */
sealed interface ServedColumn {
  /** Returns null if a value is uncertain or exceeds 64 bits. */
  static @Nullable ServedColumn readColumn(IntervalColumn column, ColumnType type, int rowCount) {
    if (type.kind() != ColumnType.Kind.VARCHAR) {
      LongColumn longs = column.readLongs(rowCount, type);
      return longs.unresolvedRows().previousSetBit(rowCount - 1) < 0
          ? new Longs(longs, type)
          : null;
    }
    byte[] @Nullable [] values = new byte[rowCount][];
    for (int row = 0; row < rowCount; row++) {
      Object value = column.getValue(row);
      if (value instanceof Uncertain) {
        return null;
      }
      values[row] = value == null ? null : ((String) value).getBytes(StandardCharsets.UTF_8);
    }
    return new Texts(values);
  }

  long getSortWord(int row, int wordIndex);

  /** Returns 1 if no value is NULL, so that the first word is the same in all rows. */
  default int getFirstWordIndex() {
    return 0;
  }

  /** Returns whether the rows that equal {@code row} up to this word have a further one. */
  boolean hasWordAfter(int row, int wordIndex);

  ServedColumn selectRows(int[] rows);

  void writeValue(EncodedGroups.Writer writer, int row);

  record Longs(LongColumn column, ColumnType type) implements ServedColumn {
    @Override
    public long getSortWord(int row, int wordIndex) {
      return wordIndex > 0 ? column.values()[row] : column.nullRows().get(row) ? 0 : 1;
    }

    @Override
    public int getFirstWordIndex() {
      return column.nullRows().isEmpty() ? 1 : 0;
    }

    @Override
    public boolean hasWordAfter(int row, int wordIndex) {
      return wordIndex == 0 && !column.nullRows().get(row);
    }

    @Override
    public ServedColumn selectRows(int[] rows) {
      return new Longs(column.selectRows(rows), type);
    }

    @Override
    public void writeValue(EncodedGroups.Writer writer, int row) {
      if (column.nullRows().get(row)) {
        writer.writeValue(null);
      } else if (type.holdsNumbers() && type.kind() != ColumnType.Kind.DOUBLE) {
        writer.writeDecimal(column.values()[row], type.scale());
      } else {
        writer.writeValue(
            RowBuilder.convertValue(Values.decodeLong(column.values()[row], type), type));
      }
    }
  }

  /** A word has seven bytes of UTF-8, and then the number of bytes that remain from its start. */
  @SuppressWarnings("ArrayRecordComponent")
  record Texts(byte[] @Nullable [] values) implements ServedColumn {
    private static final int WORD_BYTES = Long.BYTES - 1;

    @Override
    public long getSortWord(int row, int wordIndex) {
      byte[] value = values[row];
      if (value == null || wordIndex == 0) {
        return value == null ? 0 : 1;
      }
      int start = (wordIndex - 1) * WORD_BYTES;
      long word = 0;
      for (int index = start; index < start + WORD_BYTES; index++) {
        word = word << Byte.SIZE | (index < value.length ? Byte.toUnsignedLong(value[index]) : 0);
      }
      return (word << Byte.SIZE | Math.min(value.length - start, Long.BYTES)) ^ Long.MIN_VALUE;
    }

    @Override
    public boolean hasWordAfter(int row, int wordIndex) {
      return values[row] instanceof byte[] value
          && (wordIndex == 0 || value.length > wordIndex * WORD_BYTES);
    }

    @Override
    public ServedColumn selectRows(int[] rows) {
      byte[] @Nullable [] selected = new byte[rows.length][];
      Arrays.setAll(selected, index -> values[rows[index]]);
      return new Texts(selected);
    }

    @Override
    public void writeValue(EncodedGroups.Writer writer, int row) {
      if (values[row] instanceof byte[] value) {
        writer.writeText(value);
      } else {
        writer.writeValue(null);
      }
    }
  }
}
