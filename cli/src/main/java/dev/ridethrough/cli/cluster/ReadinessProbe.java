package dev.ridethrough.cli.cluster;

import dev.ridethrough.cli.broker.BrokerTopology;
import dev.ridethrough.cli.broker.ReplicaStatus;
import dev.ridethrough.runtime.config.LogSwitch;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.RetryingAdmin;
import dev.ridethrough.runtime.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Asks nodes whether they are ready. A broker is ready once it is in sync on all partitions. */
final class ReadinessProbe implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final BrokerTopology topology;
  private final HttpClient httpClient;
  private final @Nullable RetryingAdmin retryingAdmin;

  ReadinessProbe(ClusterDescriptor cluster) {
    Credentials credentials = cluster.settings().loadCredentials();
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (credentials != null) {
      builder.sslContext(credentials.getSslContext());
    }
    topology = cluster.createTopology();
    httpClient = builder.build();
    retryingAdmin =
        LogSwitch.usesStore()
            ? null
            : new RetryingAdmin(
                KafkaClientSettings.fromConnection(cluster.bootstrapServers(), credentials, null));
  }

  boolean isReady(NodeEntry node) throws InterruptedException {
    try {
      return node.url().startsWith("kafka:") ? isBrokerReady(node) : isHttpReady(node);
    } catch (IOException | ExecutionException | TimeoutException _) {
      return false;
    }
  }

  private boolean isBrokerReady(NodeEntry node)
      throws InterruptedException, ExecutionException, TimeoutException {
    int nodeId = topology.getNodeId(node.getEndpoint());
    return Ports.isListening(node.getEndpoint())
        && Objects.requireNonNull(retryingAdmin)
            .submitCall(admin -> ReplicaStatus.fetchStatus(admin, topology, nodeId))
            .get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .inSync();
  }

  private boolean isHttpReady(NodeEntry node) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(node.url() + "/readyz")).timeout(TIMEOUT).build();
    return httpClient.send(request, BodyHandlers.discarding()).statusCode() == 200;
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
    if (retryingAdmin != null) {
      retryingAdmin.close();
    }
  }
}
