package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.merge.MergeMessage.EarlyPublication;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides which replica of the root publishes a verified merge. The primary does so at once. An
 * alternate does so unless a preceding replica announces its start, and then its durable results,
 * in time. So a slow root delays no result much, and the results topic rarely gets a second copy.
 */
final class EarlyPublicationPolicy {
  /** The wait for an announcement, for each replica that precedes this one and is not silent. */
  private static final long START_TIMEOUT_MILLIS = 15;

  /** The same for a replica that has announced its start. */
  private static final long APPEND_TIMEOUT_MILLIS = 50;

  private record MergeKey(EarlyWindowKey window, boolean isExact) {}

  private record Start(MergeKey merge, String publisherAddress) {}

  private final NodeEnvironment environment;
  private final PeerMonitor peers;
  private final EarlySender sender;
  private final Map<MergeKey, Long> verifiedAtMillis = new HashMap<>();
  private final Set<Start> announcedStarts = new HashSet<>();
  private final Set<MergeKey> durableKeys = new HashSet<>();

  /** The merges that this worker has started to publish, until their results are durable. */
  private final List<MergeKey> pendingKeys = new ArrayList<>();

  private long deadlineMillis = Long.MIN_VALUE;

  EarlyPublicationPolicy(NodeEnvironment environment, PeerMonitor peers, EarlySender sender) {
    this.environment = environment;
    this.peers = peers;
    this.sender = sender;
  }

  /** Must be called repeatedly from the verification of a merge until it returns true. */
  boolean isPublicationDue(JobState job, EarlyWindowKey window, boolean isExact) {
    MergeKey key = new MergeKey(window, isExact);
    boolean isPublished =
        durableKeys.contains(key) || durableKeys.contains(new MergeKey(window, true));
    long nowMillis = environment.clock().getMonotonicMillis();
    long dueMillis = verifiedAtMillis.computeIfAbsent(key, _ -> nowMillis);
    for (NodeIdentity replica : sender.listCandidates(job, window.target())) {
      if (replica.equals(environment.identity())) {
        break;
      }
      // A root that fails after its append leaves the progress records to an alternate.
      if (!peers.isSilent(replica, PeerMonitor.ProbeRate.SLOW)) {
        if (isPublished) {
          return false;
        }
        boolean hasStarted = announcedStarts.contains(new Start(key, replica.address()));
        dueMillis += hasStarted ? APPEND_TIMEOUT_MILLIS : START_TIMEOUT_MILLIS;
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

  void announceStart(JobState job, EarlyWindowKey window, boolean isExact) {
    MergeKey key = new MergeKey(window, isExact);
    pendingKeys.add(key);
    notifyAlternates(job, key, false);
  }

  /** Requires that this worker's root has nothing left to build or append. */
  void announceDurableResults(JobState job) {
    pendingKeys.forEach(key -> notifyAlternates(job, key, true));
    pendingKeys.clear();
  }

  void recordPublication(EarlyWindowKey window, EarlyPublication message, String senderAddress) {
    MergeKey key = new MergeKey(window, message.exact());
    if (message.isDurable()) {
      durableKeys.add(key);
    } else {
      announcedStarts.add(new Start(key, senderAddress));
    }
  }

  void dropWindows(Predicate<EarlyWindowKey> filter) {
    verifiedAtMillis.keySet().removeIf(key -> filter.test(key.window));
    announcedStarts.removeIf(start -> filter.test(start.merge.window));
    durableKeys.removeIf(key -> filter.test(key.window));
    pendingKeys.removeIf(key -> filter.test(key.window));
  }

  private void notifyAlternates(JobState job, MergeKey key, boolean isDurable) {
    List<NodeIdentity> replicas = sender.listReplicas(job, key.window.target());
    EarlyPublication message =
        new EarlyPublication(
            job.getLayoutId(),
            key.window.operatorIndex(),
            key.window.endMillis(),
            key.isExact,
            isDurable);
    replicas
        .subList(replicas.indexOf(environment.identity()) + 1, replicas.size())
        .forEach(replica -> sender.sendMessage(replica, message));
  }
}
