package dev.ridethrough.core.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Signed integers of 4, 8 or 16 bytes each, from index 0 of a little-endian buffer, which may be
 * direct. Each fits in a long.
 */
record IntegerView(ByteBuffer bytes, int valueBytes) {
  private static final int CHUNK_VALUE_COUNT = 512;

  // Unlike the buffer's own methods, these need no dispatch on its class.
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  long getValue(int index) {
    return valueBytes == Integer.BYTES
        ? (int) INT_VIEW.get(bytes, index * Integer.BYTES)
        : (long) LONG_VIEW.get(bytes, index * valueBytes);
  }

  /** Stores {@code count} values from {@code firstIndex} on in {@code target}. */
  void copyValues(int firstIndex, int count, long[] target, int targetIndex) {
    if (valueBytes == Long.BYTES) {
      bytes.asLongBuffer().get(firstIndex, target, targetIndex, count);
      return;
    }
    for (int index = 0; index < count; index++) {
      target[targetIndex + index] = getValue(firstIndex + index);
    }
  }

  /** Stores the values at {@code indexes[fromIndex..fromIndex + count)} in {@code target}. */
  void gatherValues(int[] indexes, int fromIndex, int count, long[] target) {
    ByteBuffer source = bytes;
    int stride = valueBytes;
    if (stride == Integer.BYTES) {
      for (int position = 0; position < count; position++) {
        target[position] =
            (int) INT_VIEW.get(source, indexes[fromIndex + position] * Integer.BYTES);
      }
    } else {
      for (int position = 0; position < count; position++) {
        target[position] = (long) LONG_VIEW.get(source, indexes[fromIndex + position] * stride);
      }
    }
  }

  /** Returns a sum of one word in each cache line of the first {@code count} values. */
  long loadCacheLines(int count) {
    ByteBuffer source = bytes;
    int byteCount = count * valueBytes;
    long sum = 0;
    for (int index = 0; index < byteCount; index += ColumnVector.CACHE_LINE_BYTES) {
      sum += (int) INT_VIEW.get(source, index);
    }
    return sum;
  }

  ValueRange computeRange(int fromIndex, int toIndex) {
    long[] chunk = new long[Math.clamp(toIndex - fromIndex, 0, CHUNK_VALUE_COUNT)];
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = fromIndex; index < toIndex; index += chunk.length) {
      int count = Math.min(chunk.length, toIndex - index);
      copyValues(index, count, chunk, 0);
      ValueRange range = ValueRange.fromValues(chunk, 0, count);
      minimum = Math.min(minimum, range.minimum());
      maximum = Math.max(maximum, range.maximum());
    }
    return new ValueRange(minimum, maximum);
  }
}
