package dev.ridethrough.core.block;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;

/**
 * Signed integers of 4, 8 or 16 bytes each, from index 0 of a little-endian buffer, which may be
 * direct. Each fits in a long.
 */
record IntegerView(ByteBuffer bytes, int valueBytes) {
  private static final int CHUNK_VALUE_COUNT = 512;

  long getValue(int index) {
    return valueBytes == Integer.BYTES
        ? bytes.getInt(index * Integer.BYTES)
        : bytes.getLong(index * valueBytes);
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

  /**
   * Stores the values at {@code indexes[0..count)} in {@code target}. A typed view of a direct
   * buffer is read as fast as an array. The buffer itself, or a VarHandle, takes twice as long.
   */
  void gatherValues(int[] indexes, int count, long[] target) {
    if (valueBytes == Integer.BYTES) {
      gatherInts(bytes.asIntBuffer(), indexes, count, target);
    } else {
      gatherLongs(bytes.asLongBuffer(), valueBytes / (2 * Long.BYTES), indexes, count, target);
    }
  }

  private static void gatherInts(IntBuffer source, int[] indexes, int count, long[] target) {
    for (int position = 0; position < count; position++) {
      target[position] = source.get(indexes[position]);
    }
  }

  private static void gatherLongs(
      LongBuffer source, int indexShift, int[] indexes, int count, long[] target) {
    for (int position = 0; position < count; position++) {
      target[position] = source.get(indexes[position] << indexShift);
    }
  }

  /** Reads the first {@code count} values into the cache, and returns a word of them. */
  long loadCacheLines(int count) {
    byte[] chunk = new byte[Math.min(count, CHUNK_VALUE_COUNT) * valueBytes];
    int byteCount = count * valueBytes;
    for (int index = 0; index < byteCount; index += chunk.length) {
      bytes.get(index, chunk, 0, Math.min(chunk.length, byteCount - index));
    }
    return count == 0 ? 0 : chunk[0];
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
