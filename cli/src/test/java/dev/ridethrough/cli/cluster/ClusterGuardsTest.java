package dev.ridethrough.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.ridethrough.runtime.config.Endpoint;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Wrong options of the cluster commands are refused before they change cluster.json or a node. */
class ClusterGuardsTest {
  private static final String KAFKA_SERVERS_OPTION = "--bootstrap-servers=127.0.0.1:1";

  @TempDir private Path directory;

  @Test
  void refusesNewBrokersUntilTheLogIsMigrated() throws IOException {
    prepareStart("--brokers=1");
    Path partition =
        Files.createDirectories(directory.resolve("broker-0/log/ridethrough.control-0"));

    assertThatThrownBy(() -> prepareStart("--brokers=3")).hasMessageContaining("--brokers 1");
    assertThat(prepareStart().listNodes(NodeRole.BROKER)).hasSize(1);

    Files.delete(partition);
    assertThat(prepareStart("--brokers=3").listNodes(NodeRole.BROKER)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--external-kafka-config=", "--kafka-config="})
  void doesNotStoreAMissingFile(String option) throws IOException {
    try (Socket reservedPort = new Socket()) {
      reservedPort.bind(new InetSocketAddress(LaunchSettings.LOOPBACK_HOST, 0));
      LaunchSettings settings =
          prepareStart(
                  "--brokers=0", "--bootstrap-servers=127.0.0.1:" + reservedPort.getLocalPort())
              .settings();

      assertThatThrownBy(() -> prepareStart(option + directory.resolve("missing.properties")))
          .hasMessageContaining("missing.properties");
      assertThat(prepareStart().settings()).isEqualTo(settings);
    }
  }

  @Test
  void refusesARollingRestartWithADeletedFile() throws IOException {
    Path file = Files.writeString(directory.resolve("kafka.properties"), "bootstrap.servers=a:1");
    prepareStart("--external-kafka-config=" + file);
    Files.delete(file);
    DirectoryOption option =
        CommandLine.populateCommand(new DirectoryOption(), "--data-dir=" + directory);

    assertThatThrownBy(() -> new ClusterCommand().restartNodes(option))
        .hasMessageContaining("kafka.properties");
  }

  @Test
  void clearsTheExternalKafkaFilesOnlyWithAnEmptyValue() throws IOException {
    Path file = Files.writeString(directory.resolve("kafka.properties"), "bootstrap.servers=a:1");
    prepareStart("--external-kafka-config=" + file);
    assertThat(prepareStart().settings().externalKafkaConfigFiles()).isEqualTo(file.toString());
    Files.delete(file);

    assertThat(prepareStart("--external-kafka-config=").settings().externalKafkaConfigFiles())
        .isNull();
  }

  @Test
  void namesTheOptionOfAnInvalidExternalKafkaFile() throws IOException {
    Path invalidFile = Files.writeString(directory.resolve("invalid"), "transactional.id=a");
    for (Path file : List.of(invalidFile, directory.resolve("missing"))) {
      assertThatThrownBy(() -> prepareStart("--external-kafka-config=" + file))
          .hasMessageStartingWith("external-kafka-config=" + file);
    }
  }

  @Test
  void givesAFaultToleranceOfTwoFiveRacksByDefault() {
    ClusterDescriptor cluster = prepareStart("--fault-tolerance=2");
    assertThat(cluster.listNodes(NodeRole.BROKER))
        .extracting(NodeEntry::rack)
        .hasSize(5)
        .doesNotHaveDuplicates();
    assertThat(cluster.listNodes(NodeRole.GATEWAY)).hasSize(3);
    assertThat(prepareStart("--fault-tolerance=1").settings().getFaultTolerance()).isEqualTo(2);
  }

  @Test
  void raisesTheFaultToleranceOnlyWithBrokersInFiveRacks() {
    prepareStart("--brokers=5");
    assertThatThrownBy(() -> prepareStart("--fault-tolerance=3")).hasMessageContaining("1 or 2");
    assertThatThrownBy(() -> prepareStart("--fault-tolerance=2", "--racks=5"))
        .hasMessageContaining("needs brokers in 5 racks, but they are in 3");
    assertThat(prepareStart().settings().getFaultTolerance()).isEqualTo(1);
    assertThat(
            prepareStart("--fault-tolerance=2", "--racks=5", "--brokers=7")
                .settings()
                .getFaultTolerance())
        .isEqualTo(2);
  }

  @Test
  void refusesBootstrapServersForANewClusterWithBrokers() {
    assertThatThrownBy(() -> prepareStart(KAFKA_SERVERS_OPTION))
        .hasMessageContaining("--brokers 0");
  }

  @Test
  void warnsOfIgnoredBootstrapServers() {
    prepareStart();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      prepareStart(KAFKA_SERVERS_OPTION);
    } finally {
      System.setErr(standardError);
    }

    assertThat(output.toString(UTF_8)).contains("ignoring bootstrap-servers=127.0.0.1:1");
  }

  @Test
  void refusesTheDirectoryOfARemovedBrokerThatWasTheOnlyNode() throws IOException {
    ClusterDescriptor cluster = prepareStart();
    Files.createDirectories(directory.resolve("broker-0/ordered"));
    ClusterDirectory.openDirectory(directory).updateDescriptor(_ -> cluster.withNodes(List.of()));

    assertThatThrownBy(this::prepareStart).hasMessageContaining("delete it to add broker-0");
  }

  @Test
  void acceptsAnUnlistedBrokerAsRemovedOnlyFromItsOwnCluster() throws Exception {
    ClusterDescriptor cluster = prepareStart("--gateways=0");

    confirmRemoval(cluster, cluster.requireNode("broker-0").url());
    assertThatThrownBy(() -> confirmRemoval(cluster, "http://127.0.0.1:1"))
        .hasMessageContaining("another cluster");
  }

  /** Asks a mock gateway about broker-2. It lists only broker-0, at {@code listedUrl}. */
  private static void confirmRemoval(ClusterDescriptor cluster, String listedUrl) throws Exception {
    byte[] body =
        "{\"brokers\":[{\"id\":\"broker-0\",\"state\":\"active\",\"url\":\"%s\"}]}"
            .formatted(listedUrl)
            .getBytes(UTF_8);
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(LaunchSettings.LOOPBACK_HOST, 0), 0);
    gateway.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    gateway.start();
    try {
      URI url = URI.create(cluster.settings().formatUrl(gateway.getAddress().getPort()));
      BrokerRemoval.requireRemoved(cluster, "broker-2", List.of(url));
    } finally {
      gateway.stop(0);
    }
  }

  /** Stores what {@code cluster start} would, with process IDs that do not exist. */
  private ClusterDescriptor prepareStart(String... arguments) {
    ClusterStartCommand command = new ClusterStartCommand();
    new CommandLine(command)
        .registerConverter(Endpoint.class, Endpoint::parseEndpoint)
        .parseArgs(
            Stream.concat(Stream.of("--data-dir=" + directory), Stream.of(arguments))
                .toArray(String[]::new));
    ClusterDirectory clusterDirectory = ClusterDirectory.createDirectory(directory);
    clusterDirectory.prepareDescriptor(command::resumeCluster, command::createCluster);
    return clusterDirectory.updateDescriptor(
        stored -> stored.orElseThrow().mapNodes(node -> node.withPid(Integer.MAX_VALUE)));
  }
}
