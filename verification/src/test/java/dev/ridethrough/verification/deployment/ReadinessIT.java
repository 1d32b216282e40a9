package dev.ridethrough.verification.deployment;

import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import org.junit.jupiter.api.Test;

class ReadinessIT {
  @Test
  void workerIsReadyOnlyWhileItReachesTheLog() {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1))) {
      cluster.killNodes(cluster.listNodes(Role.BROKER));

      new ApiClient(cluster.getNode("worker-0").url()).sendGet("/readyz").requireStatus(503);

      // This fails unless the worker becomes ready again.
      cluster.startAllNodes();
    }
  }
}
