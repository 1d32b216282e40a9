package dev.ridethrough.broker.raft;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import java.util.Arrays;

/**
 * Makes a leader of four voters commit on three. MicroRaft would commit on two, which the majority
 * of the next configuration of three need not include.
 */
final class MajorityCommit {
  private MajorityCommit() {}

  private static boolean isLibraryQuorumSmaller(RaftState state) {
    return state.logReplicationQuorumSize() < state.leaderElectionQuorumSize();
  }

  /** Call it before the library handles {@code response}, which then finds nothing to commit. */
  static void interceptResponse(RaftNodeImpl node, AppendEntriesSuccessResponse response) {
    RaftState state = node.state();
    if (state.leaderState() == null
        || response.getTerm() != state.term()
        || !isLibraryQuorumSmaller(state)) {
      return;
    }
    FollowerState follower = state.leaderState().getFollowerStateOrNull(response.getSender());
    if (follower != null && response.getLastLogIndex() > follower.matchIndex()) {
      follower.matchIndex(response.getLastLogIndex());
      follower.nextIndex(response.getLastLogIndex() + 1);
      follower.resetRequestBackoff();
      if (!tryAdvanceCommitIndex(node)) {
        node.sendAppendEntriesRequest(response.getSender());
      }
    }
  }

  /** Commits what a majority has synced, and returns whether there was any. Requires a leader. */
  static boolean tryAdvanceCommitIndex(RaftNodeImpl node) {
    RaftState state = node.state();
    if (!isLibraryQuorumSmaller(state)) {
      return node.tryAdvanceCommitIndex();
    }
    // The library leaves the last element for the leader.
    long[] indexes = state.leaderState().matchIndices(state.remoteVotingMembers());
    indexes[indexes.length - 1] = state.leaderState().flushedLogIndex();
    Arrays.sort(indexes);
    long index = indexes[indexes.length - state.leaderElectionQuorumSize()];
    if (index <= state.commitIndex() || state.log().getLogEntry(index).getTerm() != state.term()) {
      return false;
    }
    state.commitIndex(index);
    node.applyLogEntries();
    node.broadcastAppendEntriesRequest();
    return true;
  }
}
