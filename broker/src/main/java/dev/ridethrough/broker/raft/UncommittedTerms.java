package dev.ridethrough.broker.raft;

import io.microraft.impl.state.RaftState;

/**
 * Removes, before a member's admission, the uncommitted terms that contradict a peer's committed
 * entries. On a disk that a restore has discarded, such a term can exceed those of the restored
 * log, and would win the election.
 *
 * <p>A leader proposes nothing until its first entry is committed. So an uncommitted term consists
 * of that entry alone, which changes neither the state nor the members.
 */
record UncommittedTerms(RaftState raft, ReplicatedState state) {
  /**
   * Returns whether {@code sample} contradicts no uncommitted term. If it returns false, call it
   * again with the peer's next sample.
   */
  boolean reconcileWithSample(HistoryComparison.Sample sample) {
    long lastIndex = raft.log().lastLogOrSnapshotIndex();
    if (lastIndex == raft.commitIndex() || readStartedTermId(lastIndex) == 0) {
      return true;
    }
    HistoryComparison.CommittedEntry peerEntry = sample.atLastIndex();
    if (peerEntry.index() != Math.min(sample.commitIndex(), lastIndex)) {
      return false;
    }
    if (peerEntry.index() <= raft.commitIndex()
        || findTermId(peerEntry.index()) == peerEntry.termId()) {
      return true;
    }
    raft.log().truncateEntriesFrom(lastIndex);
    return false;
  }

  /** Returns whether every term of the log is of format version 1, which has no term IDs. */
  boolean lacksTermIds() {
    long lastIndex = raft.log().lastLogOrSnapshotIndex();
    return lastIndex > 0 && findTermId(lastIndex) == 0;
  }

  private long findTermId(long entryIndex) {
    for (long index = entryIndex; index > raft.commitIndex(); index--) {
      long termId = readStartedTermId(index);
      if (termId != 0) {
        return termId;
      }
    }
    return raft.commitIndex() == 0 ? 0 : state.getTermId(raft.commitIndex());
  }

  private long readStartedTermId(long index) {
    return raft.log().getLogEntry(index).getOperation() instanceof byte[] entry && entry.length > 0
        ? state.decodeTermId(entry)
        : 0;
  }
}
