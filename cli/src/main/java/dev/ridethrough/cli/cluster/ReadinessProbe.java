package dev.ridethrough.cli.cluster;

import dev.ridethrough.runtime.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Asks nodes whether they are ready. */
final class ReadinessProbe implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final HttpClient httpClient;
  private final Duration timeout;

  ReadinessProbe(ClusterDescriptor cluster) {
    this(cluster, TIMEOUT);
  }

  ReadinessProbe(ClusterDescriptor cluster, Duration timeout) {
    this.timeout = timeout;
    Credentials credentials = cluster.settings().loadCredentials();
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (credentials != null) {
      builder.sslContext(credentials.getSslContext());
    }
    httpClient = builder.build();
  }

  boolean isReady(NodeEntry node) throws InterruptedException {
    try {
      return httpClient.send(createRequest(node), BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }

  /** Probes concurrently, because every node's probe times out while the log is down. */
  List<NodeEntry> listReadyNodes(List<NodeEntry> nodes) {
    Map<NodeEntry, CompletableFuture<Boolean>> outcomes = new HashMap<>();
    for (NodeEntry node : nodes) {
      outcomes.put(
          node,
          httpClient
              .sendAsync(createRequest(node), BodyHandlers.discarding())
              .handle((response, _) -> response != null && response.statusCode() == 200));
    }
    return nodes.stream()
        .filter(node -> Objects.requireNonNull(outcomes.get(node)).join())
        .toList();
  }

  private HttpRequest createRequest(NodeEntry node) {
    return HttpRequest.newBuilder(URI.create(node.url() + "/readyz")).timeout(timeout).build();
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
