package dev.ridethrough.benchmarks;

import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import java.util.List;
import picocli.CommandLine.Command;

/** Every rack has a gateway, so that the active controller's rack always holds all roles. */
@Command(
    name = "rack-loss-all-roles",
    description =
        "Lose the rack of Kafka's active controller, with its broker, gateway and workers.")
final class AllRolesRackLossScenario extends RackLossScenario {
  AllRolesRackLossScenario() {
    options.gatewayCount = options.rackCount;
    lossCount = 4;
  }

  @Override
  List<Node> selectVictims(LocalCluster cluster, int lossIndex) {
    return cluster.listRackNodes(new BrokerProbe(cluster).findControllerRack());
  }
}
