package dev.ridethrough.broker.raft;

import dev.ridethrough.core.node.Agent;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.CandidateState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.LeaderElectionTask;
import io.microraft.impl.task.PreVoteTask;
import io.microraft.model.message.PreVoteResponse;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Decides when a member suspects its leader, starts a pre-vote, or steps down. MicroRaft decides
 * every vote. {@link RecoveryFence} relies on this class starting no election of several voters
 * without a pre-vote. Times are {@link PeerTable#getActiveMillis active}.
 */
final class ElectionTimer {
  private static final long MIN_LEADER_TIMEOUT_MILLIS = 150;

  /** Each recent term after the first adds this much to the timeout, which ends a storm. */
  private static final long TIMEOUT_STEP_MILLIS = 100;

  private static final int MAX_RECENT_TERMS = 20;
  private static final long TERM_DECAY_MILLIS = 3_000;
  private static final long QUORUM_TIMEOUT_MARGIN_MILLIS = 350;
  private static final long PRE_VOTE_INTERVAL_MILLIS = 60;
  private static final long TIE_BREAK_MILLIS = 300;
  private static final long RESIGNATION_MILLIS = 2_000;

  private final PeerTable peers;
  private final RandomGenerator random;
  private final PreVoteGrants grants = new PreVoteGrants();
  private long libraryMillis = TimeUnit.DAYS.toMillis(1);
  private long contactMillis;
  private long tieBreakStartMillis;
  private long preVoteMillis;
  private long abstentionEndMillis;

  private long decayMillis;
  private int recentTermCount;
  private int term;
  private boolean isCampaigning;

  ElectionTimer(PeerTable peers, RandomGenerator random, int term) {
    this.peers = peers;
    this.random = random;
    this.term = term;
    tieBreakStartMillis = peers.getActiveMillis();
  }

  /**
   * Returns the library's clock. It refuses pre-votes until that clock has passed its heartbeat
   * timeout, so the clock stands still, and jumps when the leader is suspected.
   */
  java.time.Clock getLibraryClock() {
    InstantSource source = () -> Instant.ofEpochMilli(libraryMillis);
    return source.withZone(ZoneOffset.UTC);
  }

  private long getLeaderTimeoutMillis() {
    return MIN_LEADER_TIMEOUT_MILLIS + TIMEOUT_STEP_MILLIS * Math.max(0, recentTermCount - 1);
  }

  /** While the leader's heartbeats arrive, a follower needs no other wake-up. */
  long getIdleIntervalMillis(RaftState state) {
    long nowMillis = peers.getActiveMillis();
    return state.leader() == null
        ? Math.clamp(grants.getReleaseMillis() - nowMillis, 1, Agent.IDLE_INTERVAL_MILLIS)
        : Math.clamp(
            contactMillis + getLeaderTimeoutMillis() - nowMillis,
            1,
            PeerTable.MAX_IDLE_INTERVAL_MILLIS);
  }

  void recordLeaderContact() {
    contactMillis = peers.getActiveMillis();
    abstentionEndMillis = 0;
    grants.abandonPreVote();
  }

  void suspectLeader(RaftNodeImpl node) {
    expireHeartbeat(node);
    grants.setFormerLeader(node.state().leader());
    node.leader(null);
    isCampaigning = false;
    tieBreakStartMillis = peers.getActiveMillis();
    preVoteMillis = 0;
  }

  private void expireHeartbeat(RaftNodeImpl node) {
    libraryMillis += TimeUnit.SECONDS.toMillis(node.getConfig().getLeaderHeartbeatTimeoutSecs());
  }

  void resignLeadership(RaftNodeImpl node) {
    node.toFollower(node.state().term());
    abstentionEndMillis = peers.getActiveMillis() + RESIGNATION_MILLIS;
  }

  /** Gives up this member's pre-vote for that of a rival that ranks higher. */
  void yieldToRival(RaftState state) {
    if (PreVoteGrants.isRequired(state) && isBreakingTie(state)) {
      grants.abandonPreVote();
      abstentionEndMillis =
          Math.max(abstentionEndMillis, peers.getActiveMillis() + 2 * PRE_VOTE_INTERVAL_MILLIS);
    }
  }

  /** The rank counts only for a time, since the best member may be unable to win. */
  private boolean isBreakingTie(RaftState state) {
    return state.leader() == null
        && peers.getActiveMillis() < tieBreakStartMillis + TIE_BREAK_MILLIS;
  }

  /** Counts {@code grant}, now or in a later {@link #checkTimeouts}. */
  void handleGrant(RaftNodeImpl node, PreVoteResponse grant) {
    if (PreVoteGrants.isRequired(node.state())) {
      grants.addGrant(node.state(), grant, peers.getActiveMillis());
    } else {
      countGrant(node, grant);
    }
  }

  /** The library's handler would start the election outside the executor, like its pre-vote. */
  private static void countGrant(RaftNodeImpl node, PreVoteResponse grant) {
    RaftState state = node.state();
    CandidateState preCandidate = state.preCandidateState();
    if (state.role() == RaftRole.FOLLOWER
        && grant.getTerm() >= state.term()
        && preCandidate != null
        && state.isVotingMember(grant.getSender())) {
      preCandidate.grantVote(grant.getSender());
      if (preCandidate.isMajorityGranted()) {
        node.getExecutor().execute(new LeaderElectionTask(node, true));
      }
    }
  }

  /**
   * Answers the pre-vote of a rival that ranks lower with an own pre-vote. Returns whether to
   * ignore the rival's, since two members that grant each other's would split the vote.
   */
  boolean preemptRival(RaftNodeImpl node) {
    if (!isBreakingTie(node.state())) {
      return false;
    }
    preVoteMillis = 0;
    return true;
  }

  void checkTimeouts(RaftNodeImpl node, BooleanSupplier mayCampaign) {
    RaftState state = node.state();
    long nowMillis = peers.getActiveMillis();
    if (state.term() > term) {
      // A recovering voter has skipped terms, in which no election runs.
      boolean isSkip =
          state.term() >= term + RecoveryFence.SKIPPED_TERM_COUNT
              && state.votedEndpoint() == null
              && PreVoteGrants.isRequired(state);
      term = state.term();
      isCampaigning = false;
      grants.abandonPreVote();
      expireHeartbeatIfLeaderless(node);
      recentTermCount = Math.min(MAX_RECENT_TERMS, recentTermCount + 1);
      decayMillis = nowMillis + TERM_DECAY_MILLIS;
      contactMillis = nowMillis;
      // A pre-vote during an election would be granted, and would start the next one.
      abstentionEndMillis =
          nowMillis + random.nextLong(2 * getLeaderTimeoutMillis(), 3 * getLeaderTimeoutMillis());
      if (isSkip) {
        abstentionEndMillis = 0;
        tieBreakStartMillis = nowMillis;
      }
    } else if (recentTermCount > 0 && nowMillis >= decayMillis) {
      recentTermCount--;
      decayMillis = nowMillis + TERM_DECAY_MILLIS;
    }
    if (state.role() == RaftRole.LEADER) {
      checkQuorum(node, nowMillis);
      return;
    }
    if (state.leader() != null && nowMillis - contactMillis >= getLeaderTimeoutMillis()) {
      suspectLeader(node);
    }
    List<PreVoteResponse> dueGrants = grants.takeDueGrants(nowMillis);
    if (!dueGrants.isEmpty()) {
      if (mayCampaign.getAsBoolean()) {
        dueGrants.forEach(grant -> countGrant(node, grant));
      }
      return;
    }
    if (state.leader() == null
        && !grants.hasMajority()
        && nowMillis >= Math.max(preVoteMillis, abstentionEndMillis)
        && mayCampaign.getAsBoolean()) {
      preVoteMillis =
          nowMillis + random.nextLong(PRE_VOTE_INTERVAL_MILLIS, 2 * PRE_VOTE_INTERVAL_MILLIS);
      startCampaign(node);
    }
  }

  private void expireHeartbeatIfLeaderless(RaftNodeImpl node) {
    if (node.state().leader() == null) {
      expireHeartbeat(node);
    }
  }

  private void checkQuorum(RaftNodeImpl node, long nowMillis) {
    long timeoutMillis = getLeaderTimeoutMillis() + QUORUM_TIMEOUT_MARGIN_MILLIS;
    int liveVoterCount = 1;
    for (RaftEndpoint voter : node.state().remoteVotingMembers()) {
      String address = MemberEndpoint.getAddress(voter);
      if (peers.hasReportedWithin(address, timeoutMillis)
          && peers.findReport(address).orElseThrow().term() == term) {
        liveVoterCount++;
      }
    }
    if (liveVoterCount < node.state().leaderElectionQuorumSize()
        && nowMillis - contactMillis >= timeoutMillis) {
      node.toFollower(term);
    }
  }

  private void startCampaign(RaftNodeImpl node) {
    // Equally slow disks let two members start together, long after they suspected the leader.
    if (!isCampaigning) {
      isCampaigning = true;
      tieBreakStartMillis = peers.getActiveMillis();
    }
    if (node.state().role() == RaftRole.CANDIDATE) {
      node.toFollower(term);
    }
    if (node.state().leaderElectionQuorumSize() == 1) {
      // The library's toSingletonLeader would commit the term's entry before it is synced.
      node.state().toCandidate();
      node.toLeader();
    } else {
      grants.startPreVote(peers.getActiveMillis());
      // The library's runPreVote would bypass the executor, and only log an exception.
      node.getExecutor().execute(new PreVoteTask(node, node.state().term()));
    }
  }
}
