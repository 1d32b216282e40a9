package dev.ridethrough.worker.memory;

/**
 * The thresholds of flow control for partials, as shares of the memory that a job can still reserve
 * beside its partitions. See {@code journal/merge-flow-control.md}.
 */
public enum BufferLimit {
  /** The batches in flight from all inputs of one merger. */
  UNACKNOWLEDGED_BATCHES(0.05),
  /** Beyond it, mergers drop the batches that they receive, and senders repeat them. */
  QUEUED_BATCHES(0.2),
  /** Beyond it, mergers compact all but the newest windows. */
  EXPANDED_WINDOWS(0.06),
  /** Beyond it, mergers refuse to open a backlog window. */
  NEW_BACKLOG_WINDOWS(0.12),
  /** Beyond it, mergers refuse a further partial of a pending backlog window. */
  PENDING_BACKLOG_WINDOWS(0.24),
  /** Beyond it, mergers refuse a partial of a current window. */
  CURRENT_WINDOWS(0.4),
  /** Beyond it, replay and backfills read only the input of the oldest window. */
  BACKLOG_PARTIALS(0.18),
  /** Beyond it, a live job too reads only the input of the oldest window. */
  LIVE_PARTIALS(0.4),

  /** Beyond it, the root derives no scale hints from a window, and a worker decodes none. */
  SCALE_HINTS(0.1),
  /** Beyond it, windows are revised in order, and beyond half as much again, only the oldest. */
  REVISION_PARTIALS(0.08),

  /**
   * Beyond it, cached slices are evicted. They count as partitions, so they take up to half of all.
   */
  REVISION_CACHE(1);

  final double share;

  BufferLimit(double share) {
    this.share = share;
  }
}
