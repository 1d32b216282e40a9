package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Directories;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.PortRange;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Brokers that return with an empty, old or corrupt disk while the others are down too. */
class BrokerDiskIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void keepsRecordsWhenAllNodesCrashAndEachDiskIsLostInTurn() throws IOException {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 3, 1, 3))) {
      ApiClient gateway = cluster.getGateway(0);
      CountingJob job = new CountingJob();
      gateway.submitJob(CountingJob.YAML).requireStatus(201);

      for (Node broker : cluster.listNodes(Role.BROKER)) {
        job.sendBatch(gateway);
        cluster.killNodes(cluster.listNodes());
        if (broker.id().equals("broker-1")) {
          flipBitInEachFile(broker.dataDirectory());
        } else {
          Directories.deleteTree(broker.dataDirectory());
        }
        cluster.startNode(broker.id());
        cluster.startAllNodes();
      }

      assertRefillOfDeletedInput(cluster, cluster.getNode("broker-2"));
      cluster.killNodes(cluster.listNodes());
      List.of("broker-0", "broker-2", "gateway-0", "worker-0").forEach(cluster::startNode);
      job.sendBatch(gateway);
      job.closeWindow(gateway);
      job.assertCountedOnce(gateway);
    }
  }

  @Test
  void keepsOldDiskFromVotingWhenItsOnlyWitnessIsDown(@TempDir Path directory) throws Exception {
    try (PortRange ports = PortRange.reserveRange()) {
      List<Machine> machines =
          Machine.createMachines(directory, ports.getBasePort(), "--gateways=1");
      try (Machine witness = machines.get(0);
          Machine restored = machines.get(1);
          Machine lagging = machines.get(2)) {
        machines.forEach(Machine::joinCluster);
        waitUntilReady(machines);
        ApiClient gateway = new ApiClient(restored.getUrl("gateway"));
        CountingJob job = new CountingJob();
        gateway.submitJob(CountingJob.YAML).requireStatus(201);
        job.sendBatch(gateway);

        // The copy is newer than anything that the lagging broker has seen. A paused one would
        // learn more from its socket buffers.
        lagging.stopNodes();
        Path copy = directory.resolve("copy");
        restored.signalNode("broker", "-STOP");
        Commands.runChecked("cp", "-a", restored.directory().toString(), copy.toString());
        restored.signalNode("broker", "-CONT");
        job.sendBatch(gateway);

        witness.stopNodes();
        restored.stopNodes();
        Directories.deleteTree(restored.directory());
        Files.move(copy, restored.directory());
        lagging.joinCluster();
        restored.joinCluster();
        // A quorum of these two would commit the request's barrier within its timeout.
        gateway.sendGet("/v1/jobs").requireStatus(503);
        new ApiClient(restored.getUrl("broker")).sendGet("/readyz").requireStatus(503);

        witness.joinCluster();
        waitUntilReady(machines);
        witness.stopNodes();
        job.sendBatch(gateway);
        job.closeWindow(gateway);
        job.assertCountedOnce(gateway);
      }
    }
  }

  /** The broker's Raft journal stays intact, so only its peers' inventories reveal the loss. */
  private static void assertRefillOfDeletedInput(LocalCluster cluster, Node broker) {
    BrokerProbe probe = new BrokerProbe(cluster);
    Waits.waitUntil("replication of all topics", TIMEOUT, probe::isFullyReplicated);

    cluster.killNode(broker.id());
    Directories.deleteTree(broker.dataDirectory().resolve("blocks"));
    cluster.startNode(broker.id());
    Waits.waitUntil("the refill", TIMEOUT, probe::isFullyReplicated);

    ApiClient client = cluster.getClient(broker);
    assertThat(client.sumMetric("ridethrough_broker_repaired_entries_total")).isPositive();
    ApiClient peer = cluster.getClient(cluster.getNode("broker-0"));
    String metric = "ridethrough_broker_input_bytes";
    assertThat(client.sumMetric(metric)).isPositive();
    Waits.waitUntil(
        "equal " + metric, TIMEOUT, () -> client.sumMetric(metric) == peer.sumMetric(metric));
  }

  private static void flipBitInEachFile(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        // The last record may be followed by preallocated space.
        int lastIndex = bytes.length - 1;
        while (lastIndex >= 0 && bytes[lastIndex] == 0) {
          lastIndex--;
        }
        if (lastIndex >= 0) {
          bytes[lastIndex] ^= 1;
          Files.write(file, bytes);
        }
      }
    }
  }

  private static void waitUntilReady(List<Machine> machines) {
    Waits.waitUntil("all nodes", TIMEOUT, () -> machines.stream().allMatch(Machine::isReady));
  }
}
