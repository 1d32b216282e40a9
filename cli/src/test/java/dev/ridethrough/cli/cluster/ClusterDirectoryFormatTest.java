package dev.ridethrough.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.runtime.security.CredentialsGenerator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryFormatTest {
  @Test
  void opensVersion1InAnotherDirectory(@TempDir Path directory) throws IOException {
    Files.copy(
        Path.of("src/test/resources/stored-formats/v1/cluster.json"),
        directory.resolve("cluster.json"));
    Path root = directory.toRealPath();
    List<NodeEntry> nodes =
        List.of(
            new NodeEntry(
                "broker-0",
                NodeRole.BROKER,
                "rack-0",
                4242L,
                "http://127.0.0.1:8100",
                root.resolve("broker-0").toString()),
            new NodeEntry(
                "worker-0",
                NodeRole.WORKER,
                "rack-1",
                null,
                "http://127.0.0.1:8113",
                root.resolve("worker-0").toString()));
    LaunchSettings settings =
        new LaunchSettings(
            "127.0.0.1", "127.0.0.1", null, null, null, Map.of("worker", "-Xmx2g"), null);
    assertThat(ClusterDirectory.openDirectory(directory).readDescriptor())
        .isEqualTo(
            new ClusterDescriptor(
                "127.0.0.1:8100", nodes, List.of("rack-0", "rack-1"), "", 8100, settings));
  }

  @Test
  void upgradesVersion1WithMovedCredentials(@TempDir Path directory) throws Exception {
    Path credentials = directory.resolve("moved");
    CredentialsGenerator.createCredentials(credentials, List.of());
    LaunchSettings settings =
        new LaunchSettings(
            "127.0.0.1", "127.0.0.1", credentials.toString(), null, null, Map.of(), null);
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Files.writeString(
          directory.resolve("cluster.json"),
          Files.readString(Path.of("src/test/resources/stored-formats/v1/cluster.json"))
              .replace(":8100", ":" + broker.getLocalPort())
              .replace("_dir\" : null", "_dir\" : \"%s\"".formatted(directory.resolve("former"))));
      ClusterDirectory cluster = ClusterDirectory.openDirectory(directory);

      cluster.updateDescriptor(stored -> stored.orElseThrow().withSettings(settings));

      assertThat(cluster.readDescriptor().settings()).isEqualTo(settings);
    }
  }

  @Test
  void opensVersion3(@TempDir Path directory) throws IOException {
    Files.copy(
        Path.of("src/test/resources/stored-formats/v3/cluster.json"),
        directory.resolve("cluster.json"));
    ClusterDescriptor descriptor = ClusterDirectory.openDirectory(directory).readDescriptor();
    assertThat(descriptor.bootstrapServers())
        .isEqualTo("127.0.0.1:25100,127.0.0.1:25101,127.0.0.1:25102");
    assertThat(descriptor.racks()).containsExactly("rack-0", "rack-1", "rack-2");
    assertThat(descriptor.nodes())
        .hasSize(5)
        .endsWith(
            new NodeEntry(
                "worker-0",
                NodeRole.WORKER,
                "rack-0",
                13829L,
                "http://127.0.0.1:25111",
                directory.toRealPath().resolve("worker-0").toString()));
  }
}
