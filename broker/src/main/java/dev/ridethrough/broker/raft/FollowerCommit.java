package dev.ridethrough.broker.raft;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;

/**
 * Lets a follower commit without a round trip to the leader. Of three voters, it is a majority
 * together with the leader, so an entry of the present term is committed once both have synced it.
 * The leader announces its syncs to distant followers.
 */
final class FollowerCommit {
  private LogPosition leaderPosition = LogPosition.EMPTY;

  /** Returns whether a leader's synced entries commit together with any one other voter. */
  static boolean isPossible(RaftState state) {
    return state.votingMemberCount() <= Members.MIN_REDUNDANT_VOTER_COUNT
        && state.committedGroupMembers().getLogIndex()
            == state.effectiveGroupMembers().getLogIndex();
  }

  /** {@code position} has the term of the leader that has synced its log up to that index. */
  void recordLeaderSync(LogPosition position) {
    leaderPosition = leaderPosition.isBefore(position) ? position : leaderPosition;
  }

  void advanceCommitIndex(RaftNodeImpl node, RaftJournal journal) {
    RaftState state = node.state();
    LogPosition ownPosition = journal.getStoredPosition();
    long index = Math.min(leaderPosition.index(), ownPosition.index());
    int term = state.term();
    if (index > state.commitIndex()
        && leaderPosition.term() == term
        && ownPosition.term() == term
        && journal.getDurableTerm() == term
        && state.log().getLogEntry(index).getTerm() == term) {
      state.commitIndex(index);
      node.applyLogEntries();
    }
  }
}
