package dev.ridethrough.cli.node;

import dev.ridethrough.cli.config.SecurityOptions;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.node.KafkaLogCheck;
import dev.ridethrough.runtime.node.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that the three roles share. */
public final class NodeOptions {
  @Option(names = "--id", description = "Unique name of the node. Default: its advertised address.")
  private @Nullable String id;

  @Option(
      names = "--rack",
      defaultValue = "rack-0",
      description = "The failure domain. Replicas and backups are placed in other racks.")
  private String rack;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description =
          "Where to serve HTTP. A broker also binds PORT+6 for messages from other nodes.")
  private Endpoint listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The listen address as other nodes reach it. Default: --listen.")
  private @Nullable Endpoint advertise;

  @Option(
      names = "--transport-port",
      paramLabel = "PORT",
      description =
          "Port of a worker or gateway for messages from other nodes; 0 is any free port.")
  private int transportPort;

  @Option(
      names = "--bootstrap-servers",
      paramLabel = "HOST:PORT",
      split = ",",
      required = true,
      description = "The brokers. The first three found a new cluster, so they need the same list.")
  private List<Endpoint> bootstrapServers;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Where a broker stores the log. Workers and gateways store nothing.")
  private @Nullable Path dataDirectory;

  @Mixin private SecurityOptions security;

  public NodeConfig createConfig() {
    security.refuseKafkaConfig();
    Endpoint advertised = Objects.requireNonNullElse(advertise, listen);
    NodeConfig config =
        new NodeConfig(
            Objects.requireNonNullElse(id, advertised.toString()),
            rack,
            listen,
            advertised,
            transportPort,
            Endpoint.joinEndpoints(bootstrapServers),
            security.loadCredentials());
    if (advertise == null && listen.resolveAddress().getAddress().isAnyLocalAddress()) {
      throw new ConfigurationException(
          "listen=%s is a wildcard address, so --advertise is required".formatted(listen));
    }
    return config;
  }

  /** As {@link #createConfig}, for a worker or gateway, which exits if its brokers are Kafka. */
  NodeConfig createClientConfig() {
    NodeConfig config = createConfig();
    KafkaLogCheck.startProbes(config);
    return config;
  }

  public List<Endpoint> getBootstrapServers() {
    return bootstrapServers;
  }

  public Path requireDataDirectory() {
    if (dataDirectory == null) {
      throw new ConfigurationException("a broker requires --data-dir");
    }
    return dataDirectory.toAbsolutePath();
  }
}
