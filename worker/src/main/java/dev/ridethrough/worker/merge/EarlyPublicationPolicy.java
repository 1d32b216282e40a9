package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.merge.MergeMessage.EarlyPublication;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Decides which replica of the root publishes a verified merge. The primary does so at once. An
 * alternate does so unless a running replica announces it in time, so that a slow root delays no
 * result, and the results topic rarely gets a second copy.
 */
final class EarlyPublicationPolicy {
  /** The wait for an announcement, for each replica that precedes this one and is not silent. */
  private static final long ANNOUNCEMENT_TIMEOUT_MILLIS = 15;

  private record MergeKey(EarlyWindowKey window, boolean isExact) {}

  private final NodeEnvironment environment;
  private final PeerMonitor peers;
  private final EarlySender sender;
  private final Map<MergeKey, Long> verifiedAtMillis = new HashMap<>();
  private final Map<MergeKey, String> publisherAddresses = new HashMap<>();
  private long deadlineMillis = Long.MIN_VALUE;

  EarlyPublicationPolicy(NodeEnvironment environment, PeerMonitor peers, EarlySender sender) {
    this.environment = environment;
    this.peers = peers;
    this.sender = sender;
  }

  /** Must be called repeatedly from the verification of a merge until it returns true. */
  boolean isPublicationDue(JobState job, EarlyWindowKey window, boolean isExact) {
    MergeKey key = new MergeKey(window, isExact);
    long nowMillis = environment.clock().getMonotonicMillis();
    long dueMillis = verifiedAtMillis.computeIfAbsent(key, _ -> nowMillis);
    String exactAddress = publisherAddresses.get(new MergeKey(window, true));
    String publisherAddress = publisherAddresses.getOrDefault(key, exactAddress);
    for (NodeIdentity replica : sender.listCandidates(job, window.target())) {
      if (replica.equals(environment.identity())) {
        break;
      }
      if (!peers.isSilent(replica)) {
        if (replica.address().equals(publisherAddress)) {
          return false;
        }
        dueMillis += ANNOUNCEMENT_TIMEOUT_MILLIS;
      }
    }
    if (nowMillis < dueMillis && (deadlineMillis <= nowMillis || dueMillis < deadlineMillis)) {
      deadlineMillis = dueMillis;
    }
    return nowMillis >= dueMillis;
  }

  /** Returns when the next wait for an announcement ends, or Long.MAX_VALUE. */
  long findDeadlineMillis() {
    return deadlineMillis > environment.clock().getMonotonicMillis()
        ? deadlineMillis
        : Long.MAX_VALUE;
  }

  /** Tells the replicas after this one that it has started to publish a merge. */
  void announcePublication(JobState job, EarlyWindowKey window, boolean isExact) {
    List<NodeIdentity> replicas = sender.listReplicas(job, window.target());
    for (NodeIdentity replica :
        replicas.subList(replicas.indexOf(environment.identity()) + 1, replicas.size())) {
      sender.sendMessage(
          replica,
          new EarlyPublication(
              job.getLayoutId(), window.operatorIndex(), window.endMillis(), isExact));
    }
  }

  void recordPublication(EarlyWindowKey window, boolean isExact, String publisherAddress) {
    publisherAddresses.put(new MergeKey(window, isExact), publisherAddress);
  }

  void dropWindows(Predicate<EarlyWindowKey> filter) {
    verifiedAtMillis.keySet().removeIf(key -> filter.test(key.window));
    publisherAddresses.keySet().removeIf(key -> filter.test(key.window));
  }
}
