package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Directories;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.PortRange;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Brokers that return with an empty, old or corrupt disk while the others are down too. */
class BrokerDiskIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void keepsRecordsWhenAllBrokersCrashAndDisksAreLost() throws Exception {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(0, 3, 0, 3))) {
      NumberedTopic topic = new NumberedTopic(cluster.getBootstrapServers());
      topic.appendNumbers();
      String controllerRack = new BrokerProbe(cluster).findControllerRack();
      Node emptied = cluster.listRackNodes(controllerRack).getFirst();

      cluster.killNodes(cluster.listNodes());
      Directories.deleteTree(emptied.dataDirectory());
      cluster.startNode(emptied.id());
      cluster.startAllNodes();
      topic.assertNothingLost();

      cluster.killNodes(cluster.listNodes());
      cluster.startNode("broker-0");
      cluster.startNode("broker-2");
      topic.assertNothingLost();
    }
  }

  @Test
  void keepsOldDiskFromVotingWhenItsOnlyWitnessIsDown(@TempDir Path directory) throws Exception {
    try (PortRange ports = PortRange.reserveRange()) {
      List<Machine> machines =
          Machine.createMachines(directory, ports.getBasePort(), "--workers=0");
      try (Machine witness = machines.get(0);
          Machine restored = machines.get(1);
          Machine lagging = machines.get(2)) {
        machines.forEach(Machine::joinCluster);
        waitUntilReady(machines);
        NumberedTopic topic =
            new NumberedTopic(Machine.formatBootstrapServers(ports.getBasePort()));
        topic.appendNumbers();

        // The copy is newer than anything that the lagging broker has seen. A paused one would
        // learn more from its socket buffers.
        lagging.stopNodes();
        Path copy = directory.resolve("copy");
        restored.signalNode("broker", "-STOP");
        Commands.runChecked("cp", "-a", restored.directory().toString(), copy.toString());
        restored.signalNode("broker", "-CONT");
        topic.appendNumbers();
        witness.stopNodes();
        restored.stopNodes();
        Directories.deleteTree(restored.directory());
        Files.move(copy, restored.directory());

        lagging.joinCluster();
        restored.joinCluster();
        String refusal =
            "[%s] have yet to vouch".formatted(witness.getUrl("broker").getAuthority());
        Waits.waitUntil("the refusal", TIMEOUT, () -> restored.readLog("broker").contains(refusal));
        URI url = restored.getUrl("broker");
        assertThatIOException().isThrownBy(() -> new Socket(url.getHost(), url.getPort()).close());

        witness.joinCluster();
        waitUntilReady(machines);
        assertThat(restored.readLog("broker")).contains("refilling it from the other brokers");
        topic.assertNothingLost();

        witness.stopNodes();
        topic.assertNothingLost();
      }
    }
  }

  @Test
  void refillsBrokerThatLostItsLastAcknowledgedRecords() throws Exception {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(0, 3, 0, 3))) {
      NumberedTopic topic = new NumberedTopic(cluster.getBootstrapServers());
      topic.appendNumbers();

      assertRefilled(cluster, "broker-0", BrokerDiskIT::flipBitInLastRecord);
      topic.assertNothingLost();

      assertRefilled(cluster, "broker-1", Directories::deleteTree);
      topic.assertNothingLost();

      assertThat(getLogFile(cluster.getNode("broker-2"))).content().doesNotContain("is corrupt");
    }
  }

  /** Kills all brokers, applies {@code corruption} to each partition of one, and starts them. */
  private static void assertRefilled(
      LocalCluster cluster, String brokerId, ThrowingConsumer<Path> corruption) {
    Node broker = cluster.getNode(brokerId);
    cluster.killNodes(cluster.listNodes());
    for (int index = 0; index < NumberedTopic.PARTITION_COUNT; index++) {
      corruption.accept(broker.dataDirectory().resolve("log/numbers-" + index));
    }
    cluster.startAllNodes();
    assertThat(getLogFile(broker)).content().contains("refilling it from the other brokers");
  }

  private static void flipBitInLastRecord(Path partitionDirectory) throws IOException {
    Path segment = partitionDirectory.resolve("%020d.log".formatted(0));
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length - 2] ^= 1;
    Files.write(segment, bytes);
  }

  private static Path getLogFile(Node broker) {
    return broker.dataDirectory().resolveSibling("logs/%s.log".formatted(broker.id()));
  }

  private static void waitUntilReady(List<Machine> machines) {
    Waits.waitUntil("all brokers", TIMEOUT, () -> machines.stream().allMatch(Machine::isReady));
  }
}
