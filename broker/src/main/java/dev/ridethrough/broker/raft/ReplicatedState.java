package dev.ridethrough.broker.raft;

/** The deterministic state machine that Raft replicates. */
public interface ReplicatedState {
  /** Applies a committed entry, which is never empty. */
  void applyEntry(long index, byte[] entry);

  /** Returns a leader's first entry. {@code termId} is random and positive. */
  byte[] encodeTermEntry(long termId);

  /** Returns the {@code termId} of the term of an applied entry, or 0 if it is unknown. */
  long getTermId(long index);

  byte[] encodeSnapshot();

  void restoreSnapshot(byte[] snapshot);

  /** Returns the random number that identifies the cluster, or 0 until an entry has set it. */
  long getClusterId();
}
