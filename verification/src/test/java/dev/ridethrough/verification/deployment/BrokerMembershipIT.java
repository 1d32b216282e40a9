package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Replaces every broker of a running cluster, by the documented commands. */
class BrokerMembershipIT {
  @Test
  void keepsAnOpenWindowWhileAllBrokersAreReplaced() {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 3, 1, 3))) {
      ApiClient gateway = cluster.getGateway(0);
      CountingJob job = new CountingJob();
      gateway.submitJob(CountingJob.YAML).requireStatus(201);
      job.sendBatch(gateway);
      assertThat(runBrokersCommand(cluster, "drain", "broker-0").stderr())
          .contains("add a broker in rack=rack-0 first");
      assertThat(runBrokersCommand(cluster, "drain", "broker-9").stderr())
          .contains("does not exist");

      cluster.runClusterCommand("start", List.of("--brokers=6"), Map.of()).requireSuccess();
      assertThat(
              Commands.runCli("brokers", "list", "--url=" + cluster.formatGatewayUrls()).stdout())
          .containsPattern("broker-3 +rack-0 +active +none +true");
      assertThat(cluster.runClusterCommand("remove-node", List.of("broker-3"), Map.of()).stderr())
          .contains("run `ridethrough brokers remove broker-3` first");
      runBrokersCommand(cluster, "drain", "broker-3").requireSuccess();
      runBrokersCommand(cluster, "activate", "broker-3").requireSuccess();
      cluster.killNode("broker-0");
      for (String id : List.of("broker-0", "broker-1", "broker-2")) {
        runBrokersCommand(cluster, "remove", id).requireSuccess();
        cluster.runClusterCommand("remove-node", List.of(id), Map.of()).requireSuccess();
        job.sendBatch(gateway);
      }

      JsonNode brokers =
          Waits.waitForValue(
              "a list of three brokers",
              Duration.ofSeconds(30),
              () ->
                  Optional.of(gateway.sendGet("/v1/cluster").parseJson().get("brokers"))
                      .filter(list -> list.size() == 3));
      assertThat(brokers.findValuesAsString("id"))
          .containsExactly("broker-3", "broker-4", "broker-5");
      assertThat(brokers.findValuesAsString("raft_role")).doesNotContain("none");

      // A new worker must read the whole window from two of the new brokers.
      cluster.killNodes(List.of(cluster.getNode("broker-4"), cluster.getNode("worker-0")));
      cluster.startNode("worker-0");
      job.sendBatch(gateway);
      job.closeWindow(gateway);
      job.assertCountedOnce(gateway);
    }
  }

  private static Commands.Result runBrokersCommand(
      LocalCluster cluster, String subcommand, String id) {
    return Commands.runCli("brokers", subcommand, id, "--url=" + cluster.formatGatewayUrls());
  }
}
