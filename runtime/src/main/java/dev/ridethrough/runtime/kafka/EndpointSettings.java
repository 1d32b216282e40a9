package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.registry.RegistryConnection;
import dev.ridethrough.runtime.registry.SchemaRegistry;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the client settings for a job's source or sink. Credentials go only to the servers that
 * the gateway's configuration names with them, never to another address in a job file.
 */
public final class EndpointSettings {
  private static final String SERVERS_KEY = "bootstrap.servers";

  private static final String DEFAULT_KEY = "ridethrough.default";

  private record ExternalCluster(
      Set<String> servers,
      Map<String, Object> properties,
      boolean isDefault,
      RegistryConnection registry) {}

  private final Set<String> brokers;
  private final List<ExternalCluster> clusters;
  private final RegistryConnection anonymousRegistry = new RegistryConnection(Map::of);

  /**
   * @param bootstrapServers this cluster's own brokers
   * @param externalConfigFiles each has the client properties of one Kafka cluster, with its {@code
   *     bootstrap.servers}
   */
  public EndpointSettings(String bootstrapServers, List<Path> externalConfigFiles) {
    this.brokers = parseServers(bootstrapServers);
    this.clusters = readClusters(externalConfigFiles);
  }

  /** Throws {@link ConfigurationException} if a gateway would refuse these files at its start. */
  public static void checkConfigFiles(List<Path> externalConfigFiles) {
    readClusters(externalConfigFiles);
  }

  private static List<ExternalCluster> readClusters(List<Path> files) {
    List<ExternalCluster> clusters = files.stream().map(EndpointSettings::readCluster).toList();
    if (clusters.stream().filter(ExternalCluster::isDefault).count() > 1) {
      throw new ConfigurationException(
          "several files of external-kafka-config have %s=true".formatted(DEFAULT_KEY));
    }
    return clusters;
  }

  /**
   * Throws {@link ConfigurationException} if {@code endpoint} names no servers, and there is no
   * default.
   */
  public KafkaClientSettings chooseSettings(KafkaEndpoint endpoint) {
    String servers = endpoint.bootstrapServers();
    if (servers == null || namesOurBrokers(servers)) {
      return chooseDefaultSettings(endpoint);
    }
    Map<String, Object> properties = new HashMap<>();
    clusters.stream()
        .filter(cluster -> cluster.servers.containsAll(parseServers(servers)))
        .findFirst()
        .ifPresent(cluster -> properties.putAll(cluster.properties));
    properties.put(SERVERS_KEY, servers);
    return new KafkaClientSettings(properties);
  }

  /** Returns a new client of the source's schema registry, or null if it names none. */
  public @Nullable SchemaResolver findSchemaRegistry(
      SourcePlan source, ObjLongConsumer<String> schemaBinder) {
    KafkaEndpoint endpoint = source.kafka();
    if (endpoint == null || endpoint.schemaRegistry() == null) {
      return null;
    }
    List<String> urls = RegistryConnection.parseUrls(endpoint.schemaRegistry());
    RegistryConnection connection =
        clusters.stream()
            .map(ExternalCluster::registry)
            .filter(registry -> registry.appliesTo(urls))
            .findFirst()
            .orElse(anonymousRegistry);
    return new SchemaRegistry(source, urls, connection, schemaBinder, System::nanoTime);
  }

  /** Returns whether a job that names {@code servers} connects only to configured ones. */
  public boolean isConfiguredCluster(String servers) {
    return namesOurBrokers(servers)
        || clusters.stream()
            .anyMatch(cluster -> cluster.servers.containsAll(parseServers(servers)));
  }

  public boolean isConfiguredRegistry(String urls) {
    return clusters.stream()
        .anyMatch(cluster -> cluster.registry.appliesTo(RegistryConnection.parseUrls(urls)));
  }

  /** The brokers of release 0.1.0 were Kafka, so a job may name them. */
  private boolean namesOurBrokers(String servers) {
    return brokers.containsAll(parseServers(servers));
  }

  private KafkaClientSettings chooseDefaultSettings(KafkaEndpoint endpoint) {
    Optional<ExternalCluster> cluster =
        clusters.stream().filter(ExternalCluster::isDefault).findFirst();
    if (cluster.isPresent()) {
      return new KafkaClientSettings(cluster.get().properties);
    }
    throw new ConfigurationException(
        ("topic=%s has no bootstrap_servers, or names this cluster's brokers, which are not Kafka;"
             + " name its servers in the job file, or give the gateways an --external-kafka-config"
             + " file with %s=true")
            .formatted(endpoint.topic(), DEFAULT_KEY));
  }

  private static ExternalCluster readCluster(Path file) {
    Map<String, Object> properties =
        KafkaClientSettings.readProperties("external-kafka-config", file);
    if (!(properties.get(SERVERS_KEY) instanceof String servers)) {
      throw new ConfigurationException(
          "external-kafka-config=%s has no %s; list the servers that may receive its credentials"
              .formatted(file, SERVERS_KEY));
    }
    String isDefault = Objects.toString(properties.remove(DEFAULT_KEY), "false").strip();
    if (!isDefault.equals("true") && !isDefault.equals("false")) {
      throw new ConfigurationException(
          "external-kafka-config=%s has %s=%s; expected true or false"
              .formatted(file, DEFAULT_KEY, isDefault));
    }
    try {
      return new ExternalCluster(
          parseServers(servers),
          properties,
          isDefault.equals("true"),
          new RegistryConnection(
              () -> KafkaClientSettings.readProperties("external-kafka-config", file)));
    } catch (KafkaException e) {
      throw new ConfigurationException(
          "external-kafka-config=%s: %s".formatted(file, KafkaErrors.describeCauses(e)), e);
    }
  }

  private static Set<String> parseServers(String servers) {
    return Arrays.stream(servers.toLowerCase(Locale.ROOT).split(",", -1))
        .map(String::strip)
        .collect(Collectors.toSet());
  }
}
