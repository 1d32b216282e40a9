package dev.ridethrough.verification.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Results as rows from real gateways: as CSV, and through psql. */
@Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PostgresClientsIT {
  @Test
  void servesSameCsvAsCommandLine() {
    LocalCluster cluster = SharedCluster.getCluster();
    try (SalesJob job =
        SalesJob.submitJob(cluster.getGateway(0), SharedCluster.createJobName("csv"), "")) {
      job.publishWindow(0, 2_000);
      job.postLines("=cmd,1," + SalesJob.getStartMillis(1) + ",-5\n");
      job.finishWindow(1);

      String csv =
          cluster
              .getGateway(1)
              .sendGet(job.getResultsPath(""), "Accept", "text/csv")
              .requireStatus(200)
              .body();

      assertThat(csv)
          .hasLineCount(2_002)
          .contains(",'=cmd,1,-5,exact,")
          .isEqualTo(
              Commands.runCli(
                      "results",
                      job.name(),
                      SalesJob.QUERY,
                      "--format=csv",
                      "--url=" + cluster.formatGatewayUrls())
                  .requireSuccess()
                  .stdout());
      assertThat(job.gateway().sendGet(job.getResultsPath("?format=csv&key.item_id=1999")).body())
          .hasLineCount(2);
      assertThat(
              job.gateway()
                  .sendGet(job.getResultsPath("?format=csv&from=" + SalesJob.getStartMillis(1)))
                  .body())
          .hasLineCount(2);
      assertThat(job.gateway().sendGet(job.getResultsPath("/latest?format=csv")).body())
          .hasLineCount(2);
      job.gateway().sendGet(job.getResultsPath("?format=xml")).requireStatus(400);
    }
  }

  @Test
  void endsSubscriptionAndMovesToOtherGatewayAfterKill() throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 2, 1))) {
      List<String> urls =
          Json.MAPPER
              .readTree(cluster.getDataDirectory().resolve("cluster.json"))
              .findValuesAsString("postgres_url");
      String failoverUrl =
          urls.stream()
              .map(url -> "127.0.0.1:" + URI.create(url).getPort())
              .collect(Collectors.joining(",", "postgresql://", "/any"));
      Node firstGateway = cluster.listNodes(Role.GATEWAY).getFirst();
      ProcessHandle gatewayProcess = ProcessHandle.of(firstGateway.pid()).orElseThrow();
      SalesJob job = SalesJob.submitJob(cluster.getGateway(1), "shop", "");
      job.publishWindow(0, 3);
      assertThat(gatewayProcess.children()).as("query process before the first session").isEmpty();
      assertThat(runPsql(failoverUrl, "SELECT sum(total) FROM shop.totals")).isEqualTo("3\n");
      ProcessHandle queryProcess = gatewayProcess.children().findAny().orElseThrow();

      Process subscriber =
          new ProcessBuilder(
                  "psql",
                  "-XAtq",
                  "-c",
                  "DECLARE c CURSOR FOR SUBSCRIBE shop.totals",
                  "-c",
                  "SELECT 'open'",
                  "-c",
                  "FETCH ALL c",
                  "-c",
                  "FETCH ALL c",
                  urls.getFirst())
              .start();
      try (BufferedReader lines = subscriber.inputReader()) {
        assertThat(lines.readLine()).isEqualTo("open");
        job.publishWindow(1, 1);
        assertThat(lines.readLine())
            .startsWith("2023-11-14 22:13:21+00|2023-11-14 22:13:22+00|main|0|1|exact|");

        cluster.killNode(firstGateway.id());

        assertThat(subscriber.waitFor()).isNotZero();
      } finally {
        subscriber.destroyForcibly();
      }
      assertThat(runPsql(failoverUrl, "SELECT sum(total) FROM shop.totals")).isEqualTo("4\n");
      Waits.waitUntil(
          "the end of the killed gateway's query process",
          Duration.ofSeconds(30),
          () -> queryProcess.info().command().isEmpty());
    }
  }

  private static String runPsql(String url, String sql) {
    return Commands.runChecked("psql", "-XAtc", sql, url).stdout();
  }
}
