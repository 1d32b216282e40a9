package dev.ridethrough.broker.raft;

/** The deterministic state machine that Raft replicates. */
public interface ReplicatedState {
  /** Stands for the ID of a term that is too old to be kept. */
  long EXPIRED_TERM_ID = -1;

  /** Applies a committed entry, which is never empty. */
  void applyEntry(long index, byte[] entry);

  /**
   * Returns a leader's first entry. {@code termId} is random and positive.
   *
   * @param isRestore whether the entry follows the log of a marked copy from a backup
   */
  byte[] encodeTermEntry(long termId, boolean isRestore);

  /** Returns the {@code termId} of a leader's first entry, and 0 for any other entry. */
  long decodeTermId(byte[] entry);

  /**
   * Returns the {@code termId} of the term of an applied entry, {@link #EXPIRED_TERM_ID}, or 0 for
   * a term of format version 1.
   */
  long getTermId(long index);

  byte[] encodeSnapshot();

  void restoreSnapshot(byte[] snapshot);

  /** Returns the random number that identifies the cluster, or 0 until an entry has set it. */
  long getClusterId();
}
