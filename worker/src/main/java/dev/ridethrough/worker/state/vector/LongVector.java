package dev.ridethrough.worker.state.vector;

import dev.ridethrough.core.block.ColumnQueue;
import dev.ridethrough.core.block.PackedChunks;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.worker.state.array.Capacity;
import dev.ridethrough.worker.state.array.Prefetcher;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A column of any type except VARCHAR. */
public final class LongVector extends ValueVector {
  private long[] values = LongArrays.EMPTY_ARRAY;

  /** For the input of a measure that needs them, the rows' event times. */
  private long[] times = LongArrays.EMPTY_ARRAY;

  public long[] getTimes() {
    return times;
  }

  public void loadTimes(ColumnQueue queue, QueuedRows batch) {
    times = Capacity.ensureLength(times, batch.rowCount);
    queue.readValues(batch.firstSlice, batch.endSlice, times);
  }

  public long[] getValues() {
    return values;
  }

  @Override
  public void loadRows(ColumnQueue queue, QueuedRows batch) {
    values = Capacity.ensureLength(values, batch.rowCount);
    queue.readValues(batch.firstSlice, batch.endSlice, values);
    loadNulls(queue, batch);
    zeroNullRows(batch.rowCount);
  }

  /** Loads the input of a COUNT: 0 for a row that is NULL in {@code queue}, otherwise 1. */
  public void loadCounts(@Nullable ColumnQueue queue, QueuedRows batch) {
    values = Capacity.ensureLength(values, batch.rowCount);
    Arrays.fill(values, 0, batch.rowCount, 1);
    if (queue != null) {
      loadNulls(queue, batch);
      zeroNullRows(batch.rowCount);
      clearNulls();
    }
  }

  /** Replaces each value with its square's low 64 bits as a signed number, or the high bits. */
  public void squareValues(boolean takesHighBits, int count) {
    long[] terms = values;
    for (int row = 0; row < count; row++) {
      long value = terms[row];
      long low = value * value;
      terms[row] = takesHighBits ? Math.multiplyHigh(value, value) + (low >>> 63) : low;
    }
  }

  private void zeroNullRows(int count) {
    for (int row = 0; hasNulls() && row < count; row++) {
      if (isNull(row)) {
        values[row] = 0;
      }
    }
  }

  /** As {@link #mixHashes} on hashes of 0, with one multiplication less. */
  void storeHashes(int firstRow, int count, int[] hashes) {
    for (int index = 0; index < count; index++) {
      hashes[index] = KeyTable.mixHash(0, values[firstRow + index]);
    }
  }

  @Override
  void mixHashes(int firstRow, int count, int[] hashes) {
    for (int index = 0; index < count; index++) {
      hashes[index] = KeyTable.mixHash(hashes[index], values[firstRow + index]);
    }
  }

  @Override
  void rejectDifferentValues(ValueVector probes, int count, int[] ids) {
    long[] probeValues = ((LongVector) probes).values;
    long[] keys = values;
    for (int row = 0; row < count; row++) {
      int id = ids[row];
      if (id >= 0 && id < keys.length && keys[id] != probeValues[row]) {
        ids[row] = KeyTable.ABSENT;
      }
    }
  }

  @Override
  void appendValue(ValueVector source, int sourceRow, int targetRow) {
    if (targetRow >= values.length) {
      values = Capacity.ensureLength(values, targetRow + 1);
    }
    values[targetRow] = ((LongVector) source).values[sourceRow];
  }

  @Override
  void appendValues(ValueVector source, int[] sourceRows, int targetRow) {
    values = Capacity.ensureLength(values, targetRow + sourceRows.length);
    long[] sourceValues = ((LongVector) source).values;
    for (int index = 0; index < sourceRows.length; index++) {
      values[targetRow + index] = sourceValues[sourceRows[index]];
    }
  }

  @Override
  void appendValueRange(ValueVector source, int sourceRow, int count, int targetRow) {
    values = Capacity.ensureLength(values, targetRow + count);
    System.arraycopy(((LongVector) source).values, sourceRow, values, targetRow, count);
  }

  @Override
  void reserveValues(int count) {
    values = Capacity.ensureLength(values, count);
  }

  @Override
  void prefetchValues(Prefetcher prefetcher, int count) {
    prefetcher.loadArray(values, count);
  }

  @Override
  int compareValues(int row, ValueVector other, int otherRow) {
    return Long.compare(values[row], ((LongVector) other).values[otherRow]);
  }

  @Override
  Object getStoredValue(int row) {
    return values[row];
  }

  @Override
  void writeValues(ByteWriter writer, int count) {
    PackedChunks.writeLongs(writer, values, count);
  }

  @Override
  void readValues(ByteReader reader, int count) {
    values = PackedChunks.readLongs(reader, count);
  }

  @Override
  long getValueBytes() {
    return ArrayFootprint.computeBytes(values) + (long) Long.BYTES * times.length;
  }
}
