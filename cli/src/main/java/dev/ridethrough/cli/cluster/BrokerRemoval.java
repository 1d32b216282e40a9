package dev.ridethrough.cli.cluster;

import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Checks that the cluster no longer needs a broker's directory. */
final class BrokerRemoval {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

  /** A gateway may learn of a removal shortly after another one has answered it. */
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(3);

  private BrokerRemoval() {}

  /**
   * Asks this machine's gateways, or else {@code otherUrls}, and throws unless the broker is
   * removed.
   */
  static void requireRemoved(ClusterDescriptor cluster, String brokerId, List<URI> otherUrls)
      throws InterruptedException {
    RidethroughClient client = createClient(cluster, otherUrls);
    if (!Polling.waitUntil(METADATA_TIMEOUT, () -> isRemoved(client.listBrokers(), brokerId))) {
      throw new ConfigurationException(
          "%s is still a member of the cluster, which may need its records; run `ridethrough brokers remove %1$s` first"
              .formatted(brokerId));
    }
    // The list omits a removed broker once it has stopped, but so does that of any other cluster.
    if (cluster.listNodes(NodeRole.GATEWAY).isEmpty()
        && !hasBootstrapServer(client.listBrokers(), cluster)) {
      throw new ConfigurationException(
          ("url=%s may be of another cluster, because it lists no broker of bootstrap-servers=%s;"
                  + " if all of those were replaced, give `cluster join` a current one too")
              .formatted(otherUrls, cluster.bootstrapServers()));
    }
  }

  private static boolean hasBootstrapServer(List<JsonNode> brokers, ClusterDescriptor cluster) {
    return brokers.stream()
        .map(
            broker ->
                Endpoint.parseEndpoint(URI.create(broker.path("url").asString()).getAuthority()))
        .anyMatch(cluster.listBootstrapServers()::contains);
  }

  private static boolean isRemoved(List<JsonNode> brokers, String brokerId) {
    return !brokers.isEmpty()
        && brokers.stream()
            .filter(broker -> broker.path("id").asString().equals(brokerId))
            .allMatch(broker -> broker.path("state").asString().equals("removed"));
  }

  private static RidethroughClient createClient(ClusterDescriptor cluster, List<URI> otherUrls) {
    List<URI> localUrls =
        cluster.listNodes(NodeRole.GATEWAY).stream().map(node -> URI.create(node.url())).toList();
    if (localUrls.isEmpty() && otherUrls.isEmpty()) {
      throw new ConfigurationException(
          "this machine has no gateway to confirm that the broker is removed; name one with --url");
    }
    try {
      ClientOptions options =
          ClusterWarmUp.loadCredentials(cluster.settings().credentialsDir())
              .createClientOptions(localUrls.isEmpty() ? otherUrls : localUrls);
      return new RidethroughClient(options.setRetryTimeout(RETRY_TIMEOUT));
    } catch (IOException | IllegalArgumentException cause) {
      throw new ConfigurationException("cannot call a gateway: " + cause, cause);
    }
  }
}
