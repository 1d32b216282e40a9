package dev.ridethrough.cli.cluster;

import dev.ridethrough.postgres.PostgresServer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/** Gives each gateway a port for the PostgreSQL protocol, without moving any other port. */
final class PostgresPorts {
  private PostgresPorts() {}

  /** A gateway without one gets the lowest unused port above those of all nodes' HTTP servers. */
  static ClusterDescriptor assignPorts(ClusterDescriptor cluster) {
    Set<Integer> usedPorts = new HashSet<>();
    cluster
        .nodes()
        .forEach(node -> node.listEndpoints().forEach(each -> usedPorts.add(each.port())));
    int firstPort =
        cluster.nodes().stream().mapToInt(node -> node.getEndpoint().port()).max().orElse(0);
    String credentials = cluster.settings().credentialsDir();
    return cluster.mapNodes(
        node -> {
          if (node.role() != NodeRole.GATEWAY) {
            return node;
          }
          Integer port = node.findPostgresPort();
          if (port == null) {
            port = firstPort;
            while (!usedPorts.add(port)) {
              port++;
            }
          }
          return node.withPostgresUrl(
              PostgresServer.formatUrl(
                  node.getEndpoint().withPort(port),
                  credentials == null ? null : Path.of(credentials)));
        });
  }
}
