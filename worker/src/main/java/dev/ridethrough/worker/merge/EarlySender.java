package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergerAlternates;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.MergeMessage.EarlyDelivery;
import dev.ridethrough.core.merge.MergeRelay;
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
 * the second alternate while the primary is silent. It keeps the delivery for replicas that join. A
 * silent primary also gets a copy through a relay, since only this worker's link may be broken.
 */
final class EarlySender {
  private static final long SCAN_INTERVAL_MILLIS = 10;

  private record Transmission(
      EarlyWindowKey key,
      EarlyDelivery delivery,
      Set<NodeIdentity> recipients,
      Set<NodeIdentity> relayedRecipients) {}

  private final NodeEnvironment environment;
  private final PeerMonitor peers;
  private final ClusterState state;
  private final MergerAlternates alternates;
  private final List<Transmission> transmissions = new ArrayList<>();
  private long nextScanMillis = Long.MIN_VALUE;

  EarlySender(NodeEnvironment environment, PeerMonitor peers, ClusterState state) {
    this.environment = environment;
    this.peers = peers;
    this.state = state;
    alternates = new MergerAlternates(state);
  }

  /** Sends {@code delivery}, and forgets the earlier ones that share an input with it. */
  void sendDelivery(JobState job, EarlyDelivery delivery) {
    EarlyWindowKey key = new EarlyWindowKey(delivery.target(), delivery.batch());
    List<Integer> inputs = delivery.batch().inputIndexes();
    transmissions.removeIf(
        other ->
            other.key.equals(key)
                && !Collections.disjoint(inputs, other.delivery.batch().inputIndexes()));
    Transmission transmission = new Transmission(key, delivery, new HashSet<>(), new HashSet<>());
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
    return workers.size() <= 2 || isSilent(workers.getFirst()) ? workers : workers.subList(0, 2);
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
    if (job.getMergerAssignment(transmission.key.target()).primary() instanceof NodeIdentity primary
        && isSilent(primary)
        && transmission.relayedRecipients.add(primary)
        && state.drawRelay(environment.random(), environment.identity(), primary)
            instanceof NodeIdentity relay) {
      MergeRelay.sendMessage(
          environment,
          new MergeRelay.Route(primary.address(), relay.address()),
          transmission.delivery);
    }
  }

  /** {@link MergeHedger} raises the probe rate near a close. */
  private boolean isSilent(NodeIdentity worker) {
    return peers.isSilent(worker, PeerMonitor.ProbeRate.SLOW);
  }

  private void sendBytes(NodeIdentity worker, byte[] bytes) {
    environment.transport().sendMessage(worker.address(), Transport.Channel.MERGE, bytes);
  }
}
