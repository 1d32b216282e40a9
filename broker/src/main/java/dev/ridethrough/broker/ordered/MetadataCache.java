package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.raft.Members;
import dev.ridethrough.core.node.Clock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A client's cached knowledge of the voters and the metadata, which it polls and is pushed. */
final class MetadataCache {
  private static final long POLL_INTERVAL_MILLIS = 500;
  private static final long TOLERANT_POLL_INTERVAL_MILLIS = 1_500;
  private static final long MIN_POLL_INTERVAL_MILLIS = 100;
  private static final long SILENCE_TIMEOUT_MILLIS = 1_800;

  /** After this many, the voters may have changed, so other brokers are asked too. */
  private static final int MAX_UNANSWERED_POLL_COUNT = 3;

  private final List<String> bootstrapAddresses;
  private final Clock clock;
  private final MessageLink link;
  private @Nullable String rack;
  private Members members;
  private BrokerMetadata metadata = BrokerMetadata.EMPTY;
  private Message.@Nullable Status status;
  private long epoch;
  private long pollMillis = Long.MIN_VALUE;
  private long statusMillis = Long.MIN_VALUE;
  private List<LiveBroker> reportedLiveBrokers = List.of();
  private List<BrokerMetadata.Broker> unconfirmedBrokers = List.of();
  private long reportMillis = Long.MIN_VALUE;
  private int pollCount;
  private int unansweredPollCount;
  private boolean isRefreshRequested;

  MetadataCache(List<String> bootstrapAddresses, Clock clock, MessageLink link, long clientId) {
    pollCount = (int) clientId;
    if (bootstrapAddresses.isEmpty()) {
      throw new IllegalArgumentException("bootstrapAddresses is empty");
    }
    this.bootstrapAddresses = bootstrapAddresses;
    this.clock = clock;
    this.link = link;
    members =
        new Members(
            0,
            bootstrapAddresses.stream().limit(Members.MIN_REDUNDANT_VOTER_COUNT).toList(),
            List.of());
  }

  /** Returns a guess until {@link #findStatus} is present. */
  List<String> listVoters() {
    return members.voters();
  }

  void setRack(String ownRack) {
    rack = ownRack;
  }

  /** Returns a voter in this client's rack, or null. */
  @Nullable String findLocalVoter() {
    for (BrokerMetadata.Broker broker : metadata.brokers()) {
      if (broker.rack().equals(rack) && listVoters().contains(broker.address())) {
        return broker.address();
      }
    }
    return null;
  }

  BrokerMetadata getMetadata() {
    return metadata;
  }

  long getEpoch() {
    return epoch;
  }

  /** Returns the latest status from a voter that knew a leader. */
  Optional<Message.Status> findStatus() {
    return Optional.ofNullable(status);
  }

  boolean isStatusRecent() {
    return clock.getMonotonicMillis() < statusMillis + SILENCE_TIMEOUT_MILLIS;
  }

  /** Prefers a voter that knows a leader. Is empty if no broker has answered recently. */
  List<LiveBroker> listLiveBrokers() {
    if (status != null && isStatusRecent()) {
      return status.liveBrokers();
    }
    boolean isReportRecent = clock.getMonotonicMillis() < reportMillis + SILENCE_TIMEOUT_MILLIS;
    return isReportRecent ? reportedLiveBrokers : List.of();
  }

  /** Without metadata, returns the brokers on the disk of one that awaits a quorum. */
  List<BrokerMetadata.Broker> listBrokers() {
    return metadata.version() == 0 ? unconfirmedBrokers : metadata.brokers();
  }

  void requestRefresh() {
    isRefreshRequested = true;
  }

  void recordLiveBrokers(Message.Status received) {
    reportedLiveBrokers = received.liveBrokers();
    if (!received.unconfirmedBrokers().isEmpty()) {
      unconfirmedBrokers = received.unconfirmedBrokers();
    }
    reportMillis = clock.getMonotonicMillis();
  }

  void handleStatus(String address, Message.Status received) {
    received
        .metadata()
        .filter(latest -> latest.version() > metadata.version())
        .ifPresent(latest -> metadata = latest);
    epoch = Math.max(epoch, received.epoch());
    recordLiveBrokers(received);
    if (received.leaderAddress().isPresent() && received.members().index() >= members.index()) {
      members = received.members();
      if (members.voters().contains(address)) {
        status = received;
        statusMillis = clock.getMonotonicMillis();
      }
    }
  }

  /** {@code isDelayTolerant} tells that no reader of this client is in a hurry. */
  void pollStatus(long nowMillis, boolean isDelayTolerant) {
    boolean isUrgent = isRefreshRequested || status == null || metadata.version() == 0;
    boolean isAnswered = statusMillis >= pollMillis;
    long intervalMillis =
        isDelayTolerant && isAnswered ? TOLERANT_POLL_INTERVAL_MILLIS : POLL_INTERVAL_MILLIS;
    if (nowMillis < pollMillis + (isUrgent ? MIN_POLL_INTERVAL_MILLIS : intervalMillis)) {
      return;
    }
    pollMillis = nowMillis;
    isRefreshRequested = false;
    unansweredPollCount = isAnswered ? 0 : unansweredPollCount + 1;
    List<String> voters = listVoters();
    List<String> addresses = new ArrayList<>(voters);
    if (unansweredPollCount >= MAX_UNANSWERED_POLL_COUNT) {
      // One at a time, since each needs a new connection, and all clients do this together.
      List<String> others = listOtherBrokers();
      if (!others.isEmpty()) {
        addresses.add(others.get(Math.floorMod(pollCount++, others.size())));
      }
    } else if (!isUrgent && isAnswered) {
      addresses = List.of(voters.get(Math.floorMod(pollCount++, voters.size())));
    }
    link.sendMessage(
        addresses,
        new Message.StatusRequest(
            metadata.version(),
            Optional.ofNullable(rack),
            clock.getEpochMillis(),
            clock.getEpochMillis() - clock.getMonotonicMillis()));
  }

  private List<String> listOtherBrokers() {
    Set<String> addresses = new LinkedHashSet<>(bootstrapAddresses);
    metadata.brokers().stream()
        .filter(broker -> broker.state() != BrokerState.REMOVED)
        .forEach(broker -> addresses.add(broker.address()));
    listVoters().forEach(addresses::remove);
    return List.copyOf(addresses);
  }
}
