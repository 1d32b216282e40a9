package dev.ridethrough.cli.cluster;

import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds nodes to a descriptor: it names them, deals them to racks and assigns their ports. */
public final class ClusterLayout {
  private static final int MAX_THREAD_COUNT = 256;

  private final ClusterDescriptor descriptor;
  private final List<NodeEntry> nodes;
  private final Set<Integer> usedPorts = new HashSet<>();

  public ClusterLayout(ClusterDescriptor descriptor) {
    this.descriptor = descriptor;
    nodes = new ArrayList<>(descriptor.nodes());
    nodes.forEach(this::reservePorts);
  }

  /** Returns a cluster on one machine, with its brokers only. */
  public static ClusterDescriptor createLocalCluster(
      int rackCount, int brokerCount, int basePort, LaunchSettings settings) {
    requireAtLeast("racks", rackCount, 1);
    requireAtLeast("base-port", basePort, 1);

    return new ClusterLayout(
            new ClusterDescriptor("", List.of(), listRacks(rackCount), "", basePort, settings))
        .growRole(NodeRole.BROKER, brokerCount)
        .buildDescriptor();
  }

  static List<String> listRacks(int rackCount) {
    return IntStream.range(0, rackCount).mapToObj(index -> "rack-" + index).toList();
  }

  /** Adds nodes until the role has {@code nodeCount}, each on the lowest ports that are unused. */
  public ClusterLayout growRole(NodeRole role, int nodeCount) {
    return growRole(role, nodeCount, 1);
  }

  /** Without {@code threadCount}, the new workers have as many threads as the last one. */
  ClusterLayout growWorkers(int nodeCount, @Nullable Integer threadCount) {
    List<NodeEntry> workers = descriptor.listNodes(NodeRole.WORKER);
    int count =
        Objects.requireNonNullElse(
            threadCount, workers.isEmpty() ? 1 : workers.getLast().countThreads());
    if (count < 1 || count > MAX_THREAD_COUNT) {
      throw new ConfigurationException(
          "worker-threads=%d must be from 1 to %d".formatted(count, MAX_THREAD_COUNT));
    }
    return growRole(NodeRole.WORKER, nodeCount, count);
  }

  private ClusterLayout growRole(NodeRole role, int nodeCount, int threadCount) {
    requireAtLeast(role.getCommandName() + "s", nodeCount, 0);
    int port = descriptor.basePort();
    while (countNodes(role) < nodeCount) {
      NodeEntry node = createNode(role, port++).withThreadCount(threadCount);
      if (node.listEndpoints().stream().map(Endpoint::port).noneMatch(usedPorts::contains)) {
        addNode(node);
      }
    }
    return this;
  }

  /** Adds the broker that has {@code port} on this host in the bootstrap servers. */
  ClusterLayout addBroker(int port) {
    NodeEntry broker = createNode(NodeRole.BROKER, port);
    BrokerPorts.requireListed(broker.getEndpoint(), descriptor.bootstrapServers());
    addNode(broker);
    return this;
  }

  /** Appends new brokers to the bootstrap servers. */
  public ClusterDescriptor buildDescriptor() {
    Set<Endpoint> servers = new LinkedHashSet<>(descriptor.listBootstrapServers());
    nodes.stream()
        .filter(node -> node.role() == NodeRole.BROKER)
        .forEach(broker -> servers.add(broker.getEndpoint()));
    return descriptor.withNodes(List.copyOf(nodes)).withBootstrapServers(List.copyOf(servers));
  }

  private NodeEntry createNode(NodeRole role, int port) {
    int index =
        nodes.stream()
            .filter(node -> node.role() == role)
            .mapToInt(
                node -> Integer.parseInt(node.id().substring(node.id().lastIndexOf('-') + 1)) + 1)
            .max()
            .orElse(0);
    String id = descriptor.idPrefix() + role.getCommandName() + "-" + index;
    String url = descriptor.settings().formatUrl(port);
    // The next rack in turn, unless another has fewer nodes of the role, as after more were added.
    List<String> racks = new ArrayList<>(descriptor.racks());
    Collections.rotate(racks, -index);
    String rack =
        Collections.min(
            racks,
            Comparator.comparingLong(
                name ->
                    nodes.stream()
                        .filter(node -> node.role() == role && node.rack().equals(name))
                        .count()));
    return new NodeEntry(id, role, rack, null, url, id);
  }

  private void addNode(NodeEntry node) {
    nodes.add(node);
    reservePorts(node);
  }

  private void reservePorts(NodeEntry node) {
    node.listEndpoints().forEach(endpoint -> usedPorts.add(endpoint.port()));
  }

  private int countNodes(NodeRole role) {
    return (int) nodes.stream().filter(node -> node.role() == role).count();
  }

  private static void requireAtLeast(String optionName, int value, int minimum) {
    if (value < minimum) {
      throw new ConfigurationException(
          "%s=%d must be at least %d".formatted(optionName, value, minimum));
    }
  }
}
