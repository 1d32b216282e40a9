package dev.ridethrough.broker.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.PreVoteResponse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds the grants of a member's pre-vote back from the library, which would start the election at
 * a majority. Of more than three voters, two rivals can both have one, and then split the vote.
 *
 * <p>A voter answers a rival of lower rank with its own pre-vote. So the grants are passed on once
 * all voters but the former leader have granted, or else after such an answer is overdue.
 */
final class PreVoteGrants {
  private static final long MIN_DELAY_MILLIS = 10;

  private final Map<RaftEndpoint, PreVoteResponse> grants = new LinkedHashMap<>();
  private @Nullable RaftEndpoint formerLeader;
  private boolean isCollecting;
  private long startMillis;
  private long releaseMillis = Long.MAX_VALUE;

  static boolean isRequired(RaftState state) {
    return state.votingMemberCount() > Members.MIN_REDUNDANT_VOTER_COUNT;
  }

  void setFormerLeader(@Nullable RaftEndpoint leader) {
    formerLeader = leader;
  }

  /** Returns whether a majority has granted, so that no further pre-vote is needed. */
  boolean hasMajority() {
    return releaseMillis != Long.MAX_VALUE;
  }

  long getReleaseMillis() {
    return releaseMillis;
  }

  void startPreVote(long nowMillis) {
    abandonPreVote();
    isCollecting = true;
    startMillis = nowMillis;
  }

  void abandonPreVote() {
    grants.clear();
    isCollecting = false;
    releaseMillis = Long.MAX_VALUE;
  }

  void addGrant(RaftState state, PreVoteResponse grant, long nowMillis) {
    if (!isCollecting) {
      return;
    }
    grants.put(grant.getSender(), grant);
    if (grants.size() + 1 < state.leaderElectionQuorumSize()) {
      return;
    }
    boolean isUnanimous =
        state.remoteVotingMembers().stream()
            .allMatch(voter -> voter.equals(formerLeader) || grants.containsKey(voter));
    long delayMillis = isUnanimous ? 0 : Math.max(MIN_DELAY_MILLIS, nowMillis - startMillis);
    releaseMillis = Math.min(releaseMillis, nowMillis + delayMillis);
  }

  /** Removes and returns the grants if they are due. */
  List<PreVoteResponse> takeDueGrants(long nowMillis) {
    if (nowMillis < releaseMillis) {
      return List.of();
    }
    List<PreVoteResponse> dueGrants = List.copyOf(grants.values());
    abandonPreVote();
    return dueGrants;
  }
}
