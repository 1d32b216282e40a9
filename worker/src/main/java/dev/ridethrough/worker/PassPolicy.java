package dev.ridethrough.worker;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.worker.state.partition.OpenPaneLimit;

/**
 * Decides how much of a job's backlog a worker reads at once. Each level needs less memory than the
 * one before, and the last no more than the job's steady state. See {@code
 * journal/backlog-passes.md}.
 */
enum PassPolicy {
  /** Live processing starts at the newest pane, and replay reads the backlog beside it. */
  CONCURRENT(OpenPaneLimit.MAX.paneCount(), 4),
  /** Live processing starts at the oldest unfinished window, so no second state exists. */
  SEQUENTIAL(2, 16),
  /** In addition, reading pauses at each window's end until that window is finished. */
  MINIMAL(1, 64);

  /** A job's reserve for a step grows like at most this many further partitions. */
  private static final int STEP_RESERVE_PARTITION_COUNT = 3;

  private final int openPaneCount;

  /** The further open panes of all partitions take the pool's capacity divided by this. */
  private final int poolDivisor;

  PassPolicy(int openPaneCount, int poolDivisor) {
    this.openPaneCount = openPaneCount;
    this.poolDivisor = poolDivisor;
  }

  boolean isSequential() {
    return this != CONCURRENT;
  }

  /** Returns the policy of a retry after this one has run out of memory. */
  PassPolicy selectSmallerPolicy() {
    return isSequential() ? MINIMAL : SEQUENTIAL;
  }

  OpenPaneLimit computeOpenPaneLimit(MemoryPool pool, int partitionCount) {
    return new OpenPaneLimit(
        openPaneCount,
        Math.min(
            OpenPaneLimit.MAX.furtherBytes(),
            pool.getCapacityBytes() / poolDivisor / Math.max(1, partitionCount)),
        (pool.getCapacityBytes() - pool.getReservedBytes())
            / (partitionCount + STEP_RESERVE_PARTITION_COUNT));
  }
}
