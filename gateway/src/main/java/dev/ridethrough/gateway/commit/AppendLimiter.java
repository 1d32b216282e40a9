package dev.ridethrough.gateway.commit;

import dev.ridethrough.gateway.entry.ConditionQueue;

/**
 * Limits the bytes of a job that a gateway has in flight to the log. A backlog thus waits in the
 * gateway, where a batch that another attempt has committed meanwhile is not stored again. Without
 * that, the retries of a slow period double the log's load. See {@code journal/append-backlog.md}.
 */
final class AppendLimiter {
  private static final long BASE_LIMIT_BYTES = 24 << 20;

  /** Each partition costs a sync in every group commit, so more of them need larger groups. */
  private static final long PARTITION_LIMIT_BYTES = 256 << 10;

  private final ConditionQueue conditions;
  private final long limitBytes;
  private long inFlightBytes;

  AppendLimiter(ConditionQueue conditions, int logPartitionCount) {
    this.conditions = conditions;
    this.limitBytes = BASE_LIMIT_BYTES + PARTITION_LIMIT_BYTES * logPartitionCount;
  }

  /** Returns whether another batch may start, whatever its size. */
  boolean isBelowLimit() {
    return inFlightBytes < limitBytes;
  }

  void acquireBytes(long byteCount) {
    inFlightBytes += byteCount;
  }

  void releaseBytes(long byteCount) {
    if (!isBelowLimit()) {
      conditions.markChanged();
    }
    inFlightBytes -= byteCount;
  }
}
