package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.PortRange;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.cluster.StockKafka;
import dev.ridethrough.verification.http.ApiClient;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lifecycle of a cluster's processes. */
class ClusterCommandIT {
  @Test
  void restartsNodeByNodeWithoutFailover() {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.DEFAULT)) {
      CountingJob job = new CountingJob();
      cluster.getGateway(0).submitJob(CountingJob.YAML).requireStatus(201);
      job.sendBatch(cluster.getGateway(0));
      List<Node> oldNodes = cluster.listNodes();

      cluster.runClusterCommand("restart", List.of(), Map.of()).requireSuccess();

      assertThat(oldNodes).noneMatch(Node::isAlive);
      assertThat(cluster.getGateway(0).getJobStatus(CountingJob.NAME).get("recoveries")).isEmpty();
      job.sendBatch(cluster.getGateway(1));
      job.closeWindow(cluster.getGateway(1));
      job.assertCountedOnce(cluster.getGateway(0));

      cluster.pauseNodes(cluster.listRackNodes("rack-1"));
      String status = cluster.runClusterCommand("status", List.of(), Map.of()).stdout();
      assertThat(status).containsPattern("worker-1 +rack-1 +\\d+ +paused");
      cluster.stopAllNodes();
      assertThat(cluster.listNodes()).noneMatch(Node::isAlive);
    }
  }

  @Test
  void warmsUpOnlyWithoutJobsAndLeavesNoJobOrTopic() {
    Map<String, String> environment = Map.of("RIDETHROUGH_SKIP_WARM_UP", "false");
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(0, 1, 1, 1))) {
      cluster.runClusterCommand("start", List.of("--workers=1"), environment).requireSuccess();

      Path logDirectory = cluster.getDataDirectory().resolve("logs");
      ApiClient gateway = cluster.getGateway(0);
      ApiClient worker = cluster.getClient(cluster.listNodes(Role.WORKER).getFirst());
      assertThat(logDirectory.resolve("worker-0.log")).content().contains("ridethrough.warm-up.");
      assertThat(worker.sendGet("/metrics").body())
          .containsPattern("fetched_bytes_total\\{read_class=\"live\"} [1-9]")
          .contains("live_rows_total 0.0");
      assertThat(gateway.sendGet("/metrics").body())
          .contains("accepted_records_total 0.0", "kind=\"ingest\"");
      assertThat(gateway.sendGet("/v1/jobs").parseJson().get("jobs")).isEmpty();
      Waits.waitUntil(
          "the deletion of the topics",
          Duration.ofSeconds(20),
          () ->
              cluster.getClient(cluster.getNode("broker-0")).sumMetric("ridethrough_broker_topics")
                  == 1);

      gateway.submitJob(CountingJob.YAML).requireStatus(201);
      cluster.runClusterCommand("start", List.of("--workers=2"), environment).requireSuccess();
      assertThat(logDirectory.resolve("worker-1.log")).content().doesNotContain("warm-up");
    }
  }

  @Test
  void refusesKafkaAsTheLogAndNamesTheImport(@TempDir Path directory) {
    try (PortRange ports = PortRange.reserveRange();
        StockKafka kafka = new StockKafka(directory, ports.getBasePort() + 100, 1, Map.of())) {
      kafka.startAllBrokers();
      String servers = "--bootstrap-servers=" + kafka.getBootstrapServers();
      String listen = "--listen=127.0.0.1:" + ports.getBasePort();
      String dataDirectory = "--data-dir=" + directory.resolve("cluster");

      for (Commands.Result result :
          List.of(
              Commands.runCli("worker", listen, servers),
              Commands.runCli("gateway", listen, servers),
              Commands.runCli("gateway", listen, servers, "--kafka-config=kafka.properties"),
              Commands.runCli("cluster", "start", dataDirectory, "--brokers=0", servers))) {
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("`ridethrough log import`");
      }
    }
  }

  @Test
  void storesOnlyJavaOptionsWithWhichTheJvmStarts() throws Exception {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1));
        ServerSocket debugPort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Path descriptorFile = cluster.getDataDirectory().resolve("cluster.json");
      // The second is valid alone, but is below the initial heap that the launcher sets.
      for (String options : List.of("-Xmx2gb", "-Xmx33m")) {
        Commands.Result result =
            cluster.runClusterCommand(
                "start", List.of("--gateway-java-options=" + options), Map.of());

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("gateway-java-options=" + options, "heap size");
        assertThat(descriptorFile).content().doesNotContain(options);
      }

      // A running node holds its agent's port.
      String options =
          "-Xmx513m -agentlib:jdwp=transport=dt_socket,server=y,address=127.0.0.1:"
              + debugPort.getLocalPort();
      cluster
          .runClusterCommand("start", List.of("--gateway-java-options=" + options), Map.of())
          .requireSuccess();
      assertThat(descriptorFile).content().contains(options);
    }
  }

  @Test
  void namesOccupiedPort(@TempDir Path directory) throws Exception {
    try (PortRange ports = PortRange.reserveRange();
        ServerSocket occupant =
            new ServerSocket(ports.getBasePort() + 10, 1, InetAddress.getLoopbackAddress())) {
      Commands.Result result =
          Commands.runCli(
              "cluster", "start", "--data-dir=" + directory, "--base-port=" + ports.getBasePort());

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.stderr())
          .contains("gateway-0 cannot listen on 127.0.0.1:" + occupant.getLocalPort());
    }
  }
}
