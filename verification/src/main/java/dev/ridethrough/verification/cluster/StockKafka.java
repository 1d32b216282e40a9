package dev.ridethrough.verification.cluster;

import dev.ridethrough.verification.Waits;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/**
 * An unmodified Apache Kafka on loopback, run from this module's class path. Every broker is a
 * controller too.
 */
public final class StockKafka implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String HOST = "127.0.0.1";

  private final Path directory;
  private final int basePort;
  private final int brokerCount;
  private final Map<String, String> overrides;
  private final String clusterId;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();

  /**
   * Starts nothing.
   *
   * @param basePort the first of two ports for each broker
   * @param overrides replace the brokers' properties
   */
  public StockKafka(Path directory, int basePort, int brokerCount, Map<String, String> overrides) {
    this(directory, basePort, brokerCount, overrides, Uuid.randomUuid().toString());
  }

  public StockKafka(
      Path directory,
      int basePort,
      int brokerCount,
      Map<String, String> overrides,
      String clusterId) {
    this.clusterId = clusterId;
    this.directory = directory;
    this.basePort = basePort;
    this.brokerCount = brokerCount;
    this.overrides = overrides;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public String getBootstrapServers() {
    return IntStream.range(0, brokerCount)
        .mapToObj(this::formatAddress)
        .collect(Collectors.joining(","));
  }

  /** Returns the brokers, each in a rack of its own. */
  public List<Node> listNodes() {
    return IntStream.range(0, brokerCount)
        .mapToObj(
            index -> {
              Process process = processes.get(index);
              return new Node(
                  formatId(index),
                  Role.KAFKA,
                  "rack-" + index,
                  process == null ? 0 : process.pid(),
                  URI.create("kafka://" + formatAddress(index)),
                  directory.resolve(formatId(index)),
                  1);
            })
        .toList();
  }

  /** Starts the dead brokers, and returns once all listen. */
  public void startAllBrokers() {
    IntStream.range(0, brokerCount).parallel().forEach(this::spawnBroker);
    IntStream.range(0, brokerCount).forEach(index -> waitForPort(basePort + index));
  }

  /**
   * Starts a broker if it is dead. It listens only once there is a quorum, which this does not wait
   * for.
   */
  void startBroker(int index) {
    spawnBroker(index);
    waitForPort(basePort + brokerCount + index);
  }

  /** Kills all brokers. They can be started again. */
  @Override
  public void close() {
    // For a dead process, onExit may wait for another one that has reused its ID.
    processes.values().stream()
        .filter(Process::isAlive)
        .forEach(process -> process.destroyForcibly().onExit().join());
  }

  private void spawnBroker(int index) {
    // Process.isAlive stays true until the JVM has reaped a killed broker.
    if (listNodes().get(index).isAlive()) {
      return;
    }
    try {
      Path logDirectory = Files.createDirectories(directory.resolve("logs"));
      Path configFile = directory.resolve(formatId(index) + ".properties");
      try (Writer writer = Files.newBufferedWriter(configFile)) {
        createProperties(index).store(writer, null);
      }
      if (Files.notExists(directory.resolve(formatId(index), "log", "meta.properties"))) {
        List<String> format =
            buildCommand(
                "kafka.tools.StorageTool",
                "format",
                "--cluster-id=" + clusterId,
                "--config=" + configFile);
        Commands.runCommand(format, Map.of()).requireSuccess();
      }
      processes.put(
          index,
          new ProcessBuilder(buildCommand("kafka.Kafka", configFile.toString()))
              .redirectErrorStream(true)
              .redirectOutput(
                  Redirect.appendTo(logDirectory.resolve(formatId(index) + ".out").toFile()))
              .start());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Properties createProperties(int index) throws IOException {
    Properties properties = new Properties();
    try (InputStream defaults = StockKafka.class.getResourceAsStream("kafka.properties")) {
      properties.load(defaults);
    }
    properties.put("node.id", Integer.toString(index));
    properties.put("broker.rack", "rack-" + index);
    properties.put("log.dirs", directory.resolve(formatId(index), "log").toString());
    properties.put(
        "listeners",
        "BROKER://%s,CONTROLLER://%s"
            .formatted(formatAddress(index), formatAddress(brokerCount + index)));
    properties.put(
        "controller.quorum.voters",
        IntStream.range(0, brokerCount)
            .mapToObj(voter -> voter + "@" + formatAddress(brokerCount + voter))
            .collect(Collectors.joining(",")));
    for (String prefix : List.of("default", "offsets.topic", "transaction.state.log")) {
      properties.put(prefix + ".replication.factor", Integer.toString(Math.min(3, brokerCount)));
    }
    properties.put("transaction.state.log.min.isr", Integer.toString(Math.min(2, brokerCount)));
    properties.putAll(overrides);
    return properties;
  }

  private static List<String> buildCommand(String... arguments) {
    // Kafka's SystemTime must precede the runtime's replacement of it.
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .sorted(Comparator.comparing(entry -> !entry.contains("kafka-clients")))
            .collect(Collectors.joining(File.pathSeparator));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx1g", "-XX:ActiveProcessorCount=4", "-cp", classPath));
    command.addAll(List.of(arguments));
    return command;
  }

  private static void waitForPort(int port) {
    Waits.waitUntil(
        "Kafka on port=" + port,
        TIMEOUT,
        () -> {
          try (Socket _ = new Socket(InetAddress.ofLiteral(HOST), port)) {
            return true;
          } catch (IOException _) {
            return false;
          }
        });
  }

  private String formatAddress(int portIndex) {
    return HOST + ":" + (basePort + portIndex);
  }

  private static String formatId(int index) {
    return "kafka-" + index;
  }
}
