package dev.ridethrough.cli.cluster;

import dev.ridethrough.runtime.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** Asks nodes whether they are ready. */
final class ReadinessProbe implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final HttpClient httpClient;

  ReadinessProbe(ClusterDescriptor cluster) {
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
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(node.url() + "/readyz")).timeout(TIMEOUT).build();
    try {
      return httpClient.send(request, BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
