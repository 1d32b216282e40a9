package dev.ridethrough.cli.cluster;

import dev.ridethrough.runtime.config.BrokerPorts;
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

  NodeEntry withUrl(String newUrl) {
    return new NodeEntry(id, role, rack, pid, newUrl, dataDir);
  }

  Endpoint getEndpoint() {
    return Endpoint.parseEndpoint(URI.create(url).getAuthority());
  }

  int getTransportPort() {
    return role == NodeRole.BROKER
        ? BrokerPorts.getTransportEndpoint(getEndpoint()).port()
        : getEndpoint().port() + 1;
  }

  List<Endpoint> listEndpoints() {
    return role == NodeRole.BROKER
        ? BrokerPorts.listEndpoints(getEndpoint())
        : List.of(getEndpoint(), getEndpoint().withPort(getTransportPort()));
  }
}
