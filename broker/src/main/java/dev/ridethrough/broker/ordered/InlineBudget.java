package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.node.Clock;

/**
 * Lets a client's occasional results of medium size pass through Raft, which saves the round trip
 * and the syncs of a blob. Raft keeps its entries in memory and shares them among all topics, so a
 * steady stream of such results still becomes blobs. See {@code journal/one-commit-close.md}.
 */
final class InlineBudget {
  private static final int MAX_VALUE_BYTES = 128 << 10;
  private static final long MAX_BUDGET_BYTES = 512 << 10;
  private static final long BYTES_PER_MILLI = 64;

  private final Clock clock;
  private long budgetBytes = MAX_BUDGET_BYTES;
  private long refillMillis;

  InlineBudget(Clock clock) {
    this.clock = clock;
    refillMillis = clock.getMonotonicMillis();
  }

  /** Returns whether a value beyond the usual limit may be inline, and then charges it. */
  boolean tryAcquireBytes(String topic, int byteCount) {
    long nowMillis = clock.getMonotonicMillis();
    budgetBytes =
        Math.min(MAX_BUDGET_BYTES, budgetBytes + (nowMillis - refillMillis) * BYTES_PER_MILLI);
    refillMillis = nowMillis;
    if (!topic.endsWith(".results") || byteCount > Math.min(MAX_VALUE_BYTES, budgetBytes)) {
      return false;
    }
    budgetBytes -= byteCount;
    return true;
  }
}
