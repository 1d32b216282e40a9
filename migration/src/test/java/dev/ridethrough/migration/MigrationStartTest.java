package dev.ridethrough.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.NodeRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a broker checks and binds before it copies a log. */
final class MigrationStartTest {
  @Test
  void copierAdvertisesTheMappedPort() throws IOException {
    try (ServerSocket advertised = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Endpoint advertise = new Endpoint("127.0.0.1", advertised.getLocalPort());
      Endpoint listen;
      try (ServerSocket unused = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
        listen = advertise.withPort(unused.getLocalPort() - 3);
      }
      NodeConfig broker =
          new NodeConfig("broker", "rack", listen, advertise, 0, advertise.toString(), null);
      try (NodeRuntime runtime = LogCopy.createRuntime(broker)) {
        assertThat(runtime.getEnvironment().identity().address())
            .isEqualTo(BrokerPorts.getMigrationEndpoint(advertise).toString());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\0\0\0", "cluster.id=", "cluster.id=sJ-3Gl", "x=\\uZZZZ"})
  void corruptMetaFileCountsAsALostDisk(String content, @TempDir Path directory)
      throws IOException {
    KafkaDirectory log = createLog(directory, content);
    log.checkClusterId("127.0.0.1:9092");
    assertThat(log.scanInventory("broker").hasKafkaLog()).isFalse();
  }

  @Test
  void refusesTheLogOfAnotherCluster(@TempDir Path directory) throws IOException {
    KafkaDirectory log = createLog(directory, "cluster.id=sJ-3Gl9fOCyxk9cdcNKzjA");
    assertThatThrownBy(() -> log.checkClusterId("127.0.0.1:9092"))
        .hasMessageContaining("first brokers are not 127.0.0.1:9092");
  }

  /** A wrong checksum stands for a corrupt file, which must not stop the upgrade. */
  @ParameterizedTest
  @CsvSource({"967499154,2,true", "967499154,3,false", "967499155,2,false"})
  void refusesAListThatOmitsAWitnessedBroker(
      long checksum, int listedCount, boolean isRefused, @TempDir Path directory)
      throws IOException {
    KafkaDirectory log = createLog(directory, "");
    Files.writeString(
        directory.resolve("log/history.json"),
        """
        {"format_version": 1, "generation": 44, "broker_epoch": 14,
         "witnessed_generations": {"1": 43, "2": 44}, "checksum": %d}
        """
            .formatted(checksum));
    String servers = String.join(",", List.of("a:1", "b:1", "c:1").subList(0, listedCount));
    if (isRefused) {
      assertThatThrownBy(() -> log.checkBrokerCount(servers)).hasMessageContaining("had 3 brokers");
      log.fenceOldRelease();
    }
    log.checkBrokerCount(servers);
  }

  @Test
  void copierRefusesAListThatIsShorterThanAnotherBrokers() {
    KafkaDirectory.Inventory inventory = new KafkaDirectory.Inventory(true, List.of(), 3);
    assertThatThrownBy(
            () ->
                LogCopy.planCopies(
                    List.of(inventory, inventory, inventory.withBrokerCount(6)),
                    (_, _) -> List.of()))
        .hasMessageContaining("has 3 brokers, but another's has 6");
  }

  @Test
  void corruptFenceIsNoRollback(@TempDir Path directory) throws IOException {
    KafkaDirectory log = createLog(directory, "");
    Path historyFile =
        Files.writeString(directory.resolve("log/history.json"), "{\"format_version\": 1}");
    assertThat(log.isFenced()).isFalse();
    log.fenceOldRelease();
    Files.writeString(historyFile, "{");
    assertThat(log.isFenced()).isTrue();
  }

  /** The copy then refuses the log, and names the missing partition. */
  @Test
  void requiresAMigrationOfALogThatHasLostAllPartitions(@TempDir Path directory)
      throws IOException {
    createLogWithoutPartitions(directory);
    assertThat(Migration.isRequired(directory)).isTrue();

    Files.delete(directory.resolve("log").resolve(SyncedRange.FILE_NAME));
    assertThat(Migration.isRequired(directory)).as("the loss is accepted").isFalse();
  }

  @Test
  void refusesTheOnlyBrokerIfItsLogHasNoPartition(@TempDir Path directory) throws IOException {
    KafkaDirectory log = createLog(directory, "");
    log.requireOtherCopy("a:1,b:1,c:1");

    assertThatThrownBy(() -> log.requireOtherCopy("a:1")).hasMessageContaining("has no partition");

    Files.move(directory.resolve("log"), directory.resolve("old-log"));
    log.requireOtherCopy("a:1");
  }

  @Test
  void requiresNoMigrationOfPartitionsThatAMigrationHasDeleted(@TempDir Path directory)
      throws IOException {
    createLogWithoutPartitions(directory).fenceOldRelease();
    assertThat(Migration.isRequired(directory)).isFalse();
  }

  @Test
  void requiresNoMigrationOfLostPartitionsBesideANewLog(@TempDir Path directory)
      throws IOException {
    createLogWithoutPartitions(directory);
    Path raftDirectory = Files.createDirectory(directory.resolve("ordered"));
    assertThat(Migration.isRequired(directory)).isTrue();

    Files.createFile(raftDirectory.resolve("journal"));
    assertThat(Migration.isRequired(directory)).isFalse();
  }

  @Test
  void readsEachVersionOfTheMarker() {
    Path samples = Path.of("src/test/resources/stored-formats");
    assertThat(Migration.readMarker(samples.resolve("v2/migrating.json")))
        .hasValue(new Migration.Marker(null, null));
    assertThat(Migration.readMarker(samples.resolve("v3/migrating.json")))
        .hasValue(new Migration.Marker(true, null));
    assertThat(Migration.readMarker(samples.resolve("v4/migrating.json")))
        .hasValue(new Migration.Marker(true, 6));
  }

  private static KafkaDirectory createLogWithoutPartitions(Path directory) throws IOException {
    KafkaDirectory log = createLog(directory, "");
    Files.copy(
        Path.of("src/test/resources/stored-formats/v1/synced-ranges"),
        directory.resolve("log").resolve(SyncedRange.FILE_NAME));
    return log;
  }

  private static KafkaDirectory createLog(Path directory, String metaContent) throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("log")).resolve("meta.properties"), metaContent);
    return new KafkaDirectory(directory);
  }
}
