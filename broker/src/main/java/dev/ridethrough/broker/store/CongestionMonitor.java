package dev.ridethrough.broker.store;

/**
 * Detects changes of source that only add load. If this node's own link or CPU delays the pushes, a
 * new source is as late as the old one, and sends a second time what that one has in flight. So the
 * cursors' timeouts double as duplicates accumulate, which limits those to about an eighth of the
 * new bytes. See {@code journal/bugs/push-congestion.md}.
 */
final class CongestionMonitor {
  private static final int MAX_DOUBLING_COUNT = 8;
  private static final long TOLERATED_BYTES = 1 << 20;
  private static final long BYTES_PER_DOUBLING = 256 << 10;
  private static final long MAX_EXCESS_BYTES = 64 << 20;
  private static final int NEW_BYTES_PER_DUPLICATE_BYTE = 8;

  /** After this long without an overdue entry, the backlog has ended. */
  private static final long RESET_MILLIS = 2_000;

  private long excessBytes;
  private long overdueMillis;

  int getDoublingCount() {
    return Math.clamp((excessBytes - TOLERATED_BYTES) / BYTES_PER_DOUBLING, 0, MAX_DOUBLING_COUNT);
  }

  void recordEntry(int byteCount, boolean isDuplicate) {
    long addedBytes = isDuplicate ? byteCount : -byteCount / NEW_BYTES_PER_DUPLICATE_BYTE;
    excessBytes = Math.clamp(excessBytes + addedBytes, 0, MAX_EXCESS_BYTES);
  }

  /** Call it while a cursor with credit awaits an entry that a store has offered. */
  void recordOverdueEntry(long nowMillis) {
    overdueMillis = nowMillis;
  }

  void resetIfCaughtUp(long nowMillis) {
    if (nowMillis - overdueMillis >= RESET_MILLIS) {
      excessBytes = 0;
    }
  }
}
