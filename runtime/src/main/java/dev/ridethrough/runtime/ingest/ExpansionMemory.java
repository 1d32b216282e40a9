package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.RowBatch;
import java.time.Duration;

/**
 * Reserves the memory into which a request's body expands. Each method throws a problem with status
 * 429 or 413 if there is no room.
 */
final class ExpansionMemory {
  /** A text column, and the blocks. */
  private static final int BODY_TEXT_COPY_COUNT = 2;

  /** Text beyond the body's size has no bound, so it also counts its column's growth. */
  private static final int TEXT_COPY_COUNT = 3;

  private static final long RESERVATION_STEP_BYTES = 1 << 20;

  private final MemoryBudget.Reservation memory;
  private final int bodyBytes;
  private final Duration timeout;
  private long rowBytes;
  private long textBytes;

  /** The text that the reservation covers. */
  private long reservedTextBytes;

  ExpansionMemory(MemoryBudget.Reservation memory, int bodyBytes, Duration timeout) {
    this.memory = memory;
    this.bodyBytes = bodyBytes;
    this.timeout = timeout;
  }

  /** Adds decoded or computed text. */
  void reserveText(long byteCount) {
    textBytes += byteCount;
    if (textBytes > reservedTextBytes) {
      reservedTextBytes = textBytes + Math.min(textBytes, RESERVATION_STEP_BYTES);
      memory.requireBytes(sumBytes(), bodyBytes, timeout);
    }
  }

  /** Sets the size of everything but the text. */
  void reserveRows(long byteCount) {
    rowBytes = byteCount;
    memory.requireBytes(sumBytes(), bodyBytes, timeout);
  }

  /**
   * Replaces the estimate from before parsing. {@code byteCount} omits the text of {@code rows}.
   */
  void reserveParsedRows(RowBatch rows, long byteCount) {
    textBytes = rows.sumTextBytes();
    reservedTextBytes = textBytes;
    reserveRows(byteCount);
    memory.shrinkReservation(sumBytes());
  }

  private long sumBytes() {
    return rowBytes
        + BODY_TEXT_COPY_COUNT * Math.min(reservedTextBytes, bodyBytes)
        + TEXT_COPY_COUNT * Math.max(0, reservedTextBytes - bodyBytes);
  }
}
