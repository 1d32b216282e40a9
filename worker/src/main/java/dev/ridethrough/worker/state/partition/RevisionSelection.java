package dev.ridethrough.worker.state.partition;

/** The windows that flow control lets a partition revise. */
public enum RevisionSelection {
  /**
   * Every round, each in the order of its windows that need no lost pane. Partials in any other
   * order would fill the buffers of the merge tree with windows that other partitions emit last.
   */
  ALL,

  /** Like {@link #ALL}, but a round also waits for the older ones. */
  IN_ORDER,

  /** Only the oldest window of each operator is read and emitted. */
  OLDEST
}
