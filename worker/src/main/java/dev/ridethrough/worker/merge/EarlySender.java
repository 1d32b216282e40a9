package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergerAlternates;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.MergeMessage.EarlyDelivery;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Sends each early delivery to the replicas of its merger: the primary and the first alternate, and
 * the second alternate while the primary is silent. It keeps the delivery for replicas that join.
 */
final class EarlySender {
  private static final long SCAN_INTERVAL_MILLIS = 10;

  private record Transmission(
      EarlyWindowKey key, EarlyDelivery delivery, Set<NodeIdentity> recipients) {}

  private final NodeEnvironment environment;
  private final PeerMonitor peers;
  private final MergerAlternates alternates;
  private final List<Transmission> transmissions = new ArrayList<>();
  private long nextScanMillis = Long.MIN_VALUE;

  EarlySender(NodeEnvironment environment, PeerMonitor peers, MergerAlternates alternates) {
    this.environment = environment;
    this.peers = peers;
    this.alternates = alternates;
  }

  /** Sends {@code delivery}, and forgets the earlier ones that share an input with it. */
  void sendDelivery(JobState job, EarlyDelivery delivery) {
    EarlyWindowKey key = new EarlyWindowKey(delivery.target(), delivery.batch());
    List<Integer> inputs = delivery.batch().inputIndexes();
    transmissions.removeIf(
        other ->
            other.key.equals(key)
                && !Collections.disjoint(inputs, other.delivery.batch().inputIndexes()));
    Transmission transmission = new Transmission(key, delivery, new HashSet<>());
    transmissions.add(transmission);
    sendToNewReplicas(job, transmission);
  }

  /** Sends the deliveries of the windows that have closed, or will, to replicas that lack them. */
  void repeatDeliveries(JobState job) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (!transmissions.isEmpty() && nowMillis >= nextScanMillis) {
      nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
      transmissions.forEach(transmission -> sendToNewReplicas(job, transmission));
    }
  }

  /** Returns the primary of {@code merger} and then its alternates, or nothing if it has none. */
  List<NodeIdentity> listCandidates(JobState job, MergerId merger) {
    return alternates.listCandidates(job, merger);
  }

  /** Returns the candidates that run {@code merger} now. */
  List<NodeIdentity> listReplicas(JobState job, MergerId merger) {
    List<NodeIdentity> workers = listCandidates(job, merger);
    // MergeHedger raises the probe rate near a close.
    return workers.size() <= 2 || peers.isSilent(workers.getFirst(), PeerMonitor.ProbeRate.SLOW)
        ? workers
        : workers.subList(0, 2);
  }

  void sendMessage(NodeIdentity worker, MergeMessage message) {
    sendBytes(worker, message.encodeMessage());
  }

  void dropDeliveries(Predicate<EarlyWindowKey> filter) {
    transmissions.removeIf(transmission -> filter.test(transmission.key));
  }

  long getRetainedBytes() {
    return transmissions.stream().mapToLong(each -> each.delivery.batch().countBytes()).sum();
  }

  private void sendToNewReplicas(JobState job, Transmission transmission) {
    byte[] bytes = null;
    for (NodeIdentity worker : listReplicas(job, transmission.key.target())) {
      if (transmission.recipients.add(worker)) {
        bytes = bytes == null ? transmission.delivery.encodeMessage() : bytes;
        sendBytes(worker, bytes);
      }
    }
  }

  private void sendBytes(NodeIdentity worker, byte[] bytes) {
    environment.transport().sendMessage(worker.address(), Transport.Channel.MERGE, bytes);
  }
}
