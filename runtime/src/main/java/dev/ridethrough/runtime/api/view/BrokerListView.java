package dev.ridethrough.runtime.api.view;

import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.broker.ordered.Redundancy;
import dev.ridethrough.runtime.node.NodeConfig;
import java.util.List;

/**
 * The body of {@code GET /v1/brokers}.
 *
 * @param faultTolerance the racks that the log survives while all brokers are ready
 * @param toleratedRackLosses how many more it survives at present
 */
public record BrokerListView(
    List<BrokerView> brokers, int faultTolerance, int toleratedRackLosses) {
  /** Call it on the event loop. */
  public static BrokerListView describeBrokers(OrderedClient client, NodeConfig config) {
    Redundancy redundancy = client.getRedundancy();
    return new BrokerListView(
        BrokerView.listBrokers(client, config),
        redundancy.faultTolerance().target(),
        redundancy.toleratedRackLossCount());
  }
}
