package dev.ridethrough.core.log;

import java.util.Arrays;

/**
 * A durable record. Offsets are consecutive within a partition. Its value is the {@code byteCount}
 * bytes of {@code buffer} from {@code startIndex}; the records of one fetch share the buffer.
 */
@SuppressWarnings("ArrayRecordComponent")
public record LogRecord(
    long offset, long timestampMillis, byte[] buffer, int startIndex, int byteCount) {
  public LogRecord(long offset, long timestampMillis, byte[] value) {
    this(offset, timestampMillis, value, 0, value.length);
  }

  /** Returns the value, as a copy unless it is the whole buffer. */
  public byte[] value() {
    return byteCount == buffer.length
        ? buffer
        : Arrays.copyOfRange(buffer, startIndex, startIndex + byteCount);
  }
}
