package dev.ridethrough.worker.table;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.worker.state.array.Capacity;

/** The append-only UTF-8 bytes of one table's VARCHAR values. */
final class TextArena {
  private byte[] bytes = {};
  private int byteCount;

  byte[] getBytes() {
    return bytes;
  }

  int getByteCount() {
    return byteCount;
  }

  /** Copies a value, and returns its offset. */
  int addText(ColumnVector values, int row) {
    int offset = byteCount;
    byteCount = Math.addExact(offset, values.getTextLength(row));
    bytes = Capacity.ensureLength(bytes, byteCount);
    System.arraycopy(
        values.getTextBytes(), values.getTextOffset(row), bytes, offset, byteCount - offset);
    return offset;
  }
}
