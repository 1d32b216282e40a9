package dev.ridethrough.cli.cluster;

import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.security.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What all nodes of one directory share. It holds the paths of secrets, never the secrets.
 *
 * @param host the name under which other nodes and clients reach this machine
 * @param listenHost the address that the nodes bind
 * @param kafkaConfigFile stored only by an earlier release whose log was in Kafka
 * @param externalKafkaConfigFiles the comma-separated files for the gateways
 * @param javaOptions the user's JVM options, by the role's command name
 * @param faultTolerance the brokers' option, or null for the default
 */
public record LaunchSettings(
    String host,
    String listenHost,
    @Nullable String credentialsDir,
    @Nullable String kafkaConfigFile,
    @Nullable String externalKafkaConfigFiles,
    Map<String, String> javaOptions,
    @Nullable Integer faultTolerance) {
  static final String LOOPBACK_HOST = "127.0.0.1";

  public static final LaunchSettings LOOPBACK = createLoopback(Map.of());

  public static LaunchSettings createLoopback(Map<String, String> javaOptions) {
    return new LaunchSettings(LOOPBACK_HOST, LOOPBACK_HOST, null, null, null, javaOptions, null);
  }

  String getJavaOptions(NodeRole role) {
    return javaOptions.getOrDefault(role.getCommandName(), "");
  }

  int getFaultTolerance() {
    return Objects.requireNonNullElse(faultTolerance, FaultTolerance.DEFAULT_RACK_COUNT);
  }

  String formatUrl(int port) {
    return (credentialsDir == null ? "http://" : "https://") + new Endpoint(host, port);
  }

  /** Throws if a node of {@code cluster} would refuse one of the Kafka properties files. */
  void checkKafkaFiles(ClusterDescriptor cluster) {
    EndpointSettings.checkConfigFiles(
        externalKafkaConfigFiles == null || cluster.listNodes(NodeRole.GATEWAY).isEmpty()
            ? List.of()
            : Stream.of(externalKafkaConfigFiles.split(",")).map(Path::of).toList());
  }

  @Nullable Credentials loadCredentials() {
    return credentialsDir == null ? null : Credentials.loadCredentials(Path.of(credentialsDir));
  }
}
