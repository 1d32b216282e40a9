package dev.ridethrough.broker.raft;

import dev.ridethrough.core.node.Transport;
import io.microraft.RaftRole;
import io.microraft.model.message.RaftMessage;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes another broker's messages to a {@link RaftReplica}, once their histories have matched. */
record PeerHandler(
    RaftReplica replica,
    RaftReplica.Config config,
    RaftMember.Context context,
    HistoryComparison histories,
    RivalDetector rivals,
    ReportSender reports,
    RaftReplica.Attachments attachments)
    implements Transport.Handler, PeerLink.Receiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerHandler.class);

  @Override
  public void handleMessage(String senderAddress, byte[] message) {
    if (!senderAddress.equals(config.address())) {
      context.link().receiveMessage(senderAddress, message, this);
    }
  }

  @Override
  public void handleDisconnect(String address) {
    if (replica.getMember() instanceof RaftMember member) {
      member.handleDisconnect(address);
    }
  }

  @Override
  public void handleNewPeer(String address) {
    histories.forgetCommitIndex(address);
    reports.scheduleReport(address);
  }

  @Override
  public void handleRelayRequest(String address) {
    reports.startRelay(address);
  }

  @Override
  public void handleReport(
      String address,
      long clusterId,
      long incarnation,
      PeerReport report,
      HistoryComparison.Sample sample,
      boolean isRelayed) {
    // Until the journal is read, this broker's own history is unknown.
    if (replica.getFence() == null
        || !compareHistory(address, report, sample)
        || !context.peers().recordReport(address, clusterId, incarnation, report, isRelayed)) {
      return;
    }
    attachments.handleAttachment(address, report.attachment());
    RaftMember member = replica.getMember();
    RecoveryFence fence = replica.getFence();
    if (member == null || fence == null) {
      return;
    }
    // The only voter commits every configuration itself, so no peer can know a later one.
    if (member.getState().role() == RaftRole.LEADER
        && member.getState().votingMemberCount() == 1
        && report.committedMembers().index() > replica.getEffectiveMembers().index()) {
      throw createOutdatedDiskException(report);
    }
    fence.recordReport(address, report);
    member.handleReport(address, report, isRelayed);
  }

  /** Returns whether the report may be used. */
  private boolean compareHistory(
      String address, PeerReport report, HistoryComparison.Sample sample) {
    if (!histories.hasSample(address)) {
      // The sender may need this broker's commit index for a sample that can be compared.
      reports.scheduleReport(address);
    }
    if (sample.hasTermId() && replica.isUnidentified()) {
      LOGGER.warn(
          "Replacing the Raft log with that of the other brokers: it has no term IDs, so it may be"
              + " from before a restore");
      replica.discardLog(PeerReport.DiskState.DAMAGED);
    }
    boolean areDisksCurrent =
        replica.isCurrent() && report.diskState() == PeerReport.DiskState.CURRENT;
    boolean isCompared =
        histories.compareSample(
            address, sample, replica.getCommitIndex(), replica.getRestoredIndex(), areDisksCurrent);
    rivals.recordReport(address, report, histories.hasDiverged(address));
    if (histories.hasDiverged(address)) {
      context.peers().removeReport(address);
      handleForeignReport(report);
      return false;
    }
    if (!replica.hasNewCommit()
        && replica.getFence() instanceof RecoveryFence fence
        && fence.contradictsAdmission(address, report)) {
      // The restored voters go on, and their first commit shows that the histories differ.
      histories.forgetMatch(address);
      return false;
    }
    RaftMember member = replica.getMember();
    return (isCompared || (areDisksCurrent && histories.hasMatched(address)))
        && (member == null || member.reconcileWithSample(sample));
  }

  /**
   * A broker that knows no other, and that another cluster has as a voter, has founded its own on
   * an empty or old disk.
   */
  @Override
  public void handleForeignReport(PeerReport report) {
    if (config.bootstrapAddresses().size() == 1
        && context.peers().listReports().isEmpty()
        && replica.getEffectiveMembers().voters().equals(List.of(config.address()))
        && !report.mayBeCopy()
        && report.committedMembers().voters().contains(config.address())) {
      throw createOutdatedDiskException(report);
    }
  }

  private static IllegalStateException createOutdatedDiskException(PeerReport report) {
    return new IllegalStateException(
        "the data directory is older than the voters %s; delete it, and list those in --bootstrap-servers"
            .formatted(report.committedMembers().voters()));
  }

  @Override
  public void handleHeartbeat(String address, int term) {
    passToMember(address, member -> member.handleHeartbeat(address, term));
  }

  @Override
  public void handleLeaderSync(String address, LogPosition position) {
    passToMember(address, member -> member.handleLeaderSync(address, position));
  }

  @Override
  public void handleRaftMessage(RaftMessage message) {
    passToMember(
        MemberEndpoint.getAddress(message.getSender()), member -> member.handleMessage(message));
  }

  private void passToMember(String address, Consumer<RaftMember> action) {
    if (histories.hasMatched(address) && replica.getMember() instanceof RaftMember member) {
      action.accept(member);
    }
  }
}
