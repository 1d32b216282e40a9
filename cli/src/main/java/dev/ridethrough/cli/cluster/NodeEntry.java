package dev.ridethrough.cli.cluster;

import dev.ridethrough.cli.broker.BrokerTopology;
import dev.ridethrough.runtime.config.Endpoint;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node in cluster.json.
 *
 * @param pid the node's latest JVM, which may have exited; null if it has never started
 */
public record NodeEntry(
    String id, NodeRole role, String rack, @Nullable Long pid, String url, String dataDir) {

  NodeEntry withPid(long newPid) {
    return new NodeEntry(id, role, rack, newPid, url, dataDir);
  }

  NodeEntry withDataDir(String newDataDir) {
    return new NodeEntry(id, role, rack, pid, url, newDataDir);
  }

  Endpoint getEndpoint() {
    return Endpoint.parseEndpoint(URI.create(url).getAuthority());
  }

  int getTransportPort() {
    return getEndpoint().port() + 1;
  }

  /** Returns the endpoint that accepts connections once the process has checked its options. */
  Endpoint getStartupEndpoint() {
    return url.startsWith("kafka:")
        ? BrokerTopology.getWitnessEndpoint(getEndpoint())
        : getEndpoint();
  }

  List<Endpoint> listEndpoints() {
    return role == NodeRole.BROKER
        ? BrokerTopology.listEndpoints(getEndpoint())
        : List.of(getEndpoint(), getEndpoint().withPort(getTransportPort()));
  }
}
