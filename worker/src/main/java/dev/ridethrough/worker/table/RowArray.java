package dev.ridethrough.worker.table;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.worker.state.array.Capacity;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one table without their keys, each in adjacent words, so that a lookup has one cache
 * miss. A row is its start time, its flags, and then its values. A VARCHAR is a range of {@link
 * TextArena}.
 */
final class RowArray {
  private static final int FLAGS_INDEX = 2;

  /** Flag 0 marks a deletion, and flag {@code column + 1} a NULL. */
  private static final int DELETION_FLAG = 0;

  private static final int NO_TEXT = -1;

  private final TablePlan table;
  private final TextArena texts;

  /** For each column, the index of its first word in a row. */
  private final int[] wordIndexes;

  /** The VARCHAR columns other than the key. */
  private final int[] textColumns;

  private final int stride;
  private int[] words = IntArrays.EMPTY_ARRAY;

  RowArray(TablePlan table, TextArena texts) {
    this.table = table;
    this.texts = texts;
    wordIndexes = new int[table.columns().size() + 1];
    wordIndexes[0] = FLAGS_INDEX + Math.ceilDiv(table.columns().size() + 1, Integer.SIZE);
    for (int column = 0; column < table.columns().size(); column++) {
      ColumnType.Kind kind = table.columns().get(column).type().kind();
      boolean isNarrow = kind == ColumnType.Kind.INT || kind == ColumnType.Kind.BOOLEAN;
      wordIndexes[column + 1] =
          wordIndexes[column] + (column == table.primaryKeyIndex() ? 0 : isNarrow ? 1 : 2);
    }
    stride = wordIndexes[table.columns().size()];
    textColumns =
        IntStream.range(0, table.columns().size())
            .filter(column -> column != table.primaryKeyIndex())
            .filter(column -> table.columns().get(column).type().kind() == ColumnType.Kind.VARCHAR)
            .toArray();
  }

  long getStartMillis(int row) {
    return readLong(row * stride);
  }

  boolean isDeletion(int row) {
    return hasFlag(row, DELETION_FLAG);
  }

  /** As {@link TableShards#getValidFromMillis}. */
  long getValidFromMillis(int row) {
    Integer column = table.validFromIndex();
    return column == null || hasFlag(row, column + 1)
        ? Long.MIN_VALUE
        : readLong(row * stride + wordIndexes[column]);
  }

  /** Returns the length of a VARCHAR value other than the key, or 0 for NULL. */
  int getTextBytes(int row, int column) {
    return words[row * stride + wordIndexes[column] + 1];
  }

  /** Appends a value of any column except the key to {@code target}. */
  void copyValue(int row, int column, ColumnVector target) {
    int index = row * stride + wordIndexes[column];
    if (hasFlag(row, column + 1)) {
      target.appendNull();
    } else if (target.isText()) {
      target.appendText(texts.getBytes(), words[index], words[index + 1]);
    } else {
      target.appendLong(
          wordIndexes[column + 1] - wordIndexes[column] == 1 ? words[index] : readLong(index));
    }
  }

  /**
   * Overwrites {@code row} with row {@code sourceRow} of the stored {@code columns}. It shares each
   * text that equals that of row {@code previousRow} in {@code previous}, unless that is null.
   */
  void setRow(
      int row,
      List<ColumnVector> columns,
      int sourceRow,
      long startMillis,
      @Nullable RowArray previous,
      int previousRow) {
    int start = reserveRow(row);
    Arrays.fill(words, start, start + stride, 0);
    writeLong(start, startMillis);
    if (columns.getLast().getLong(sourceRow) != 0) {
      setFlag(row, DELETION_FLAG);
    }
    for (int column = 0; column < wordIndexes.length - 1; column++) {
      ColumnVector values = columns.get(column);
      int index = start + wordIndexes[column];
      if (column == table.primaryKeyIndex()) {
        continue;
      }
      if (values.isNull(sourceRow)) {
        setFlag(row, column + 1);
      } else if (values.isText()) {
        int offset =
            previous == null
                ? NO_TEXT
                : previous.findEqualText(previousRow, column, values, sourceRow);
        words[index] = offset == NO_TEXT ? texts.addText(values, sourceRow) : offset;
        words[index + 1] = values.getTextLength(sourceRow);
      } else if (wordIndexes[column + 1] - wordIndexes[column] == 1) {
        words[index] = (int) values.getLong(sourceRow);
      } else {
        writeLong(index, values.getLong(sourceRow));
      }
    }
  }

  /** Returns how many bytes {@link #setRow} adds to the arena for a successor of a row. */
  long countAddedTextBytes(List<ColumnVector> columns, int sourceRow, int previousRow) {
    long byteCount = 0;
    for (int column : textColumns) {
      ColumnVector values = columns.get(column);
      if (findEqualText(previousRow, column, values, sourceRow) == NO_TEXT) {
        byteCount += values.getTextLength(sourceRow);
      }
    }
    return byteCount;
  }

  /** Replaces the offset of each text of {@code row} by a function of its offset and length. */
  void mapTextOffsets(int row, IntBinaryOperator mapper) {
    for (int column : textColumns) {
      int index = row * stride + wordIndexes[column];
      words[index] = words[index + 1] == 0 ? 0 : mapper.applyAsInt(words[index], words[index + 1]);
    }
  }

  void setDeletion(int row, long startMillis) {
    int start = reserveRow(row);
    Arrays.fill(words, start, start + stride, 0);
    writeLong(start, startMillis);
    setFlag(row, DELETION_FLAG);
    for (int column = 0; column < wordIndexes.length - 1; column++) {
      if (column != table.primaryKeyIndex()) {
        setFlag(row, column + 1);
      }
    }
  }

  void copyRow(int row, RowArray source, int sourceRow) {
    int start = reserveRow(row);
    System.arraycopy(source.words, sourceRow * stride, words, start, stride);
  }

  /** Returns whether two rows differ only in their start. Equal texts at other offsets differ. */
  boolean hasEqualValues(int row, RowArray other, int otherRow) {
    return Arrays.equals(
        words,
        row * stride + FLAGS_INDEX,
        (row + 1) * stride,
        other.words,
        otherRow * stride + FLAGS_INDEX,
        (otherRow + 1) * stride);
  }

  long getRetainedBytes() {
    return ArrayFootprint.computeBytes(words);
  }

  /** Returns the offset of a text of {@code row} if it equals the given one, or else NO_TEXT. */
  private int findEqualText(int row, int column, ColumnVector values, int sourceRow) {
    int offset = words[row * stride + wordIndexes[column]];
    return texts.hasText(offset, getTextBytes(row, column), values, sourceRow) ? offset : NO_TEXT;
  }

  private int reserveRow(int row) {
    words = Capacity.ensureLength(words, Math.multiplyExact(row + 1, stride));
    return row * stride;
  }

  private boolean hasFlag(int row, int flag) {
    return (words[row * stride + FLAGS_INDEX + (flag >>> 5)] >>> flag & 1) != 0;
  }

  private void setFlag(int row, int flag) {
    words[row * stride + FLAGS_INDEX + (flag >>> 5)] |= 1 << flag;
  }

  private long readLong(int index) {
    return (long) words[index + 1] << Integer.SIZE | Integer.toUnsignedLong(words[index]);
  }

  private void writeLong(int index, long value) {
    words[index] = (int) value;
    words[index + 1] = (int) (value >>> Integer.SIZE);
  }
}
