package dev.ridethrough.broker.raft;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a <em>rival</em>: a majority of voters that continue, or wait to continue, another
 * history of this cluster. That takes a restore which has missed enough brokers for a quorum of
 * their own. Both groups have the cluster's ID, so a client could write to either.
 */
final class RivalDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(RivalDetector.class);

  /** {@code mayBeFormerVoter} is true if nothing shows that the disk has been restored. */
  private record Receipt(PeerReport report, boolean mayBeFormerVoter, long activeMillis) {}

  private final PeerTable peers;
  private final Map<String, Receipt> receipts = new TreeMap<>();
  private List<String> loggedVoters = List.of();

  RivalDetector(PeerTable peers) {
    this.peers = peers;
  }

  void recordReport(String address, PeerReport report, boolean hasDiverged) {
    if ((hasDiverged || report.isRestoreBlocked()) && !report.mayBeCopy()) {
      receipts.put(
          address,
          new Receipt(report, !hasDiverged && !report.isBackupCopy(), peers.getActiveMillis()));
    } else {
      receipts.remove(address);
    }
  }

  /**
   * Returns whether this broker must not lead. Of two diverged groups, one that has committed since
   * its start continues if the other has not. Otherwise no rival is as small as the number of bad
   * disks that this broker's {@code voterCount} voters tolerate.
   */
  boolean hasRival(boolean hasNewCommit, int voterCount) {
    if (receipts.isEmpty()) {
      return false;
    }
    long expiryMillis = peers.getActiveMillis() - PeerTable.LIVENESS_TIMEOUT_MILLIS;
    receipts.values().removeIf(receipt -> receipt.activeMillis <= expiryMillis);
    List<String> rivalVoters =
        receipts.values().stream()
            .filter(receipt -> isRival(receipt, hasNewCommit, voterCount))
            .map(receipt -> receipt.report.effectiveMembers().voters())
            .findFirst()
            .orElse(List.of());
    if (!rivalVoters.isEmpty() && !rivalVoters.equals(loggedVoters)) {
      LOGGER.warn(
          "Waiting: the voters {} hold another history of this cluster, as after a restore. Stop"
              + " the brokers that the restore has missed, and delete their data directories",
          rivalVoters);
    }
    loggedVoters = rivalVoters;
    return !rivalVoters.isEmpty();
  }

  private boolean isRival(Receipt receipt, boolean hasNewCommit, int voterCount) {
    PeerReport report = receipt.report;
    long rivalCount = countVoters(receipt);
    return (report.isRestoreBlocked() || report.hasNewCommit() || !hasNewCommit)
        && rivalCount > report.effectiveMembers().voters().size() / 2
        && ((report.hasNewCommit() && !hasNewCommit) || rivalCount > (voterCount - 1) / 2);
  }

  /**
   * Former voters count only if their logs end in the same configuration. A majority has stored the
   * next one, so no majority can lack it without a restore.
   */
  private long countVoters(Receipt receipt) {
    Members members = receipt.report.effectiveMembers();
    return members.voters().stream()
        .filter(
            voter ->
                receipts.get(voter) instanceof Receipt other
                    && (!(receipt.mayBeFormerVoter || other.mayBeFormerVoter)
                        || other.report.effectiveMembers().index() == members.index()))
        .count();
  }
}
