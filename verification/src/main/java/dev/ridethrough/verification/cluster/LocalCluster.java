package dev.ridethrough.verification.cluster;

import dev.ridethrough.generator.Credentials;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A cluster of real processes, driven through {@code ./ridethrough} and cluster.json alone. Closing
 * it, or the JVM's exit, kills the nodes, copies their logs to target/cluster-logs and deletes the
 * data directory.
 */
public final class LocalCluster implements AutoCloseable {
  private static final int KAFKA_PORT_OFFSET = 450;

  private final ClusterOptions options;
  private final PortRange ports = PortRange.reserveRange();
  private final Path dataDirectory;
  private final Path kafkaDirectory;
  private final int basePort;
  private final StockKafka kafka;
  private final Map<URI, ApiClient> clients = new ConcurrentHashMap<>();
  private final AtomicBoolean closed = new AtomicBoolean();

  private LocalCluster(ClusterOptions options, @Nullable Path kafkaParentDirectory) {
    this.options = options;
    this.dataDirectory = Directories.createTemporaryDirectory(options.parentDirectory());
    basePort = Objects.requireNonNullElse(options.basePort(), ports.getBasePort());
    int kafkaBrokerCount = options.kafkaUse() == KafkaUse.ENDPOINTS ? 1 : 0;
    kafkaDirectory =
        kafkaParentDirectory == null
            ? dataDirectory
            : Directories.createTemporaryDirectory(kafkaParentDirectory);
    kafka =
        new StockKafka(kafkaDirectory, basePort + KAFKA_PORT_OFFSET, kafkaBrokerCount, Map.of());
  }

  /** Returns once the cluster is ready. */
  public static LocalCluster startCluster(ClusterOptions options) {
    return startCluster(options, null);
  }

  /** Kafka's data goes below {@code kafkaParentDirectory}, or else beside that of the nodes. */
  public static LocalCluster startCluster(
      ClusterOptions options, @Nullable Path kafkaParentDirectory) {
    LocalCluster cluster = new LocalCluster(options, kafkaParentDirectory);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    try {
      cluster.startAllNodes();
      return cluster;
    } catch (RuntimeException | AssertionError failure) {
      cluster.close();
      throw failure;
    }
  }

  /** Runs {@code cluster start}, which resumes with all data after {@link #stopAllNodes}. */
  public void startAllNodes() {
    kafka.startAllBrokers();
    List<String> arguments = new ArrayList<>(options.extraArguments());
    arguments.add("--workers=" + options.workerCount());
    arguments.add("--racks=" + options.rackCount());
    arguments.add("--gateways=" + options.gatewayCount());
    arguments.add("--brokers=" + options.brokerCount());
    arguments.add("--base-port=" + basePort);
    if (options.kafkaUse() == KafkaUse.ENDPOINTS) {
      arguments.add("--external-kafka-config=" + writeExternalKafkaConfig());
    }
    if (options.usesTls()) {
      if (Files.notExists(getCredentialsDirectory())) {
        Commands.runCli("credentials", "create", getCredentialsDirectory().toString())
            .requireSuccess();
      }
      arguments.add("--credentials=" + getCredentialsDirectory());
    }
    runClusterCommand("start", arguments, Map.of()).requireSuccess();
  }

  /** Runs {@code cluster stop}. */
  public void stopAllNodes() {
    runClusterCommand("stop", List.of(), Map.of()).requireSuccess();
    kafka.close();
  }

  /** Runs {@code cluster start-node}. */
  public void startNode(String nodeId) {
    int kafkaIndex = kafka.listNodes().stream().map(Node::id).toList().indexOf(nodeId);
    if (kafkaIndex >= 0) {
      kafka.startBroker(kafkaIndex);
    } else {
      runClusterCommand("start-node", List.of(nodeId), Map.of()).requireSuccess();
    }
  }

  /** Runs {@code cluster start-node} for all {@code nodes} concurrently. */
  public void startNodes(List<Node> nodes) {
    nodes.stream()
        .map(
            node ->
                CompletableFuture.runAsync(() -> startNode(node.id()), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Runs {@code cluster SUBCOMMAND --data-dir DIR ARGUMENTS} with extra environment variables. */
  public Commands.Result runClusterCommand(
      String subcommand, List<String> arguments, Map<String, String> environment) {
    List<String> all =
        new ArrayList<>(List.of("cluster", subcommand, "--data-dir", dataDirectory.toString()));
    all.addAll(arguments);
    return Commands.runCommand(Commands.buildCliCommand(all), environment);
  }

  /** Sends SIGKILL to all {@code nodes} together and waits until they have exited. */
  public void killNodes(List<Node> nodes) {
    List<Node> running = listRunningNodes(nodes);
    running.forEach(node -> ProcessHandle.of(node.pid()).ifPresent(ProcessHandle::destroyForcibly));
    Waits.waitUntil(
        "exit of " + running,
        Duration.ofSeconds(60),
        () -> running.stream().noneMatch(Node::isAlive));
  }

  /** Kills {@code nodes}, and deletes their directories. */
  public void destroyNodes(List<Node> nodes) {
    killNodes(nodes);
    nodes.forEach(node -> Directories.deleteTree(node.dataDirectory()));
  }

  /**
   * Kills all nodes, and deletes the brokers' proof that their disks are current, as a reboot does.
   */
  public void cutPower() {
    killNodes(listNodes().stream().filter(node -> node.role() != Role.KAFKA).toList());
    try (Stream<Path> files = Files.list(dataDirectory.resolve("witness"))) {
      files.toList().forEach(Directories::deleteTree);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Sends SIGSTOP to all {@code nodes} together. */
  public void pauseNodes(List<Node> nodes) {
    sendSignal("-STOP", nodes);
  }

  /** Sends SIGCONT to all {@code nodes} together. */
  public void resumeNodes(List<Node> nodes) {
    sendSignal("-CONT", nodes);
  }

  public void killNode(String nodeId) {
    killNodes(List.of(getNode(nodeId)));
  }

  public void pauseNode(String nodeId) {
    pauseNodes(List.of(getNode(nodeId)));
  }

  public void resumeNode(String nodeId) {
    resumeNodes(List.of(getNode(nodeId)));
  }

  public List<Node> listNodes() {
    return Stream.concat(
            kafka.listNodes().stream(),
            readDescriptor().get("nodes").valueStream().map(Node::parseNode))
        .toList();
  }

  public List<Node> listNodes(Role role) {
    return listNodes().stream().filter(node -> node.role() == role).toList();
  }

  /** Returns the nodes of every role in {@code rack}, such as "rack-0", without a user's Kafka. */
  public List<Node> listRackNodes(String rack) {
    return listNodes().stream()
        .filter(node -> node.rack().equals(rack) && node.role() != Role.KAFKA)
        .toList();
  }

  public List<Node> listRackWorkers(String rack) {
    return listRackNodes(rack).stream().filter(node -> node.role() == Role.WORKER).toList();
  }

  public Node getNode(String nodeId) {
    return listNodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("cluster.json has no nodeId=" + nodeId));
  }

  /** Returns a client of the gateway with this index, from 0. */
  public ApiClient getGateway(int index) {
    return getClient(listNodes(Role.GATEWAY).get(index));
  }

  /** Returns a client of any node but Kafka's. */
  public ApiClient getClient(Node node) {
    return clients.computeIfAbsent(node.url(), url -> new ApiClient(url, readCredentials()));
  }

  /** Returns the administrator's credentials. */
  public Credentials readCredentials() {
    if (!options.usesTls()) {
      return Credentials.NONE;
    }
    try {
      String token = Files.readString(getCredentialsDirectory().resolve("admin.token"));
      return new Credentials(
          Credentials.parseToken(token), getCredentialsDirectory().resolve("ca.pem"));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public List<URI> listGatewayUrls() {
    return listNodes(Role.GATEWAY).stream().map(Node::url).toList();
  }

  /** Returns all gateways as the value of the CLI's {@code --url} option. */
  public String formatGatewayUrls() {
    return listGatewayUrls().stream().map(URI::toString).collect(Collectors.joining(","));
  }

  public String getBootstrapServers() {
    return readDescriptor().get("bootstrap_servers").asString();
  }

  /** Returns the bootstrap servers of the Kafka that {@link ClusterOptions#kafkaUse} asks for. */
  public String getKafkaServers() {
    return kafka.getBootstrapServers();
  }

  /** Returns the lines of the nodes' logs that contain {@code text}. */
  public List<String> findLogLines(String text) {
    return Directories.findLogLines(dataDirectory.resolve("logs"), text);
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  @Override
  public synchronized void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    try (ports) {
      kafka.close();
      if (Files.exists(dataDirectory.resolve("cluster.json"))) {
        killNodes(listNodes());
      }
      Path logDirectory = Commands.findRepositoryRoot().resolve("target/cluster-logs");
      Directories.copyProcessLogs(dataDirectory, logDirectory.resolve(dataDirectory.getFileName()));
    } finally {
      Stream.of(dataDirectory, kafkaDirectory).distinct().forEach(Directories::deleteTree);
    }
  }

  private Path getCredentialsDirectory() {
    return dataDirectory.resolve("credentials");
  }

  private Path writeExternalKafkaConfig() {
    try {
      return Files.write(
          dataDirectory.resolve("external-kafka.properties"),
          List.of("bootstrap.servers=" + getKafkaServers(), "ridethrough.default=true"));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private JsonNode readDescriptor() {
    return Json.MAPPER.readTree(dataDirectory.resolve("cluster.json"));
  }

  /** Returns the current entries of {@code nodes}, whose process IDs may be out of date. */
  private List<Node> listRunningNodes(List<Node> nodes) {
    List<String> nodeIds = nodes.stream().map(Node::id).toList();
    return listNodes().stream()
        .filter(node -> nodeIds.contains(node.id()) && node.isAlive())
        .toList();
  }

  private void sendSignal(String signal, List<Node> nodes) {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill \"$@\"", "kill", signal));
    listRunningNodes(nodes).forEach(node -> command.add(Long.toString(node.pid())));
    Commands.runCommand(command, Map.of()).requireSuccess();
  }
}
