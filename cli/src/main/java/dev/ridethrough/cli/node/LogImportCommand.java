package dev.ridethrough.cli.node;

import dev.ridethrough.cli.config.ExternalKafkaOption;
import dev.ridethrough.migration.LogImport;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.security.Credentials;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link LogImport} in the foreground. */
@Command(
    name = "import",
    description = {
      "Copies the log that an earlier release kept in your Kafka to new brokers.",
      "No gateway or worker may run. It changes nothing in Kafka, and can be repeated."
    })
final class LogImportCommand implements Runnable {
  @Option(
      names = "--kafka-bootstrap-servers",
      paramLabel = "HOST:PORT",
      split = ",",
      required = true,
      description = "The Kafka that holds the log.")
  private List<Endpoint> kafkaServers;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Client properties for that Kafka, such as its SASL settings.")
  private @Nullable Path kafkaConfigFile;

  @Option(
      names = "--bootstrap-servers",
      paramLabel = "HOST:PORT",
      split = ",",
      required = true,
      description = "The new brokers.")
  private List<Endpoint> brokers;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The credentials of the brokers, if they have any.")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--host",
      defaultValue = "127.0.0.1",
      description = "Name or address by which the brokers reach this machine.")
  private String host;

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      description = "What to bind. Default: --host.")
  private @Nullable String listenHost;

  @Option(
      names = "--transport-port",
      paramLabel = "PORT",
      description = "Port for the brokers' replies; 0 is any free port.")
  private int transportPort;

  @Option(
      names = "--stopped-gateways",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Old gateways that this machine cannot reach, and that you have stopped.")
  private List<Endpoint> stoppedGateways = List.of();

  @Mixin private ExternalKafkaOption externalKafka;

  @Override
  public void run() {
    NodeConfig config =
        new NodeConfig(
            "import",
            "import",
            new Endpoint(Objects.requireNonNullElse(listenHost, host), transportPort),
            new Endpoint(host, transportPort),
            transportPort,
            Endpoint.joinEndpoints(brokers),
            credentialsDirectory == null
                ? null
                : Credentials.loadCredentials(credentialsDirectory));
    if (config.advertise().isLoopback() && !brokers.stream().allMatch(Endpoint::isLoopback)) {
      throw new ConfigurationException(
          "the brokers cannot reply to host=%s; name this machine with --host".formatted(host));
    }
    if (!Collections.disjoint(brokers, kafkaServers)) {
      throw new ConfigurationException(
          "bootstrap-servers=%s names Kafka; list the new brokers instead"
              .formatted(config.bootstrapServers()));
    }

    LogImport.importLog(
        config,
        KafkaClientSettings.fromConnection(Endpoint.joinEndpoints(kafkaServers), kafkaConfigFile),
        new EndpointSettings(config.bootstrapServers(), externalKafka.listFiles()),
        stoppedGateways);
    System.out.println("The log is imported. Start the gateways and workers.");
  }
}
