package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.NodeConfig;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses the client settings for a job's source or sink. Credentials go only to the servers that
 * the gateway's configuration names with them, never to another address in a job file.
 */
public final class EndpointSettings {
  private static final String SERVERS_KEY = "bootstrap.servers";

  private record ExternalCluster(Set<String> servers, Map<String, Object> properties) {}

  private final NodeConfig config;
  private final List<ExternalCluster> clusters;

  /** Each file holds the client properties of one cluster, with its {@code bootstrap.servers}. */
  public EndpointSettings(NodeConfig config, List<Path> externalConfigFiles) {
    this.config = config;
    this.clusters = externalConfigFiles.stream().map(EndpointSettings::readCluster).toList();
  }

  public KafkaClientSettings chooseSettings(KafkaEndpoint endpoint) {
    String servers = endpoint.bootstrapServers();
    if (servers == null) {
      return KafkaClientSettings.fromNodeConfig(config);
    }
    Map<String, Object> properties = new HashMap<>();
    clusters.stream()
        .filter(cluster -> cluster.servers.containsAll(parseServers(servers)))
        .findFirst()
        .ifPresent(cluster -> properties.putAll(cluster.properties));
    properties.put(SERVERS_KEY, servers);
    return new KafkaClientSettings(properties);
  }

  private static ExternalCluster readCluster(Path file) {
    Map<String, Object> properties = KafkaClientSettings.readProperties(file);
    if (!(properties.get(SERVERS_KEY) instanceof String servers)) {
      throw new ConfigurationException(
          "external-kafka-config=%s has no %s; list the servers that may receive its credentials"
              .formatted(file, SERVERS_KEY));
    }
    return new ExternalCluster(parseServers(servers), properties);
  }

  private static Set<String> parseServers(String servers) {
    return Arrays.stream(servers.toLowerCase(Locale.ROOT).split(",", -1))
        .map(String::strip)
        .collect(Collectors.toSet());
  }
}
