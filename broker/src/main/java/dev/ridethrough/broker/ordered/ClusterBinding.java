package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.MessageLink.Origin;
import dev.ridethrough.broker.raft.Members;
import dev.ridethrough.core.node.Clock;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one cluster that a client uses, and the latest commit that it has seen there. */
final class ClusterBinding {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterBinding.class);

  /** How long the answer of a single broker awaits a contradiction. */
  private static final long AGREEMENT_TIMEOUT_MILLIS = 1_000;

  private final Clock clock;
  private final int bootstrapCount;
  private final int quorumSize;
  private final @Nullable LongSupplier clusterIdSupplier;
  private final Map<String, Long> clusterIdsByAddress = new TreeMap<>();
  private long chosenClusterId;
  private boolean hasLoggedWait;
  private long agreementDeadlineMillis = Long.MAX_VALUE;
  private HistoryPosition position = HistoryPosition.START;

  /** Without a {@code clusterIdSupplier}, the cluster is that of most bootstrap addresses. */
  ClusterBinding(int bootstrapCount, Clock clock, @Nullable LongSupplier clusterIdSupplier) {
    this.clock = clock;
    this.bootstrapCount = bootstrapCount;
    this.clusterIdSupplier = clusterIdSupplier;
    quorumSize = Math.min(bootstrapCount, Members.MIN_REDUNDANT_VOTER_COUNT) / 2 + 1;
  }

  /** Returns 0 while it is unknown. */
  long getClusterId() {
    return clusterIdSupplier == null ? chosenClusterId : clusterIdSupplier.getAsLong();
  }

  HistoryPosition getPosition() {
    return position;
  }

  boolean isBound() {
    return getClusterId() != 0;
  }

  /** Returns no origin for a message that could reach the wrong cluster. */
  Optional<Origin> createOrigin(Message message) {
    // A payload has no effect without a request, so a lagging voter may store it at once.
    HistoryPosition required =
        message instanceof Message.StorePayload ? HistoryPosition.START : position;
    return isBound() || message instanceof Message.StatusRequest
        ? Optional.of(new Origin(getClusterId(), required))
        : Optional.empty();
  }

  /** Returns whether the client may use the response. Throws if its history has been discarded. */
  boolean admitResponse(String address, Message message, Origin origin) {
    if (origin.clusterId() == 0) {
      return false;
    }
    if (message instanceof Message.Status status && !mayPredateGrowth(address, status)) {
      recordClusterId(address, origin.clusterId());
    }
    if (origin.clusterId() != getClusterId()) {
      return false;
    }
    // The response may be meant for an earlier process at this address.
    if (message instanceof Message.LostHistory(HistoryPosition lost)
        && lost.termId() == position.termId()
        && lost.index() <= position.index()) {
      throw new IllegalStateException(
          "the brokers no longer have commitIndex=%d, which this node has seen, as after a restore from backups; restart this node"
              .formatted(lost.index()));
    }
    if (origin.position().index() > position.index()) {
      position = origin.position();
    }
    return true;
  }

  /**
   * Returns whether a broker knows no other, although this client was given several. The first
   * broker of a grown cluster does so on an empty or old disk, and cannot detect that itself.
   */
  private boolean mayPredateGrowth(String address, Message.Status status) {
    if (isBound()
        || bootstrapCount == 1
        || status.members().voters().size() != 1
        || status.metadata().filter(metadata -> metadata.brokers().size() > 1).isPresent()) {
      return false;
    }
    if (!hasLoggedWait && clusterIdSupplier == null) {
      hasLoggedWait = true;
      LOGGER.warn(
          "The broker at {} knows no other, but --bootstrap-servers has {} addresses. Its disk may"
              + " be empty or old, so this node waits for a second broker; for a cluster of one,"
              + " list only that one",
          address,
          bootstrapCount);
    }
    return true;
  }

  private void recordClusterId(String address, long clusterId) {
    long nowMillis = clock.getMonotonicMillis();
    boolean isNew = !Objects.equals(clusterIdsByAddress.put(address, clusterId), clusterId);
    if (isNew && getClusterId() != 0 && clusterId != getClusterId()) {
      LOGGER.warn(
          "Ignoring the broker at {}: it has clusterId={}, expected {}",
          address,
          clusterId,
          getClusterId());
    }
    if (chosenClusterId == 0) {
      agreementDeadlineMillis =
          Math.min(agreementDeadlineMillis, nowMillis + AGREEMENT_TIMEOUT_MILLIS);
      int count = Collections.frequency(clusterIdsByAddress.values(), clusterId);
      if (count > clusterIdsByAddress.size() / 2
          && (count >= quorumSize || nowMillis >= agreementDeadlineMillis)) {
        chosenClusterId = clusterId;
      }
    }
  }

  /** Throws if another cluster has taken over the addresses of most {@code voters}. */
  void checkVoters(List<String> voters) {
    long clusterId = getClusterId();
    List<String> foreignVoters =
        voters.stream()
            .filter(voter -> clusterIdsByAddress.getOrDefault(voter, clusterId) != clusterId)
            .toList();
    if (position.index() > 0 && foreignVoters.size() > voters.size() / 2) {
      throw new IllegalStateException(
          "the brokers %s no longer belong to this node's cluster, clusterId=%d; restart this node"
              .formatted(foreignVoters, clusterId));
    }
  }
}
