package dev.ridethrough.worker.table;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.worker.state.array.Capacity;
import java.util.Arrays;

/** The UTF-8 bytes of one table's VARCHAR values. Only {@link #replaceBytes} frees any. */
final class TextArena {
  private byte[] bytes = {};
  private int byteCount;

  byte[] getBytes() {
    return bytes;
  }

  int getByteCount() {
    return byteCount;
  }

  boolean hasRoom(long addedBytes) {
    return addedBytes <= bytes.length - byteCount;
  }

  /** Continues with an empty array of {@code capacityBytes}, and returns the previous one. */
  byte[] replaceBytes(int capacityBytes) {
    byte[] previous = bytes;
    bytes = new byte[capacityBytes];
    byteCount = 0;
    return previous;
  }

  /** Returns whether the {@code length} bytes at {@code offset} equal a value. */
  boolean hasText(int offset, int length, ColumnVector values, int row) {
    int start = values.getTextOffset(row);
    return Arrays.equals(
        bytes,
        offset,
        offset + length,
        values.getTextBytes(),
        start,
        start + values.getTextLength(row));
  }

  /** Copies a value, and returns its offset. */
  int addText(ColumnVector values, int row) {
    return addText(values.getTextBytes(), values.getTextOffset(row), values.getTextLength(row));
  }

  int addText(byte[] source, int sourceOffset, int length) {
    int offset = byteCount;
    byteCount = Math.addExact(offset, length);
    bytes = Capacity.ensureLength(bytes, byteCount);
    System.arraycopy(source, sourceOffset, bytes, offset, length);
    return offset;
  }
}
