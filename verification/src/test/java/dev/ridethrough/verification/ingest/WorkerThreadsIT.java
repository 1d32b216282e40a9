package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static dev.ridethrough.verification.ingest.CountingJob.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkerThreadsIT {
  /** The process takes the HTTP port of the launcher's worker, which it replaces. */
  @Test
  void runsAWorkerOnEachThread() throws Exception {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1))) {
      ApiClient gateway = cluster.getGateway(0);
      ApiClient worker = cluster.getClient(cluster.getNode("worker-0"));
      CountingJob job = CountingJob.submitJob(gateway, "threads", "partitions: 12");
      job.postCsv(CountingJob.formatHistory(new long[100])).requireStatus(200);
      cluster.killNode("worker-0");
      assertThat(
              Commands.runCli(listArguments(cluster, worker.getBaseUrl(), 0).toArray(String[]::new))
                  .stderr())
          .contains("threads=0 must be from 1 to");

      ProcessBuilder builder =
          new ProcessBuilder(
                  Commands.buildCliCommand(listArguments(cluster, worker.getBaseUrl(), 3)))
              .redirectErrorStream(true)
              .redirectOutput(cluster.getDataDirectory().resolve("logs/threads.log").toFile());
      builder.environment().put("RIDETHROUGH_JAVA_OPTIONS", "-Xmx512m");
      Process process = builder.start();
      try {
        Waits.waitUntil(
            "three workers",
            Duration.ofMinutes(1),
            () ->
                Stream.of("\"shared\"", "\"shared.1\"", "\"shared.2\"")
                    .allMatch(gateway.sendGet("/v1/cluster").body()::contains));
        job.closeWindows(HISTORY_MILLIS + WINDOW_MILLIS);

        assertThat(
                gateway
                    .waitForExactResult(job.name(), CountingJob.QUERY, HISTORY_MILLIS)
                    .at("/groups/0/rows/0/row_count")
                    .asLong())
            .isEqualTo(100);
        Waits.waitUntil(
            "the partitions of all threads in the metric",
            Duration.ofMinutes(1),
            () -> worker.sumMetric("ridethrough_worker_partitions") == 12);
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  private static List<String> listArguments(LocalCluster cluster, URI url, int threadCount) {
    return List.of(
        "worker",
        "--id=shared",
        "--listen=" + url.getAuthority(),
        "--bootstrap-servers=" + cluster.getBootstrapServers(),
        "--threads=" + threadCount);
  }
}
