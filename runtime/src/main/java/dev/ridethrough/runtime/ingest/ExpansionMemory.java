package dev.ridethrough.runtime.ingest;

import java.time.Duration;

/** Reserves memory for the parts of a request's rows that the size of its body does not bound. */
final class ExpansionMemory {
  /** A text column while it grows, and the blocks. */
  private static final int TEXT_COPY_COUNT = 3;

  private static final long RESERVATION_STEP_BYTES = 1 << 20;

  private final MemoryBudget.Reservation memory;
  private final Duration timeout;
  private long baseBytes;

  /** Negative while the text is shorter than the body, which {@code baseBytes} covers. */
  private long textBytes;

  private long columnBytes;
  private long reservedBytes;

  ExpansionMemory(MemoryBudget.Reservation memory, int bodyBytes, Duration timeout) {
    this.memory = memory;
    this.timeout = timeout;
    baseBytes = bodyBytes;
    textBytes = -bodyBytes;
  }

  /** Throws a problem with status 429 or 413 if there is no room. */
  void reserveText(long byteCount) {
    textBytes += byteCount;
    if (sumExpandedBytes() > reservedBytes) {
      reservedBytes = sumExpandedBytes() + RESERVATION_STEP_BYTES;
      memory.requireBytes(baseBytes + reservedBytes, timeout);
    }
  }

  /** Replaces the estimate from before parsing, once the row count is known. */
  void reserveColumns(long sourceBytes, long derivedBytes) {
    baseBytes += sourceBytes;
    columnBytes = derivedBytes;
    reservedBytes = sumExpandedBytes();
    memory.shrinkReservation(baseBytes + reservedBytes);
    if (reservedBytes > 0) {
      memory.requireBytes(baseBytes + reservedBytes, timeout);
    }
  }

  private long sumExpandedBytes() {
    return columnBytes + TEXT_COPY_COUNT * Math.max(0, textBytes);
  }
}
