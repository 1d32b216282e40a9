package dev.ridethrough.cli.cluster;

import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.cli.config.ExternalKafkaOption;
import dev.ridethrough.cli.config.SecurityOptions;
import dev.ridethrough.cli.node.FaultToleranceOption;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.node.KafkaLogCheck;
import dev.ridethrough.runtime.node.ServerProbe;
import dev.ridethrough.runtime.security.Credentials;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code cluster start} and {@code cluster join} share. */
final class LaunchOptions {
  private static final int DEFAULT_BASE_PORT = 8100;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Worker processes to run; may grow later.")
  private @Nullable Integer workerCount;

  /**
   * A process compiles its code once for all its workers. The default is 1, because a crash or a
   * collection stops all of them. See journal/worker-threads.md.
   */
  @Option(
      names = "--worker-threads",
      paramLabel = "N",
      description = "Workers in each new worker process; each can use one core. Default: 1.")
  private @Nullable Integer workerThreadCount;

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways to run; may grow later.")
  private @Nullable Integer gatewayCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "First port. A broker takes three, any other node two, and each further worker thread"
              + " one. Default: "
              + DEFAULT_BASE_PORT)
  private @Nullable Integer basePort;

  @Option(names = "--worker-java-options", paramLabel = "OPTIONS", description = "Such as -Xmx2g.")
  private @Nullable String workerJavaOptions;

  @Option(names = "--gateway-java-options", paramLabel = "OPTIONS")
  private @Nullable String gatewayJavaOptions;

  @Option(names = "--broker-java-options", paramLabel = "OPTIONS")
  private @Nullable String brokerJavaOptions;

  @Mixin private ExternalKafkaOption externalKafka;

  @Mixin private SecurityOptions security;
  @Mixin private FaultToleranceOption faultTolerance;

  /** Returns the given fault tolerance, or else the default. */
  int getFaultTolerance() {
    return faultTolerance.findRackCount().orElse(FaultTolerance.DEFAULT_RACK_COUNT);
  }

  int getBasePort() {
    return Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT);
  }

  LaunchSettings createSettings(String host, String listenHost) {
    security.refuseKafkaConfig();
    Credentials credentials = security.loadCredentials();
    return new LaunchSettings(
        host,
        listenHost,
        credentials == null ? null : credentials.getDirectory().toString(),
        null,
        externalKafka.formatFiles(),
        mergeJavaOptions(Map.of()),
        faultTolerance.findRackCount().orElse(null));
  }

  /** Adds the gateways and workers to a new cluster. */
  ClusterDescriptor addNodes(
      ClusterDescriptor cluster, int defaultGatewayCount, int defaultWorkerCount) {
    refuseKafkaLog(cluster);
    ClusterDescriptor grown =
        new ClusterLayout(cluster)
            .growRole(
                NodeRole.GATEWAY, Objects.requireNonNullElse(gatewayCount, defaultGatewayCount))
            .growWorkers(
                Objects.requireNonNullElse(workerCount, defaultWorkerCount), workerThreadCount)
            .buildDescriptor();
    createSettings(cluster.settings().host(), cluster.settings().listenHost())
        .checkKafkaFiles(grown);
    return grown;
  }

  /** Applies what may change in an existing cluster: more nodes, JVM options and file paths. */
  ClusterDescriptor updateCluster(ClusterDescriptor cluster) {
    LaunchSettings stored = cluster.settings();
    LaunchSettings given = createSettings(stored.host(), stored.listenHost());
    if (stored.credentialsDir() == null && given.credentialsDir() != null) {
      throw new ConfigurationException(
          "this cluster was created without --credentials, and cannot change to TLS");
    }
    warnIfIgnored("base-port", basePort, cluster.basePort());
    ClusterDescriptor grown = addNodes(cluster, 0, 0);
    warnIfIgnored("gateways", gatewayCount, grown.listNodes(NodeRole.GATEWAY).size());
    warnIfIgnored("workers", workerCount, grown.listNodes(NodeRole.WORKER).size());
    if (!grown.listNodes(NodeRole.WORKER).isEmpty()) {
      warnIfIgnored(
          "worker-threads",
          workerThreadCount,
          grown.listNodes(NodeRole.WORKER).getLast().countThreads());
    }
    if (stored.kafkaConfigFile() != null) {
      System.err.printf(
          "warning: dropped the stored kafka-config=%s, because this cluster has built-in"
              + " brokers%n",
          stored.kafkaConfigFile());
    }
    int raisedTolerance = Math.max(stored.getFaultTolerance(), given.getFaultTolerance());
    warnIfIgnored("fault-tolerance", given.faultTolerance(), raisedTolerance);
    return grown.withSettings(
        new LaunchSettings(
            stored.host(),
            stored.listenHost(),
            given.credentialsDir() == null ? stored.credentialsDir() : given.credentialsDir(),
            null,
            externalKafka.isGiven()
                ? given.externalKafkaConfigFiles()
                : stored.externalKafkaConfigFiles(),
            mergeJavaOptions(stored.javaOptions()),
            raisedTolerance > stored.getFaultTolerance()
                ? given.faultTolerance()
                : stored.faultTolerance()));
  }

  /** Throws before cluster.json is rewritten, so the earlier release can still open it. */
  private void refuseKafkaLog(ClusterDescriptor cluster) {
    if (!cluster.listNodes(NodeRole.BROKER).isEmpty()) {
      return;
    }
    // The stored directory may be gone if another one is given.
    Credentials givenCredentials = security.loadCredentials();
    Credentials credentials =
        givenCredentials == null ? cluster.settings().loadCredentials() : givenCredentials;
    for (Endpoint server : cluster.listBootstrapServers()) {
      ServerProbe.Protocol protocol = ServerProbe.detectProtocol(server, credentials);
      if (protocol == ServerProbe.Protocol.HTTP) {
        return;
      }
      if (protocol == ServerProbe.Protocol.KAFKA) {
        throw KafkaLogCheck.createRefusal(server);
      }
    }
    if (cluster.settings().kafkaConfigFile() instanceof String file) {
      throw KafkaLogCheck.createRefusal(
          "the stored kafka-config=%s selects Kafka as the log".formatted(file));
    }
  }

  static void warnIfIgnored(String optionName, @Nullable Object givenValue, Object storedValue) {
    if (givenValue != null && !givenValue.equals(storedValue)) {
      System.err.printf(
          "warning: ignoring %s=%s; the existing cluster has %s%n",
          optionName, givenValue, storedValue);
    }
  }

  private Map<String, String> mergeJavaOptions(Map<String, String> storedOptions) {
    Map<String, String> options = new TreeMap<>(storedOptions);
    for (NodeRole role : NodeRole.values()) {
      String givenOptions =
          switch (role) {
            case BROKER -> brokerJavaOptions;
            case GATEWAY -> gatewayJavaOptions;
            case WORKER -> workerJavaOptions;
          };
      if (givenOptions != null) {
        options.put(role.getCommandName(), givenOptions);
      }
    }
    return options;
  }
}
