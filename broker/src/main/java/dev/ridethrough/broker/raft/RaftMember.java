package dev.ridethrough.broker.raft;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.DiskQueue;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * One MicroRaft node on an event loop. The library decides every vote and append, and every commit
 * but those of {@link MajorityCommit} and {@link FollowerCommit}; this class only delays or drops
 * its messages, and tells it how far the journal is synced. See {@code journal/raft-library.md} for
 * each use of the library's implementation classes.
 */
final class RaftMember implements io.microraft.transport.Transport {
  private static final long COMMIT_BROADCAST_INTERVAL_MILLIS = 200;
  private static final int MAX_UNCOMMITTED_ENTRIES = 256;
  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setCommitCountToTakeSnapshot(1024)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .build();

  /** What a member shares with its {@link RaftReplica}. */
  record Context(
      String address,
      Clock clock,
      RandomGenerator random,
      PeerTable peers,
      PeerLink link,
      DiskQueue disk,
      JournalFiles files,
      IdentityTracker identity,
      ReplicatedState state,
      BooleanSupplier isRestored) {}

  private final Context context;
  private final RecoveryFence fence;
  private final RaftJournal journal;
  private final InlineExecutor executor;
  private final ElectionTimer timer;
  private final FailureLatch failures = new FailureLatch();
  private final AppendPipeline pipeline = new AppendPipeline();
  private final FollowerCommit followerCommit = new FollowerCommit();
  private final HeartbeatSender heartbeats;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final RepeatFilter repeats;
  private long broadcastMillis = Long.MIN_VALUE;
  private boolean isRetransmitting;

  RaftMember(Context context, RecoveryFence fence, JournalFrame restored) {
    this.context = context;
    this.fence = fence;
    long diskId = fence.isCurrent() ? restored.diskId() : context.random().nextLong();
    journal =
        new RaftJournal(
            context.disk(),
            context.files(),
            context.clock(),
            diskId,
            restored.sequence(),
            this::handleSync);
    executor = new InlineExecutor(context.clock(), failures);
    repeats = new RepeatFilter(context.clock());
    heartbeats = new HeartbeatSender(context.link());
    timer = new ElectionTimer(context.peers(), context.random(), restored.term());
    StateMachineAdapter machine =
        new StateMachineAdapter(context.state(), context.random(), failures, context.isRestored());
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setRestoredState(restored.toRestoredState(context.address()))
                .setConfig(CONFIG)
                .setExecutor(executor)
                .setTransport(this)
                .setStateMachine(machine)
                .setStore(journal)
                .setRandom(Random.from(context.random()))
                .setClock(timer.getLibraryClock())
                .build();
    state = node.state();
    executor.setNode(node);
    node.start().join();
    if (state.role() == RaftRole.LEADER) {
      // The library lets the only voter lead at once, although its disk may be old.
      node.toFollower(state.term());
      node.leader(null);
    }
    machine.markStarted();
    if (restored.commitIndex() > state.commitIndex()) {
      state.commitIndex(restored.commitIndex());
      node.applyLogEntries();
    }
    journal.setRestoredPosition(getPosition());
  }

  RaftState getState() {
    return state;
  }

  LogPosition getPosition() {
    return LogPosition.fromLog(state.log());
  }

  private LogPosition getCommittedPosition() {
    RaftLog log = state.log();
    BaseLogEntry committed =
        state.commitIndex() == log.snapshotIndex()
            ? log.snapshotEntry()
            : log.getLogEntry(state.commitIndex());
    return new LogPosition(committed.getTerm(), state.commitIndex());
  }

  /**
   * Leaves out the uncommitted entries that a former leader cannot sync. It has acknowledged none
   * of them, and cannot campaign with them, so a fence that required them would admit no candidate.
   */
  LogPosition getReportedPosition() {
    if (state.role() == RaftRole.LEADER || journal.isHealthy()) {
      return getPosition();
    }
    LogPosition required =
        Collections.max(List.of(journal.getStoredPosition(), getCommittedPosition()));
    return Collections.min(List.of(required, getPosition()));
  }

  int getDurableTerm() {
    return journal.getDurableTerm();
  }

  long getFirstDurableSequence() {
    return journal.getFirstDurableSequence();
  }

  boolean isJournalHealthy() {
    return journal.isHealthy();
  }

  /** Gives up the vote in every term up to {@code term}, in which the member may have voted. */
  void forfeitVotes(int term) {
    if (term > state.term()) {
      node.toFollower(term);
    }
    if (state.votedEndpoint() == null) {
      state.grantVote(state.term(), state.localEndpoint());
    }
  }

  /** Returns whether this member leads, and has applied the entries of all earlier terms. */
  boolean isEstablishedLeader() {
    return state.role() == RaftRole.LEADER
        && fence.isAdmitted()
        && getCommittedPosition().term() == state.term();
  }

  boolean canPropose() {
    return isEstablishedLeader()
        && getPosition().index() - state.commitIndex() < MAX_UNCOMMITTED_ENTRIES;
  }

  void proposeEntry(byte[] entry) {
    replicateOperation(entry);
  }

  /** The library's own method refuses to add a learner that was ever an initial member. */
  void changeMembers(String address, MembershipChangeMode mode) {
    replicateOperation(
        RaftCodec.createMemberChange(
            address, Members.fromGroup(state.committedGroupMembers()).changeMember(address, mode)));
  }

  /** The library reports a refusal only in the future, which is complete by now in that case. */
  private void replicateOperation(Object operation) {
    node.replicate(operation).getNow(null);
  }

  private void checkFailure() {
    failures.checkFailure();
    if (RaftNodeStatus.isTerminal(node.getStatus())) {
      throw new IllegalStateException(
          "the Raft member has stopped with status=" + node.getStatus());
    }
  }

  /** See {@link UncommittedTerms#reconcileWithSample}. */
  boolean reconcileWithSample(HistoryComparison.Sample sample) {
    return fence.isAdmitted()
        || new UncommittedTerms(state, context.state()).reconcileWithSample(sample);
  }

  void resignLeadership() {
    timer.resignLeadership(node);
  }

  /** While {@code hasRival}, the member does not lead. See {@link RivalDetector}. */
  void checkTimers(long nowMillis, boolean hasRival) {
    checkFailure();
    if (!fence.isAdmitted()) {
      return;
    }
    fence.trySkipSilentVoters(state.term()).ifPresent(this::forfeitVotes);
    if (fence.tryRelease(getPosition())) {
      journal.markChanged();
    }
    isRetransmitting = true;
    executor.runDueTimer(nowMillis);
    isRetransmitting = false;
    if (hasRival && state.role() == RaftRole.LEADER) {
      resignLeadership();
    }
    timer.checkTimeouts(
        node, () -> !hasRival && journal.isDurable() && !isAwaitingVotes() && isEligible());
    if (state.role() == RaftRole.LEADER && nowMillis >= broadcastMillis) {
      broadcastMillis = nowMillis + COMMIT_BROADCAST_INTERVAL_MILLIS;
      node.broadcastAppendEntriesRequest();
    }
  }

  void writeJournal() {
    checkFailure();
    if (fence.isAdmitted()) {
      if (state.role() == RaftRole.LEADER) {
        long nowMillis = context.clock().getMonotonicMillis();
        pipeline.sendEntries(node, nowMillis);
        heartbeats.sendDueHeartbeats(state, nowMillis);
      }
      journal.setIdentity(context.identity().getIdentity());
      journal.writeChanges(state, fence.isCurrent());
    }
  }

  long getIdleIntervalMillis() {
    return state.role() == RaftRole.LEADER
        ? heartbeats.getIdleIntervalMillis()
        : timer.getIdleIntervalMillis(state);
  }

  /** A leader only appends, so a frame of its own term holds a prefix of its log. */
  private void handleSync(JournalFrame frame) {
    context.identity().handleSync(frame);
    LeaderState leader = state.leaderState();
    long lastIndex = frame.firstIndex() + frame.entries().size() - 1;
    if (leader != null && frame.term() == state.term() && lastIndex > leader.flushedLogIndex()) {
      leader.flushedLogIndex(lastIndex);
      announceSync(lastIndex);
      MajorityCommit.tryAdvanceCommitIndex(node);
    }
    followerCommit.advanceCommitIndex(node, journal);
  }

  private void announceSync(long lastIndex) {
    if (lastIndex > state.commitIndex() && FollowerCommit.isPossible(state)) {
      for (RaftEndpoint voter : state.remoteVotingMembers()) {
        if (pipeline.isDistant(voter)) {
          context
              .link()
              .sendLeaderSync(
                  MemberEndpoint.getAddress(voter), new LogPosition(state.term(), lastIndex));
        }
      }
    }
  }

  void handleLeaderSync(String address, LogPosition position) {
    if (fence.isAdmitted() && isFollowing(address)) {
      followerCommit.recordLeaderSync(position);
      followerCommit.advanceCommitIndex(node, journal);
    }
  }

  /** The library would count the own vote of a candidate that is no longer a voter. */
  private boolean isEligible() {
    Members own = Members.fromGroup(state.effectiveGroupMembers());
    return own.voters().contains(context.address())
        && context.peers().findLatestMembers(own).voters().contains(context.address())
        && fence.permitsCandidate(getPosition());
  }

  /** Returns whether an election is waiting for the voters' disks. Another would cancel it. */
  private boolean isAwaitingVotes() {
    return state.leader() == null
        && (journal.getDurableTerm() < state.term()
            || context.clock().getMonotonicMillis() < journal.getVoteDeadlineMillis());
  }

  private boolean isFollowing(String address) {
    return state.role() != RaftRole.LEADER && new MemberEndpoint(address).equals(state.leader());
  }

  void handleReport(String address, PeerReport report, boolean isRelayed) {
    // A recovering voter may wait until all others have reached its term.
    if (fence.isAdmitted()
        && report.term() > state.term()
        && report.diskState() != PeerReport.DiskState.CURRENT
        && state.isVotingMember(new MemberEndpoint(address))) {
      node.toFollower(report.term());
    }
    if (!isRelayed && isFollowing(address) && report.term() >= state.term()) {
      if (report.role() == RaftRole.LEADER) {
        timer.recordLeaderContact();
      } else if (report.role() != RaftRole.CANDIDATE) {
        timer.suspectLeader(node);
      }
    }
  }

  void handleHeartbeat(String address, int term) {
    if (isFollowing(address) && term >= state.term()) {
      timer.recordLeaderContact();
    }
  }

  void handleDisconnect(String address) {
    if (isFollowing(address)) {
      timer.suspectLeader(node);
    }
  }

  void handleMessage(RaftMessage message) {
    if (!fence.isAdmitted()) {
      return;
    }
    if (message instanceof PreVoteRequest && message.getTerm() > journal.getDurableTerm() + 1) {
      // See RecoveryFence.SKIPPED_TERM_COUNT. The sender repeats its request.
      if (state.leader() == null && message.getTerm() > state.term() + 1) {
        node.toFollower(message.getTerm() - 1);
      }
      return;
    }
    if (!isPermitted(message)) {
      return;
    }
    if (message instanceof PreVoteResponse response && response.isGranted()) {
      // The library would also count a grant for the present term.
      if (response.getTerm() == state.term() + 1) {
        timer.handleGrant(node, response);
      }
      return;
    }
    if (message instanceof AppendEntriesFailureResponse rejection
        && state.role() == RaftRole.LEADER
        && message.getTerm() == state.term()) {
      rewindFollower(rejection);
      return;
    }
    if (message instanceof PreVoteResponse
        && state.leader() == null
        && message.getTerm() > state.term() + 1) {
      // The library ignores the term of a refusal, so the only eligible log could stay behind for
      // ever.
      node.toFollower(message.getTerm());
    }
    if (message instanceof AppendEntriesSuccessResponse response) {
      pipeline.handleAcknowledgement(
          response.getSender(), response.getLastLogIndex(), context.clock().getMonotonicMillis());
      MajorityCommit.interceptResponse(node, response);
    }
    node.handle(message);
    if (message instanceof InstallSnapshotRequest request
        && request.getSnapshotIndex() < state.commitIndex()) {
      // The library does not answer, so the leader would repeat the request for ever.
      send(
          message.getSender(),
          RaftCodec.createRejection(state.localEndpoint(), state.term(), state.commitIndex()));
    }
    if ((message instanceof AppendEntriesRequest || message instanceof InstallSnapshotRequest)
        && message.getSender().equals(state.leader())) {
      timer.recordLeaderContact();
    }
  }

  private boolean isPermitted(RaftMessage message) {
    if (message instanceof InstallSnapshotRequest request) {
      // The library would answer a former leader's snapshot to the leader, even if there is none.
      return request.isSenderLeader();
    }
    if (message instanceof VoteRequest request) {
      return fence.permitsCandidate(
          new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
    }
    if (message instanceof PreVoteRequest request) {
      LogPosition position = new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
      int order = position.compareTo(getPosition());
      boolean ranksLower =
          order < 0
              || (order == 0
                  && MemberEndpoint.getAddress(message.getSender()).compareTo(context.address())
                      > 0);
      if (!fence.permitsCandidate(position) || isAwaitingVotes()) {
        return false;
      }
      if (!ranksLower) {
        timer.yieldToRival(state);
      }
      return !(ranksLower && isEligible() && timer.preemptRival(node));
    }
    return !(message instanceof PreVoteResponse) || isEligible();
  }

  /**
   * Continues after the follower's commit index. The library would go back by one entry for each
   * round trip, and never behind an acknowledgement that the follower's disk has lost.
   */
  private void rewindFollower(AppendEntriesFailureResponse rejection) {
    FollowerState follower = state.leaderState().getFollowerStateOrNull(rejection.getSender());
    if (follower != null) {
      pipeline.forgetRequests(rejection.getSender());
      follower.matchIndex(0);
      follower.nextIndex(Math.min(rejection.getExpectedNextIndex(), getPosition().index() + 1));
      follower.resetRequestBackoff();
      node.sendAppendEntriesRequest(rejection.getSender());
    }
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    failures.runChecked(() -> sendWhenDurable(target, omitEntriesInFlight(target, message)));
  }

  private RaftMessage omitEntriesInFlight(RaftEndpoint target, RaftMessage message) {
    if (!(message instanceof AppendEntriesRequest request)) {
      return message;
    }
    if (isRetransmitting) {
      pipeline.forgetRequests(target);
    }
    long nowMillis = context.clock().getMonotonicMillis();
    heartbeats.recordAppendRequest(target, nowMillis);
    return pipeline.prepareRequest(target, request, nowMillis);
  }

  private void sendWhenDurable(RaftEndpoint target, RaftMessage message) {
    if (!fence.isAdmitted() || repeats.isRepeated(target, message)) {
      return;
    }
    Runnable send =
        context.link().prepareSend(MemberEndpoint.getAddress(target), message, state.commitIndex());
    boolean dependsOnJournal =
        switch (message) {
          case PreVoteRequest _, PreVoteResponse _, InstallSnapshotResponse _ -> false;
          case AppendEntriesRequest _, InstallSnapshotRequest _ ->
              journal.getDurableTerm() < message.getTerm();
          default -> true;
        };
    if (dependsOnJournal) {
      journal.runWhenDurable(send);
    } else {
      send.run();
    }
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }
}
