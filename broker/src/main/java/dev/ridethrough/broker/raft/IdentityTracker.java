package dev.ridethrough.broker.raft;

import dev.ridethrough.core.node.Callback;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A broker's {@link ClusterIdentity}, and whether its disk holds the cluster's ID. */
final class IdentityTracker {
  private static final long RETRY_DELAY_MILLIS = 200;

  private final ReplicatedState state;
  private ClusterIdentity identity = ClusterIdentity.NONE;
  private long writeMillis = Long.MIN_VALUE;
  private boolean isStored;

  /** Whether the discarded member could not write its journal, and no write has succeeded since. */
  private boolean hasFailedDisk;

  IdentityTracker(ReplicatedState state) {
    this.state = state;
  }

  /** Returns 0 until the log, the disk or a leader has named the cluster. */
  long getClusterId() {
    return state.getClusterId() != 0 ? state.getClusterId() : identity.clusterId();
  }

  ClusterIdentity getIdentity() {
    return identity;
  }

  void setIdentity(ClusterIdentity latest) {
    identity = latest;
  }

  /**
   * Returns the voters' latest synced terms, or the stored ones of those that have not reported.
   */
  List<ClusterIdentity.PeerTerm> mergePeerTerms(PeerTable peers, Members members) {
    Map<String, ClusterIdentity.PeerTerm> termsByAddress = new TreeMap<>();
    identity.listPeerTerms().forEach(seen -> termsByAddress.put(seen.address(), seen));
    peers
        .copyReports()
        .forEach(
            (address, report) ->
                termsByAddress.put(
                    address,
                    new ClusterIdentity.PeerTerm(
                        address, report.diskTerm(), report.diskSequence())));
    termsByAddress.keySet().retainAll(members.voters());
    return List.copyOf(termsByAddress.values());
  }

  boolean isOutdated(Members latestMembers) {
    return identity.clusterId() == 0
        || identity.clusterId() != getClusterId()
        || identity.members().index() != latestMembers.index();
  }

  boolean isStored() {
    return isStored || state.getClusterId() != 0;
  }

  boolean hasFailedDisk() {
    return hasFailedDisk;
  }

  /** Makes {@link #writeWithoutLog} probe the disk until it works again. */
  void markFailedDisk() {
    hasFailedDisk = true;
    writeMillis = Long.MIN_VALUE;
  }

  void handleSync(JournalFrame frame) {
    hasFailedDisk = false;
    isStored |= frame.identity().clusterId() != 0;
  }

  /** Stores the identity for a broker without a {@link RaftMember}, unless it is stored. */
  void writeWithoutLog(RaftMember.Context context, int term, long nowMillis) {
    if ((isStored && !hasFailedDisk) || identity.clusterId() == 0 || nowMillis < writeMillis) {
      return;
    }
    writeMillis = Long.MAX_VALUE;
    JournalFrame frame = JournalFrame.createWithoutLog(term, identity.members(), identity);
    context
        .disk()
        .submitOperation(
            disk -> {
              context.files().writeFrame(disk, frame, true, false);
              return frame;
            },
            Callback.of(this::handleSync, _ -> writeMillis = nowMillis + RETRY_DELAY_MILLIS));
  }
}
