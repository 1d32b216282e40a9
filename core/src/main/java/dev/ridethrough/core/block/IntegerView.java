package dev.ridethrough.core.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Little-endian signed integers of 4, 8 or 16 bytes each, from {@code offset} in {@code bytes}.
 * Each fits in a long.
 */
@SuppressWarnings("ArrayRecordComponent")
record IntegerView(byte[] bytes, int offset, int valueBytes) {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  long getValue(int index) {
    return valueBytes == Integer.BYTES ? getInt(index) : getLong(index);
  }

  /** Stores the first {@code count} values in {@code target}, from {@code targetIndex} on. */
  void copyValues(int count, long[] target, int targetIndex) {
    for (int index = 0; index < count; index++) {
      target[targetIndex + index] = getValue(index);
    }
  }

  /** Stores the values at {@code indexes[0..count)} in {@code target}. */
  void gatherValues(int[] indexes, int count, long[] target) {
    if (valueBytes == Integer.BYTES) {
      for (int position = 0; position < count; position++) {
        target[position] = getInt(indexes[position]);
      }
    } else {
      int stride = valueBytes;
      for (int position = 0; position < count; position++) {
        target[position] = loadLong(indexes[position] * stride);
      }
    }
  }

  /** Returns a sum of one byte in each cache line of the first {@code count} values. */
  long loadCacheLines(int count) {
    long sum = 0;
    for (int index = 0; index < count * valueBytes; index += ColumnVector.CACHE_LINE_BYTES) {
      sum += bytes[offset + index];
    }
    return sum;
  }

  IntegerView skipValues(int count) {
    return new IntegerView(bytes, offset + count * valueBytes, valueBytes);
  }

  ValueRange computeRange(int fromIndex, int toIndex) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = fromIndex; index < toIndex; index++) {
      long value = getValue(index);
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
    }
    return new ValueRange(minimum, maximum);
  }

  private long getLong(int index) {
    // A constant stride lets the compiler vectorize the caller's loop.
    return valueBytes == Long.BYTES
        ? loadLong(index * Long.BYTES)
        : loadLong(index * 2 * Long.BYTES);
  }

  private long loadLong(int position) {
    return (long) LONG_VIEW.get(bytes, offset + position);
  }

  private int getInt(int index) {
    return (int) INT_VIEW.get(bytes, offset + index * Integer.BYTES);
  }
}
