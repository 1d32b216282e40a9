package dev.ridethrough.cli.cluster;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The content of cluster.json: this machine's nodes, and the brokers of the whole cluster.
 *
 * @param racks the racks that each role is dealt to, round-robin
 * @param idPrefix distinguishes these nodes from those of other machines
 */
public record ClusterDescriptor(
    String bootstrapServers,
    List<NodeEntry> nodes,
    List<String> racks,
    String idPrefix,
    int basePort,
    LaunchSettings settings) {
  /**
   * In version 1, the brokers are Kafka. Versions 3 to 6 have the fields of 2, and mark nodes that
   * cannot run beside those of an earlier version.
   */
  static final int FORMAT_VERSION = 6;

  public List<NodeEntry> listNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Returns false after a first start that failed its checks, which must not fix the layout. */
  boolean hasEverStarted() {
    return nodes.stream().anyMatch(node -> node.pid() != null);
  }

  NodeEntry requireNode(String nodeId) {
    return nodes.stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigurationException(
                    "there is no node %s; `cluster status` lists the nodes".formatted(nodeId)));
  }

  List<Endpoint> listBootstrapServers() {
    return Endpoint.parseEndpoints(bootstrapServers);
  }

  ClusterDescriptor withBootstrapServers(List<Endpoint> servers) {
    return new ClusterDescriptor(
        Endpoint.joinEndpoints(servers), nodes, racks, idPrefix, basePort, settings);
  }

  ClusterDescriptor withoutNode(NodeEntry node) {
    return withNodes(nodes.stream().filter(other -> !other.id().equals(node.id())).toList())
        .withBootstrapServers(
            listBootstrapServers().stream()
                .filter(server -> !server.equals(node.getEndpoint()))
                .toList());
  }

  ClusterDescriptor withNodes(List<NodeEntry> newNodes) {
    return new ClusterDescriptor(bootstrapServers, newNodes, racks, idPrefix, basePort, settings);
  }

  ClusterDescriptor withRacks(List<String> newRacks) {
    return new ClusterDescriptor(bootstrapServers, nodes, newRacks, idPrefix, basePort, settings);
  }

  ClusterDescriptor withSettings(LaunchSettings newSettings) {
    return new ClusterDescriptor(bootstrapServers, nodes, racks, idPrefix, basePort, newSettings);
  }

  ClusterDescriptor mapNodes(UnaryOperator<NodeEntry> mapper) {
    return withNodes(nodes.stream().map(mapper).toList());
  }
}
