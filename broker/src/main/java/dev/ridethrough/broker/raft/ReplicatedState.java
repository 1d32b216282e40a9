package dev.ridethrough.broker.raft;

/** The deterministic state machine that Raft replicates. */
public interface ReplicatedState {
  /** Applies a committed entry, which is never empty. */
  void applyEntry(byte[] entry);

  byte[] encodeSnapshot();

  void restoreSnapshot(byte[] snapshot);

  /** Returns the random number that identifies the cluster, or 0 until an entry has set it. */
  long getClusterId();
}
