package dev.ridethrough.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.Endpoint;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node in cluster.json.
 *
 * @param pid the node's latest JVM, which may have exited; null if it has never started
 * @param postgresUrl a gateway's libpq URI; null for other roles
 * @param threadCount the workers in the process, each with a transport port; null for one
 */
public record NodeEntry(
    String id,
    NodeRole role,
    String rack,
    @Nullable Long pid,
    String url,
    String dataDir,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String postgresUrl,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer threadCount) {
  public NodeEntry(
      String id, NodeRole role, String rack, @Nullable Long pid, String url, String dataDir) {
    this(id, role, rack, pid, url, dataDir, null, null);
  }

  int countThreads() {
    return Objects.requireNonNullElse(threadCount, 1);
  }

  NodeEntry withThreadCount(int newCount) {
    return new NodeEntry(
        id, role, rack, pid, url, dataDir, postgresUrl, newCount == 1 ? null : newCount);
  }

  NodeEntry withPostgresUrl(String newUrl) {
    return new NodeEntry(id, role, rack, pid, url, dataDir, newUrl, threadCount);
  }

  @Nullable Integer findPostgresPort() {
    return postgresUrl == null ? null : URI.create(postgresUrl).getPort();
  }

  NodeEntry withPid(long newPid) {
    return new NodeEntry(id, role, rack, newPid, url, dataDir, postgresUrl, threadCount);
  }

  NodeEntry withDataDir(String newDataDir) {
    return new NodeEntry(id, role, rack, pid, url, newDataDir, postgresUrl, threadCount);
  }

  NodeEntry withUrl(String newUrl) {
    return new NodeEntry(id, role, rack, pid, newUrl, dataDir, postgresUrl, threadCount);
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
    return Stream.of(
            Stream.of(getEndpoint().port()),
            IntStream.range(0, countThreads()).mapToObj(index -> getTransportPort() + index),
            Stream.ofNullable(findPostgresPort()))
        .flatMap(ports -> ports)
        .map(getEndpoint()::withPort)
        .toList();
  }
}
