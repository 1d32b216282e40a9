package dev.ridethrough.verification.deployment;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Raises a running cluster to a fault tolerance of 2, by the documented commands. */
class FaultToleranceIT {
  @Test
  void keepsAnOpenWindowThroughTheLossOfTwoRacksAfterARaise() {
    ClusterOptions options = ClusterOptions.ofSize(3, 3, 3, 3).withExtraArguments("--skip-warm-up");
    try (LocalCluster cluster = LocalCluster.startCluster(options)) {
      ApiClient gateway = cluster.getGateway(2);
      CountingJob job = new CountingJob();
      gateway.submitJob(CountingJob.YAML).requireStatus(201);
      job.sendBatch(gateway);
      waitForToleratedLosses(gateway, 1, 1);

      cluster
          .runClusterCommand(
              "start",
              List.of("--racks=5", "--brokers=5", "--fault-tolerance=2", "--skip-warm-up"),
              Map.of())
          .requireSuccess();
      waitForToleratedLosses(gateway, 2, 2);
      job.sendBatch(gateway);
      gateway.sendDelete("/v1/brokers/broker-0?accept_data_loss=true").requireStatus(409);

      cluster.destroyNodes(
          Stream.of("rack-0", "rack-1")
              .flatMap(rack -> cluster.listRackNodes(rack).stream())
              .toList());
      job.sendBatch(gateway);
      waitForToleratedLosses(gateway, 2, 0);
      job.closeWindow(gateway);
      job.assertCountedOnce(gateway);
    }
  }

  private static void waitForToleratedLosses(ApiClient gateway, int faultTolerance, int rackCount) {
    Waits.waitUntil(
        "fault_tolerance=%d and tolerated_rack_losses=%d".formatted(faultTolerance, rackCount),
        Duration.ofSeconds(60),
        () -> {
          JsonNode status = gateway.sendGet("/v1/cluster").parseJson();
          return status.path("fault_tolerance").asInt(0) == faultTolerance
              && status.path("tolerated_rack_losses").asInt(-1) == rackCount;
        });
  }
}
