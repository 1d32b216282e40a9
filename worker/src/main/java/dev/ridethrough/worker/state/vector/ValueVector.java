package dev.ridethrough.worker.state.vector;

import dev.ridethrough.core.block.ColumnQueue;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntegerCodec;
import dev.ridethrough.worker.state.array.Prefetcher;
import org.jspecify.annotations.Nullable;

/**
 * One growable column of a {@link RowSet}, which tracks the row count. A NULL row stores 0 or the
 * empty string, so hashing and comparing values need not test for NULL.
 */
public abstract sealed class ValueVector permits LongVector, TextVector {
  /** Null if no row is NULL. */
  private @Nullable BitVector nulls;

  static ValueVector createVector(ColumnType type) {
    return type.kind() == ColumnType.Kind.VARCHAR ? new TextVector() : new LongVector();
  }

  /** Replaces the rows with those of a batch. */
  abstract void loadRows(ColumnQueue queue, QueuedRows batch);

  /** Mixes the value of each row from {@code firstRow} on into {@code hashes[0..count)}. */
  abstract void mixHashes(int firstRow, int count, int[] hashes);

  /**
   * Sets {@code ids[row]} to {@link KeyTable#ABSENT} where that row of this vector differs from
   * {@code row} of {@code probes}. It does not distinguish NULL from the value stored for it.
   */
  abstract void rejectDifferentValues(ValueVector probes, int count, int[] ids);

  abstract void appendValue(ValueVector source, int sourceRow, int targetRow);

  abstract void appendValues(ValueVector source, int[] sourceRows, int targetRow);

  /** Copies {@code count} consecutive values. {@code targetRow} is this vector's row count. */
  abstract void appendValueRange(ValueVector source, int sourceRow, int count, int targetRow);

  abstract void reserveValues(int count);

  abstract void prefetchValues(Prefetcher prefetcher, int count);

  abstract int compareValues(int row, ValueVector other, int otherRow);

  abstract Object getStoredValue(int row);

  abstract void writeValues(ByteWriter writer, int count);

  abstract void readValues(ByteReader reader, int count);

  abstract long getValueBytes();

  public final boolean hasNulls() {
    return nulls != null;
  }

  public final boolean isNull(int row) {
    return nulls != null && nulls.isSet(row);
  }

  final void setNull(int row) {
    if (nulls == null) {
      nulls = new BitVector();
    }
    nulls.setBit(row);
  }

  final void clearNulls() {
    nulls = null;
  }

  final void clearNulls(int fromRow, int toRow) {
    for (int row = fromRow; nulls != null && row < toRow; row++) {
      nulls.clearBit(row);
    }
  }

  /** Replaces the NULL flags with those of a batch. */
  final void loadNulls(ColumnQueue queue, QueuedRows batch) {
    clearNulls();
    int endRow = batch.getEndRow();
    for (int row = queue.findNullRow(batch.firstRow, endRow);
        row < endRow;
        row = queue.findNullRow(row + 1, endRow)) {
      setNull(row - batch.firstRow);
    }
  }

  final void appendRow(ValueVector source, int sourceRow, int targetRow) {
    appendValue(source, sourceRow, targetRow);
    if (source.isNull(sourceRow)) {
      setNull(targetRow);
    }
  }

  final void appendRows(ValueVector source, int[] sourceRows, int targetRow) {
    appendValues(source, sourceRows, targetRow);
    for (int index = 0; source.hasNulls() && index < sourceRows.length; index++) {
      if (source.isNull(sourceRows[index])) {
        setNull(targetRow + index);
      }
    }
  }

  final void appendRange(ValueVector source, int sourceRow, int count, int targetRow) {
    appendValueRange(source, sourceRow, count, targetRow);
    for (int offset = 0; source.hasNulls() && offset < count; offset++) {
      if (source.isNull(sourceRow + offset)) {
        setNull(targetRow + offset);
      }
    }
  }

  /** Orders NULL first, numbers as signed and text by UTF-8 bytes. */
  final int compareRows(int row, ValueVector other, int otherRow) {
    int nullOrder = Boolean.compare(other.isNull(otherRow), isNull(row));
    return nullOrder != 0 ? nullOrder : compareValues(row, other, otherRow);
  }

  /** As {@link #rejectDifferentValues}, and also where exactly one of the two rows is NULL. */
  final void rejectDifferentRows(ValueVector probes, int count, int[] ids) {
    rejectDifferentValues(probes, count, ids);
    if (hasNulls() || probes.hasNulls()) {
      for (int row = 0; row < count; row++) {
        if (ids[row] != KeyTable.ABSENT && isNull(ids[row]) != probes.isNull(row)) {
          ids[row] = KeyTable.ABSENT;
        }
      }
    }
  }

  /** Returns null, a Long or a String. */
  public final @Nullable Object getValue(int row) {
    return isNull(row) ? null : getStoredValue(row);
  }

  final void writeRows(ByteWriter writer, int count) {
    writer.writeBoolean(nulls != null);
    if (nulls != null) {
      IntegerCodec.writeIndexes(writer, nulls.listIndexes());
    }
    writeValues(writer, count);
  }

  final void readRows(ByteReader reader, int count) {
    if (reader.readBoolean()) {
      for (int row : IntegerCodec.readIndexes(reader, count)) {
        setNull(row);
      }
    }
    readValues(reader, count);
  }

  public final long getRetainedBytes() {
    return getValueBytes() + (nulls == null ? 0 : nulls.getRetainedBytes());
  }
}
