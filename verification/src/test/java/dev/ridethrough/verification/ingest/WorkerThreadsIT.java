package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static dev.ridethrough.verification.ingest.CountingJob.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WorkerThreadsIT {
  @Test
  void runsAWorkerOnEachThreadAndSurvivesTheLossOfAProcess() {
    ClusterOptions options =
        ClusterOptions.ofSize(2, 2, 1, 1).withExtraArguments("--worker-threads=2");
    try (LocalCluster cluster = LocalCluster.startCluster(options)) {
      ApiClient gateway = cluster.getGateway(0);
      assertThat(gateway.sendGet("/v1/cluster").body())
          .contains("\"worker-0\"", "\"worker-0.1\"", "\"worker-1\"", "\"worker-1.1\"");
      CountingJob job = CountingJob.submitJob(gateway, "threads", "partitions: 12");
      job.postCsv(CountingJob.formatHistory(new long[100])).requireStatus(200);

      cluster.killNode("worker-0");
      job.closeWindows(HISTORY_MILLIS + WINDOW_MILLIS);

      assertThat(
              gateway
                  .waitForExactResult(job.name(), CountingJob.QUERY, HISTORY_MILLIS)
                  .at("/groups/0/rows/0/row_count")
                  .asLong())
          .isEqualTo(100);
      ApiClient survivor = cluster.getClient(cluster.getNode("worker-1"));
      Waits.waitUntil(
          "the partitions of all threads in the metric",
          Duration.ofMinutes(1),
          () -> survivor.sumMetric("ridethrough_worker_partitions") == 12);
      assertThat(
              Commands.runCli(
                      "worker",
                      "--listen=" + cluster.getNode("worker-0").url().getAuthority(),
                      "--bootstrap-servers=" + cluster.getBootstrapServers(),
                      "--threads=0")
                  .stderr())
          .contains("threads=0 must be from 1 to");
    }
  }
}
