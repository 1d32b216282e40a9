package dev.ridethrough.verification.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadTimeoutIT {
  @Test
  void appliesReadTimeoutToControlTopicBarrier() {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1))) {
      SalesJob job = SalesJob.submitJob(cluster.getGateway(0), "timeout", "");
      job.publishWindow(0, 1);

      cluster.pauseNodes(cluster.listNodes(Role.BROKER));
      String path = job.getResultsPath("/latest");
      // The second read's barrier starts only when that of the first has failed.
      CompletableFuture<ApiResponse> secondRead =
          CompletableFuture.supplyAsync(
              () -> job.gateway().sendGet(path),
              CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
      List<ApiResponse> responses = List.of(job.gateway().sendGet(path), secondRead.join());
      cluster.resumeNodes(cluster.listNodes(Role.BROKER));

      for (ApiResponse response : responses) {
        assertThat(response.status()).isEqualTo(503);
        // The detail names the timeout that expired. The elapsed time would depend on the load.
        assertThat(response.parseJson().get("detail").asString())
            .containsPattern("within (5 s|5000 ms)");
      }
    }
  }
}
