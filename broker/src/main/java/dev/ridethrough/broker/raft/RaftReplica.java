package dev.ridethrough.broker.raft;

import dev.ridethrough.broker.raft.PeerReport.BackupState;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.DiskQueue;
import dev.ridethrough.core.node.Transport;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.report.RaftGroupMembers;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's part in the Raft group, whether it is a voter, a learner or neither. It recovers the
 * journal, exchanges reports with the other brokers, and runs the {@link RaftMember}.
 */
public final class RaftReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);

  /**
   * The settings of one broker.
   *
   * @param bootstrapAddresses the first three are the voters of a new cluster
   * @param witness a directory in volatile memory; see {@link WitnessRecord}
   * @param trustsDisk lets a member start without the reports that {@link RecoveryFence} requires
   */
  public record Config(
      String address,
      List<String> bootstrapAddresses,
      DiskQueue disk,
      @Nullable Disk witness,
      boolean trustsDisk) {}

  /** Lets the application exchange its own data in the reports. */
  public interface Attachments {
    byte[] createAttachment();

    void handleAttachment(String address, byte[] attachment);
  }

  private final Config config;
  private final RaftMember.Context context;
  private final PeerTable peers = new PeerTable();
  private final RivalDetector rivals = new RivalDetector(peers);
  private final IdentityTracker identity;
  private final HistoryComparison histories;
  private final Attachments attachments;
  private final Members foundingMembers;
  private final ReportSender reports;
  private final byte[] emptySnapshot;

  /** Null until the journal is read. */
  private @Nullable RecoveryFence fence;

  /** With an empty log, null until the fence has admitted it. */
  private @Nullable RaftMember member;

  private @Nullable RaftGroupMembers convertedGroup;
  private Members convertedMembers;
  private int restoredTerm;
  private long restoredIndex;
  private long restoredSequence;

  /** The end of the restored log, if the disk is a marked copy. */
  private @Nullable LogPosition backupPosition;

  private BackupState restoredBackupState = BackupState.NONE;

  private boolean isMarkedOriginal;
  private long reportSequence;
  private long discoveryMillis = Long.MIN_VALUE;
  private boolean wasLeader;
  private boolean hasKnownLeader;
  private boolean hasNewDisk;

  public RaftReplica(
      Config config,
      Clock clock,
      RandomGenerator random,
      Transport transport,
      ReplicatedState state,
      Attachments attachments) {
    this.config = config;
    this.attachments = attachments;
    foundingMembers =
        new Members(
            0,
            config.bootstrapAddresses().stream().limit(Members.MIN_REDUNDANT_VOTER_COUNT).toList(),
            List.of());
    convertedMembers = foundingMembers;
    identity = new IdentityTracker(state);
    histories = new HistoryComparison(state);
    PeerLink link = new PeerLink(transport, identity, random.nextLong());
    JournalFiles files = new JournalFiles(config.witness());
    context =
        new RaftMember.Context(
            config.address(),
            clock,
            random,
            peers,
            link,
            config.disk(),
            files,
            identity,
            state,
            () -> isBackupCopy() && !isMarkedOriginal);
    reports = new ReportSender(config.address(), peers, link);
    emptySnapshot = state.encodeSnapshot();
    PeerHandler handler =
        new PeerHandler(this, config, context, histories, rivals, reports, attachments);
    transport.setHandler(Transport.Channel.RAFT, handler);
    transport.setHandler(Transport.Channel.RAFT_SNAPSHOT, handler::handleMessage);
    config
        .disk()
        .submitOperation(
            files::recoverState,
            Callback.of(
                this::handleRecovery,
                cause -> {
                  throw new IllegalStateException(
                      "cannot read the Raft journal: " + cause.getMessage(), cause);
                }));
  }

  private void handleRecovery(JournalFiles.Recovery recovery) {
    fence = new RecoveryFence(config, peers, recovery.diskState());
    JournalFrame restored = recovery.state();
    hasNewDisk = restored == null && recovery.diskState() == PeerReport.DiskState.EMPTY;
    if (restored != null) {
      identity.setIdentity(restored.identity());
      restoredTerm = restored.term();
      restoredSequence = restored.sequence();
      member = restored.hasEmptyLog() ? null : new RaftMember(context, fence, restored);
      restoredIndex = getLastIndex();
      restoredBackupState = recovery.backupState();
      isMarkedOriginal = recovery.isMarkedOriginal();
      backupPosition =
          restoredBackupState != BackupState.NONE && member != null ? getPosition() : null;
      if (member != null
          && fence.isCurrent()
          && new UncommittedTerms(member.getState(), context.state()).lacksTermIds()) {
        // The peers cannot compare such a log, so its witness does not suffice.
        context.state().restoreSnapshot(emptySnapshot);
        fence = new RecoveryFence(config, peers, PeerReport.DiskState.UNVERIFIED);
        member = new RaftMember(context, fence, restored);
      }
      fence.checkBootstrapAddresses(getEffectiveMembers());
    }
  }

  /** Runs the timers. Call it at the start of every step. */
  public void checkTimers(long nowMillis) {
    peers.advanceTime(nowMillis);
    if (fence == null) {
      return;
    }
    RecoveryFence.Admission admission =
        fence.isAdmitted() ? null : fence.tryAdmission(createReport(fence));
    if (admission != null) {
      if (member == null) {
        member =
            new RaftMember(
                context,
                fence,
                JournalFrame.createWithoutLog(
                    admission.term(), admission.members(), identity.getIdentity()));
      }
      member.forfeitVotes(admission.term());
    }
    if (member != null) {
      member.checkTimers(
          nowMillis, rivals.hasRival(hasNewCommit(), getEffectiveMembers().voters().size()));
    }
    if (nowMillis >= discoveryMillis || !hasKnownLeader || identity.isOutdated(getMembers())) {
      findConfirmedLeaderAddress().ifPresent(this::updateIdentity);
    }
    if (member == null && hasKnownLeader && !getMembers().hasMember(config.address())) {
      identity.writeWithoutLog(context, restoredTerm, nowMillis);
    }
    sendReports(fence, nowMillis);
  }

  /** A broker on an empty disk joins the cluster of the first leader that it hears from. */
  private void updateIdentity(String leaderAddress) {
    hasKnownLeader = true;
    long clusterId =
        identity.getClusterId() != 0 ? identity.getClusterId() : peers.getClusterId(leaderAddress);
    if (clusterId != identity.getIdentity().clusterId()) {
      peers.retainCluster(clusterId);
    }
    Members members =
        peers
            .findReport(leaderAddress)
            .map(PeerReport::committedMembers)
            .orElseGet(this::getMembers);
    if (clusterId != 0) {
      identity.setIdentity(
          new ClusterIdentity(
              clusterId,
              members,
              config.address(),
              Optional.of(identity.mergePeerTerms(peers, members))));
    }
  }

  /** Starts to sync what this step has changed. Call it at the end of every step. */
  public void writeJournal() {
    if (member != null) {
      member.writeJournal();
    }
  }

  /** Returns how long after the latest step {@link #checkTimers} is due. */
  public long getIdleIntervalMillis() {
    return member == null ? Agent.IDLE_INTERVAL_MILLIS : member.getIdleIntervalMillis();
  }

  private void sendReports(RecoveryFence recoveryFence, long nowMillis) {
    boolean isLeader = member != null && member.getState().role() == RaftRole.LEADER;
    if (isLeader != wasLeader) {
      wasLeader = isLeader;
      reports.scheduleAllReports(nowMillis);
      LOGGER.info("{} the Raft leader in term={}", isLeader ? "Became" : "Ceased to be", getTerm());
    }
    if (nowMillis >= discoveryMillis) {
      discoveryMillis = nowMillis + ReportSender.VOTER_REPORT_INTERVAL_MILLIS;
      Set<String> addresses = new HashSet<>(config.bootstrapAddresses());
      if (!mayBeCopy()) {
        addresses.addAll(getOwnMembers().listAddresses());
        addresses.addAll(getEffectiveMembers().listAddresses());
        addresses.addAll(identity.getIdentity().members().voters());
      }
      reports.updateReceivers(addresses, nowMillis);
    }
    reports.sendDueReports(
        nowMillis,
        () -> createReport(recoveryFence),
        address ->
            histories.createSample(address, getCommitIndex(), getLastIndex(), isUnidentified()));
  }

  /** See {@link PeerReport#mayBeCopy}. A journal without an identity names only its members. */
  private boolean mayBeCopy() {
    ClusterIdentity stored = identity.getIdentity();
    return !hasKnownLeader
        && (stored.clusterId() != 0
            ? !stored.address().equals(config.address())
            : getLastIndex() > 0 && !getEffectiveMembers().hasMember(config.address()));
  }

  private PeerReport createReport(RecoveryFence recoveryFence) {
    return new PeerReport(
        ++reportSequence,
        getTerm(),
        member == null ? 0 : member.getDurableTerm(),
        member != null && hasNewCommit() ? member.getDurableTerm() : restoredTerm,
        member != null && hasNewCommit() ? member.getFirstDurableSequence() : restoredSequence,
        getBackupState(),
        recoveryFence.isRestoreBlocked(),
        hasNewCommit(),
        member == null ? RaftRole.LEARNER : member.getState().role(),
        member == null ? LogPosition.EMPTY : member.getReportedPosition(),
        getCommitIndex() > 0,
        getOwnMembers(),
        getEffectiveMembers(),
        recoveryFence.getDiskState(),
        attachments.createAttachment(),
        Optional.of(identity.getIdentity())
            .filter(known -> known.clusterId() != 0)
            .map(ClusterIdentity::members),
        Optional.of(identity.getIdentity().address()).filter(_ -> mayBeCopy()),
        identity.getIdentity().listPeerTerms(),
        recoveryFence.isAdmitted()
            ? List.of()
            : peers.listLongerLogs(getPosition(), getEffectiveMembers()));
  }

  private boolean isBackupCopy() {
    return backupPosition != null && !backupPosition.isBefore(getPosition()) && !hasNewCommit();
  }

  private BackupState getBackupState() {
    if (member == null || !isBackupCopy()) {
      return BackupState.NONE;
    }
    return member.getDurableTerm() > 0 ? BackupState.ADMITTED : restoredBackupState;
  }

  private LogPosition getPosition() {
    return member == null ? LogPosition.EMPTY : member.getPosition();
  }

  private Members getOwnMembers() {
    return member == null
        ? foundingMembers
        : convertMembers(member.getState().committedGroupMembers());
  }

  /** Returns the last configuration in this broker's log, which may be uncommitted. */
  public Members getEffectiveMembers() {
    return member == null
        ? foundingMembers
        : convertMembers(member.getState().effectiveGroupMembers());
  }

  /** Every step needs the members, which rarely change. The library's groups are immutable. */
  private Members convertMembers(RaftGroupMembers group) {
    if (!group.equals(convertedGroup)) {
      convertedGroup = group;
      convertedMembers = Members.fromGroup(group);
    }
    return convertedMembers;
  }

  public PeerTable getPeers() {
    return peers;
  }

  /** Returns the latest committed configuration that this broker has heard of. */
  public Members getMembers() {
    return peers.findLatestMembers(getOwnMembers());
  }

  /** Returns 0 until the admission or a leader shows that the disk is not another cluster's. */
  public long getConfirmedClusterId() {
    return hasKnownLeader || (fence != null && fence.isAdmitted()) ? identity.getClusterId() : 0;
  }

  public boolean hasKnownLeader() {
    return hasKnownLeader;
  }

  public boolean isClusterIdStored() {
    return identity.isStored();
  }

  /** Returns whether this process started on a disk without a journal. */
  public boolean hasNewDisk() {
    return hasNewDisk;
  }

  /** Returns false while writes to the journal fail or hang. */
  public boolean isJournalHealthy() {
    return !identity.hasFailedDisk() && (member == null || member.isJournalHealthy());
  }

  /** Returns the index of the last entry, which may be uncommitted. */
  public long getLastIndex() {
    return getPosition().index();
  }

  public boolean isChangingMembers() {
    return getOwnMembers().index() != getEffectiveMembers().index();
  }

  public int getTerm() {
    return member == null ? restoredTerm : member.getState().term();
  }

  /** Returns the index of the last entry that was applied. */
  public long getCommitIndex() {
    return member == null ? 0 : member.getState().lastApplied();
  }

  /** Returns whether the log is known to hold all that this broker ever acknowledged. */
  public boolean isCurrent() {
    return fence != null && fence.isCurrent();
  }

  public PeerReport.DiskState getDiskState() {
    return fence == null ? PeerReport.DiskState.UNVERIFIED : fence.getDiskState();
  }

  /** Returns the leader that this member follows, or else the latest live one that reports so. */
  public Optional<String> findLeaderAddress() {
    RaftEndpoint leader = member == null ? null : member.getState().leader();
    if (leader != null) {
      return Optional.of(MemberEndpoint.getAddress(leader));
    }
    // A leader of the discarded log would make this broker delete the restored one.
    return fence != null && !fence.isAdmitted() && (isBackupCopy() || fence.isRestoreBlocked())
        ? Optional.empty()
        : peers.findReportedLeader(getTerm());
  }

  /** Until its first new commit, a restored leader's history also matches a discarded disk's. */
  public Optional<String> findConfirmedLeaderAddress() {
    return findLeaderAddress()
        .filter(
            leader ->
                leader.equals(config.address())
                    || peers.findReport(leader).filter(PeerReport::hasNewCommit).isPresent());
  }

  long getRestoredIndex() {
    return restoredIndex;
  }

  boolean hasNewCommit() {
    return getCommitIndex() > restoredIndex || isLeader();
  }

  /** Returns a log index that covers every entry committed before the leader's latest report. */
  public Optional<Long> findLeaderIndex() {
    if (isLeader()) {
      return Optional.of(getCommitIndex());
    }
    return findLeaderAddress()
        .flatMap(peers::findReport)
        .filter(report -> report.role() == RaftRole.LEADER && report.term() >= getTerm())
        .map(report -> Math.max(report.position().index(), getCommitIndex()));
  }

  /** Returns whether this broker leads, and has applied the entries of all earlier terms. */
  public boolean isLeader() {
    return member != null && member.isEstablishedLeader();
  }

  public boolean canPropose() {
    return member != null && member.canPropose();
  }

  /** Appends a non-empty entry, if {@link #canPropose}. It commits unless the leader changes. */
  public void proposeEntry(byte[] entry) {
    Objects.requireNonNull(member).proposeEntry(entry);
  }

  /** Proposes a change of another member, if {@link #canPropose}. */
  public void changeMembers(String address, MembershipChangeMode mode) {
    LOGGER.info("Changing the Raft members: {} {}", mode, address);
    Objects.requireNonNull(member).changeMembers(address, mode);
  }

  /** Makes this leader a follower, and lets another voter win the election. */
  public void resignLeadership() {
    Objects.requireNonNull(member).resignLeadership();
  }

  /** Returns whether this broker awaits its admission with a log that has no term IDs. */
  boolean isUnidentified() {
    return member != null
        && fence != null
        && !fence.isAdmitted()
        && new UncommittedTerms(member.getState(), context.state()).lacksTermIds();
  }

  /** Continues as on an empty disk. The journal is replaced with the next write. */
  void discardLog(PeerReport.DiskState diskState) {
    restoredTerm = getTerm();
    restoredIndex = 0;
    restoredSequence = 0;
    backupPosition = null;
    member = null;
    fence = new RecoveryFence(config, peers, diskState);
    context.state().restoreSnapshot(emptySnapshot);
  }

  /**
   * Discards the log if {@code leaderReport} shows that this broker is no member, and that no entry
   * of its log makes it one again. Returns whether it is no member.
   */
  public boolean tryRetire(PeerReport leaderReport) {
    boolean isRetired =
        fence != null
            && leaderReport.committedMembers().index() >= getEffectiveMembers().index()
            && !leaderReport.committedMembers().hasMember(config.address())
            && !leaderReport.effectiveMembers().hasMember(config.address());
    if (isRetired && getLastIndex() > 0) {
      if (!isJournalHealthy()) {
        identity.markFailedDisk();
      }
      discardLog(PeerReport.DiskState.EMPTY);
    }
    return isRetired;
  }

  @Nullable RaftMember getMember() {
    return member;
  }

  @Nullable RecoveryFence getFence() {
    return fence;
  }
}
