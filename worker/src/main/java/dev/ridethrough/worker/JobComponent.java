package dev.ridethrough.worker;

import dev.ridethrough.worker.memory.MemoryUsage;

/**
 * A part of a running job on one worker. {@link JobRunner} calls each method on all components, in
 * the order of its list, before it calls the next. A change of the job calls {@link #applyPlan} and
 * {@link #applyRunningOperators} if they apply, and then {@link #handleJobChange}.
 */
interface JobComponent {
  /** Memory that a job can free without a suspension, in the order in which it does. */
  enum ExpendableState {
    EARLY_WINDOWS,
    /** The open panes of a backlog, beyond those of a steady state. */
    BACKLOG_PANES,
    REVISION_CACHE,
    UNUSED_KEYS,
    DECODED_STANDBY_KEYS,
    HEDGES,
    STANDBY_COPIES,
    SCALE_HINTS,
    /** The separate slices from which a standby could emit a cumulative window's steps again. */
    EMITTED_STEPS,
    MERGER_BACKLOG,
    /** All open panes but the oldest. */
    OPEN_PANES
  }

  /** Follows an update of the job. */
  default void applyPlan() {}

  /** Follows the start, an update, or the last window of a removed query. */
  default void applyRunningOperators() {}

  default void handleJobChange() {}

  /** Runs five times a second. */
  default void runMaintenance() {}

  /** Adds all that this component retains to {@code usage}. */
  default void addMemoryUsage(MemoryUsage usage) {}

  /** Frees some memory of {@code kind}, or returns false if it holds none. */
  default boolean dropState(ExpendableState kind) {
    return false;
  }

  /**
   * Releases what the worker shares. It must read no partition, whose state may be inconsistent.
   */
  default void close() {}
}
