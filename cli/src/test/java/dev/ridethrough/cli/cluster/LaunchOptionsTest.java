package dev.ridethrough.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.config.Endpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class LaunchOptionsTest {
  @Test
  void refusesAKafkaConfigurationBesideBrokers(@TempDir Path directory) throws Exception {
    Path file = Files.createFile(directory.resolve("kafka.properties"));
    LaunchOptions options =
        CommandLine.populateCommand(new LaunchOptions(), "--kafka-config=" + file);

    assertThatThrownBy(() -> options.updateCluster(createCluster(3, null)))
        .hasMessageContaining("--external-kafka-config");
  }

  @Test
  void refusesAStoredKafkaConfigurationOnlyWithoutBrokers() {
    LaunchOptions options = CommandLine.populateCommand(new LaunchOptions());

    assertThat(options.updateCluster(createCluster(3, "file")).settings().kafkaConfigFile())
        .isNull();
    assertThatThrownBy(() -> options.updateCluster(createCluster(0, "file")))
        .hasMessageContaining("log import");
  }

  @Test
  void dropsAStoredKafkaConfigurationIfABootstrapServerIsABroker() throws Exception {
    LaunchOptions options = CommandLine.populateCommand(new LaunchOptions());
    String host = LaunchSettings.LOOPBACK_HOST;
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName(host))) {
      Thread.startVirtualThread(() -> sendReply(server, "HTTP/1.1 400 Bad Request"));
      ClusterDescriptor cluster =
          createCluster(0, "file")
              .withBootstrapServers(List.of(new Endpoint(host, server.getLocalPort())));

      assertThat(options.updateCluster(cluster).settings().kafkaConfigFile()).isNull();
    }
  }

  private static void sendReply(ServerSocket server, String reply) {
    try (Socket socket = server.accept()) {
      socket.getOutputStream().write(reply.getBytes(StandardCharsets.US_ASCII));
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // The probe resets the connection once it has read the reply's first bytes.
    }
  }

  private static ClusterDescriptor createCluster(int brokerCount, String kafkaConfigFile) {
    String host = LaunchSettings.LOOPBACK_HOST;
    return ClusterLayout.createLocalCluster(
        3,
        brokerCount,
        8100,
        new LaunchSettings(host, host, null, kafkaConfigFile, null, Map.of(), null));
  }
}
