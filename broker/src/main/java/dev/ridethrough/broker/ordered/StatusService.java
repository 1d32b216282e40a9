package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Tells clients the voters and the metadata: on request, and when brokers or topics change. */
final class StatusService {
  private static final long SUBSCRIPTION_MILLIS = 2_000;

  private final ServerContext context;
  private final Supplier<Map<String, BrokerReport>> liveReportSupplier;
  private final SequencedMap<String, Long> expiryMillisByClient = new LinkedHashMap<>();
  private BrokerMetadata checkedMetadata = BrokerMetadata.EMPTY;
  private Redundancy redundancy = Redundancy.UNKNOWN;

  StatusService(ServerContext context, Supplier<Map<String, BrokerReport>> liveReportSupplier) {
    this.context = context;
    this.liveReportSupplier = liveReportSupplier;
  }

  Redundancy getRedundancy() {
    return redundancy;
  }

  /** Only the leader computes it, since a broker without a vote has no current metadata. */
  void updateRedundancy() {
    Map<String, BrokerReport> reports = liveReportSupplier.get();
    if (context.raft().isLeader()) {
      BrokerMetadata metadata = context.state().getMetadata();
      FaultTolerancePlanner planner =
          new FaultTolerancePlanner(metadata, context.raft().getMembers().voters(), reports);
      redundancy = new Redundancy(metadata.faultTolerance(), planner.countToleratedRackLosses());
    } else {
      redundancy =
          context
              .raft()
              .findLeaderAddress()
              .map(reports::get)
              .map(BrokerReport::redundancy)
              .orElse(new Redundancy(redundancy.faultTolerance(), 0));
    }
  }

  Message.Status createStatus(long knownMetadataVersion) {
    Collection<BrokerReport> reports = liveReportSupplier.get().values();
    BrokerMetadata metadata = context.state().getMetadata();
    long usableBytes =
        reports.stream()
            .filter(
                report ->
                    metadata
                        .findBroker(report.brokerId())
                        .filter(broker -> broker.state() == BrokerState.ACTIVE)
                        .isPresent())
            .mapToLong(BrokerReport::usableBytes)
            .min()
            .orElse(Long.MAX_VALUE);
    return new Message.Status(
        context.raft().getMembers(),
        context.raft().findLeaderAddress(),
        context.state().getEpoch(),
        usableBytes,
        BrokerReport.listLiveBrokers(reports),
        redundancy.toleratedRackLossCount(),
        List.of(),
        metadata.version() > knownMetadataVersion ? Optional.of(metadata) : Optional.empty());
  }

  void handleRequest(String address, long knownMetadataVersion) {
    expiryMillisByClient.putLast(
        address, context.clock().getMonotonicMillis() + SUBSCRIPTION_MILLIS);
    context.link().sendMessage(address, createStatus(knownMetadataVersion));
  }

  /**
   * Answers a client whose history this broker cannot confirm. Without a leader, it appends no
   * input.
   */
  void sendWithoutMetadata(String address) {
    Message.Status status = createStatus(Long.MAX_VALUE);
    sendWithoutPosition(
        List.of(address),
        new Message.Status(
            status.members(),
            Optional.empty(),
            status.epoch(),
            status.usableBytes(),
            status.liveBrokers(),
            0,
            context.state().getMetadata().brokers(),
            Optional.empty()));
  }

  private void sendWithoutPosition(Collection<String> addresses, Message.Status status) {
    context
        .link()
        .sendMessage(
            addresses,
            status,
            new MessageLink.Origin(context.raft().getConfirmedClusterId(), HistoryPosition.START));
  }

  /** Trim times change often and are not urgent, so they wait for a client's next request. */
  void pushChanges(long nowMillis) {
    while (!expiryMillisByClient.isEmpty()
        && expiryMillisByClient.firstEntry().getValue() <= nowMillis) {
      expiryMillisByClient.pollFirstEntry();
    }
    BrokerMetadata metadata = context.state().getMetadata();
    if (metadata.version() != checkedMetadata.version()) {
      if (!metadata.brokers().equals(checkedMetadata.brokers())
          || !mapPartitions(metadata).equals(mapPartitions(checkedMetadata))) {
        sendWithoutPosition(expiryMillisByClient.keySet(), createStatus(0));
      }
      checkedMetadata = metadata;
    }
  }

  private static Map<Long, List<StoreSet>> mapPartitions(BrokerMetadata metadata) {
    return metadata.topics().stream().collect(Collectors.toMap(Topic::id, Topic::partitions));
  }
}
