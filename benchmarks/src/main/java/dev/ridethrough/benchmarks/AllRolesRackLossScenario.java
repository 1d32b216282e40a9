package dev.ridethrough.benchmarks;

import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import java.util.List;
import java.util.Random;
import picocli.CommandLine.Command;

/** Every rack has a gateway, so that every rack holds all roles. */
@Command(
    name = "rack-loss-all-roles",
    description =
        "Lose racks with their broker, gateway and workers, half of them with the log's leader.")
final class AllRolesRackLossScenario extends RackLossScenario {
  AllRolesRackLossScenario() {
    options.gatewayCount = options.rackCount;
  }

  @Override
  List<Node> selectVictims(LocalCluster cluster, int lossIndex, Random random) {
    List<Node> brokers = new BrokerProbe(cluster).listBrokersLeaderFirst();
    int brokerIndex = includesLeader(lossIndex) ? 0 : random.nextInt(1, brokers.size());
    return cluster.listRackNodes(brokers.get(brokerIndex).rack());
  }

  @Override
  String formatKind(int lossIndex) {
    return super.formatKind(lossIndex) + (includesLeader(lossIndex) ? "_leader" : "_follower");
  }

  /** True for two of each four losses. Each eight cover all combinations of signal and window. */
  private static boolean includesLeader(int lossIndex) {
    return (lossIndex / 2 + lossIndex / 4) % 2 == 0;
  }
}
