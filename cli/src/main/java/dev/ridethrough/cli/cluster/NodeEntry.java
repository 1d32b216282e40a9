package dev.ridethrough.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.Endpoint;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node in cluster.json.
 *
 * @param pid the node's latest JVM, which may have exited; null if it has never started
 * @param postgresUrl a gateway's libpq URI; null for other roles
 */
public record NodeEntry(
    String id,
    NodeRole role,
    String rack,
    @Nullable Long pid,
    String url,
    String dataDir,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String postgresUrl) {
  public NodeEntry(
      String id, NodeRole role, String rack, @Nullable Long pid, String url, String dataDir) {
    this(id, role, rack, pid, url, dataDir, null);
  }

  NodeEntry withPostgresUrl(String newUrl) {
    return new NodeEntry(id, role, rack, pid, url, dataDir, newUrl);
  }

  @Nullable Integer findPostgresPort() {
    return postgresUrl == null ? null : URI.create(postgresUrl).getPort();
  }

  NodeEntry withPid(long newPid) {
    return new NodeEntry(id, role, rack, newPid, url, dataDir, postgresUrl);
  }

  NodeEntry withDataDir(String newDataDir) {
    return new NodeEntry(id, role, rack, pid, url, newDataDir, postgresUrl);
  }

  NodeEntry withUrl(String newUrl) {
    return new NodeEntry(id, role, rack, pid, newUrl, dataDir, postgresUrl);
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
        : listBoundEndpoints();
  }

  /** Leaves out a broker's migration port. */
  List<Endpoint> listBoundEndpoints() {
    return Stream.of(getEndpoint().port(), getTransportPort(), findPostgresPort())
        .filter(Objects::nonNull)
        .map(getEndpoint()::withPort)
        .toList();
  }
}
