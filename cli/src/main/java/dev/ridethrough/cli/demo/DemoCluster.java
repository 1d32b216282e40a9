package dev.ridethrough.cli.demo;

import dev.ridethrough.cli.cluster.ClusterDescriptor;
import dev.ridethrough.cli.cluster.ClusterDirectory;
import dev.ridethrough.cli.cluster.ClusterLauncher;
import dev.ridethrough.cli.cluster.ClusterLayout;
import dev.ridethrough.cli.cluster.LaunchSettings;
import dev.ridethrough.cli.cluster.NodeEntry;
import dev.ridethrough.cli.cluster.NodeRole;
import dev.ridethrough.cli.cluster.Ports;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A cluster in a temporary directory. The JVM's exit kills its nodes and deletes the directory. */
final class DemoCluster {
  private static final int FIRST_BASE_PORT = 8100;
  private static final int PORT_RANGE_SIZE = 100;
  private static final int PORT_RANGE_COUNT = 10;
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(15);

  private final Path temporaryDirectory;
  private final ClusterDescriptor descriptor;
  private final ClusterLauncher launcher;

  private DemoCluster(ClusterDescriptor layout) throws IOException {
    temporaryDirectory = Files.createTempDirectory("ridethrough-demo-");
    ClusterDirectory directory = ClusterDirectory.createDirectory(temporaryDirectory);
    descriptor = directory.updateDescriptor(_ -> layout);
    launcher = new ClusterLauncher(directory, ClusterLauncher.Lifetime.ATTACHED);
  }

  static DemoCluster startCluster(@Nullable Integer basePort)
      throws IOException, InterruptedException {
    DemoCluster cluster =
        new DemoCluster(basePort == null ? findFreeLayout() : createLayout(basePort));
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::deleteCluster));
    cluster.launcher.startNodes(cluster.descriptor.nodes());
    cluster.launcher.awaitReady(cluster.descriptor.nodes());
    System.out.println("Data and logs: " + cluster.temporaryDirectory);
    return cluster;
  }

  List<URI> listGatewayUrls() {
    return descriptor.listNodes(NodeRole.GATEWAY).stream()
        .map(node -> URI.create(node.url()))
        .toList();
  }

  /** Never returns normally. It spares the first rack, which serves the printed dashboard URL. */
  int killRacksPeriodically(Instant firstKillTime, Duration interval) throws InterruptedException {
    List<String> racks = descriptor.racks().subList(1, descriptor.racks().size());
    long firstKillNanos =
        System.nanoTime() + Duration.between(Instant.now(), firstKillTime).toNanos();
    for (int round = 0; ; round++) {
      long killTimeNanos = firstKillNanos + round * interval.toNanos();
      Thread.sleep(Duration.ofNanos(killTimeNanos - System.nanoTime()));
      String rack = racks.get(round % racks.size());
      List<NodeEntry> nodes =
          descriptor.nodes().stream().filter(node -> node.rack().equals(rack)).toList();
      launcher.killNodes(nodes);
      System.out.printf("Killed %s: %s%n", rack, nodes.stream().map(NodeEntry::id).toList());
      Thread.sleep(Math.min(MAX_OUTAGE.toMillis(), interval.toMillis() / 3));
      launcher.startNodes(nodes);
      launcher.awaitReady(nodes);
      System.out.printf("Restarted %s%n", rack);
    }
  }

  private static ClusterDescriptor findFreeLayout() {
    return IntStream.range(0, PORT_RANGE_COUNT)
        .mapToObj(index -> createLayout(FIRST_BASE_PORT + index * PORT_RANGE_SIZE))
        .filter(
            layout ->
                layout.nodes().stream()
                    .allMatch(node -> Ports.findConflict(node, layout.settings()).isEmpty()))
        .findFirst()
        .orElseThrow(
            () -> new ConfigurationException("found no range of free ports; pass --base-port"));
  }

  private static ClusterDescriptor createLayout(int basePort) {
    LaunchSettings settings =
        LaunchSettings.createLoopback(
            Map.of("worker", "-Dridethrough.aggregation-warm-up-millis=0"));
    return new ClusterLayout(ClusterLayout.createLocalCluster(3, 3, basePort, settings))
        .growRole(NodeRole.GATEWAY, 2)
        .growRole(NodeRole.WORKER, 3)
        .buildDescriptor();
  }

  private void deleteCluster() {
    try {
      launcher.shutDownCluster();
      Utils.delete(temporaryDirectory.toFile());
      System.out.println("Stopped the cluster and deleted its data.");
    } catch (IOException | InterruptedException e) {
      System.err.printf("error: cannot delete %s: %s%n", temporaryDirectory, e);
    }
  }
}
