package dev.ridethrough.runtime.api.view;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.DrainProgress;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.node.NodeConfig;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A broker in {@code GET /v1/cluster}.
 *
 * @param live whether a broker that this gateway reaches has a recent report from it
 * @param partitionCount the input partitions of which it may hold records
 * @param drainObstacle names the failed brokers for which its drain is waiting
 */
public record BrokerView(
    String id,
    String rack,
    String url,
    BrokerView.State state,
    RaftRole raftRole,
    boolean live,
    int partitionCount,
    @Nullable String drainObstacle) {
  /** A DRAINED broker neither votes nor holds needed records, so it can be removed. */
  public enum State {
    ACTIVE,
    DRAINING,
    DRAINED,
    REMOVED
  }

  /** A broker's part in ordering records. */
  enum RaftRole {
    LEADER,
    FOLLOWER,
    NONE
  }

  /** Omits removed brokers once they have stopped. Call it on the event loop. */
  static List<BrokerView> listBrokers(OrderedClient client, NodeConfig config) {
    return client.listKnownBrokers().stream()
        .filter(
            broker ->
                broker.state() != BrokerMetadata.BrokerState.REMOVED
                    || client.listLiveBrokers().contains(broker.id()))
        .map(broker -> describeBroker(client, config, broker))
        .sorted(Comparator.comparing(BrokerView::id))
        .toList();
  }

  private static BrokerView describeBroker(
      OrderedClient client, NodeConfig config, BrokerMetadata.Broker broker) {
    DrainProgress progress = new DrainProgress(client.getStoreOutage(), broker.id());
    return new BrokerView(
        broker.id(),
        broker.rack(),
        config.formatUrl(BrokerPorts.getHttpEndpoint(Endpoint.parseEndpoint(broker.address()))),
        getState(client.getMetadata(), broker),
        getRaftRole(client, broker),
        client.listLiveBrokers().contains(broker.id()),
        progress.countPartitions(),
        progress.findObstacle().orElse(null));
  }

  private static BrokerView.State getState(BrokerMetadata metadata, BrokerMetadata.Broker broker) {
    return switch (broker.state()) {
      case ACTIVE -> State.ACTIVE;
      case DRAINING ->
          metadata.version() > 0 && metadata.isDrained(broker.id())
              ? State.DRAINED
              : State.DRAINING;
      case REMOVED -> State.REMOVED;
    };
  }

  private static RaftRole getRaftRole(OrderedClient client, BrokerMetadata.Broker broker) {
    if (broker.address().equals(client.getLeaderAddress())) {
      return RaftRole.LEADER;
    }
    return broker.isVoter() ? RaftRole.FOLLOWER : RaftRole.NONE;
  }
}
