package dev.ridethrough.worker.state.partition;

/** The windows that flow control lets a partition revise. */
public enum RevisionSelection {
  ALL,

  /**
   * No window is emitted before an older one that needs no lost pane, so that all partitions emit
   * the same windows.
   */
  IN_ORDER,

  /** Only the oldest window of each operator is read and emitted. */
  OLDEST
}
