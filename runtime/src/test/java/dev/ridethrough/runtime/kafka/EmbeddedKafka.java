package dev.ridethrough.runtime.kafka;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/** Unmodified Kafka brokers in this process. Broker 0 starts at once, and is the controller. */
public final class EmbeddedKafka implements AutoCloseable {
  private final Path directory;
  private final String extraProperties;
  private final Uuid clusterId = Uuid.randomUuid();
  private final NavigableMap<Integer, KafkaRaftServer> servers = new TreeMap<>();
  private final String bootstrapServers;
  private final String controllerAddress;

  public EmbeddedKafka(Path directory) throws IOException {
    this(directory, "");
  }

  /** Adds the lines of {@code extraProperties} to each broker's configuration. */
  public EmbeddedKafka(Path directory, String extraProperties) throws IOException {
    this.extraProperties = extraProperties;
    this.directory = directory;
    bootstrapServers = "127.0.0.1:" + findFreePort(30_000);
    controllerAddress = "127.0.0.1:" + findFreePort(31_000);
    startServer(
        0,
        "broker,controller",
        "PLAINTEXT://%s,CONTROLLER://%s".formatted(bootstrapServers, controllerAddress),
        "");
  }

  public String getBootstrapServers() {
    return bootstrapServers;
  }

  /** Returns settings with timeouts that suit a busy machine. */
  public KafkaClientSettings createSettings() {
    return KafkaClientSettings.fromConnection(bootstrapServers, null)
        .raiseTimeouts(Duration.ofSeconds(20));
  }

  public void createTopic(String name, Integer... brokerIds)
      throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(createSettings().createAdminProperties())) {
      admin.createTopics(List.of(new NewTopic(name, Map.of(0, List.of(brokerIds))))).all().get();
    }
  }

  public void startBroker(int brokerId) throws IOException {
    startBroker(brokerId, "");
  }

  /** The lines of {@code ownProperties} override those of all brokers. */
  public void startBroker(int brokerId, String ownProperties) throws IOException {
    startServer(brokerId, "broker", "PLAINTEXT://127.0.0.1:0", ownProperties);
  }

  public void stopBroker(int brokerId) {
    servers.remove(brokerId).shutdown();
  }

  @Override
  public void close() {
    servers.reversed().values().forEach(KafkaRaftServer::shutdown);
  }

  /** Stays below the ephemeral ports, which any connection may take before Kafka binds. */
  private static int findFreePort(int firstPort) throws IOException {
    for (int attempt = 0; ; attempt++) {
      try (ServerSocket socket =
          new ServerSocket(
              firstPort + ThreadLocalRandom.current().nextInt(1_000),
              1,
              InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException e) {
        if (attempt == 100) {
          throw e;
        }
      }
    }
  }

  private void startServer(int nodeId, String roles, String listeners, String ownProperties)
      throws IOException {
    Path configFile =
        Files.writeString(
            directory.resolve(nodeId + ".properties"),
            """
            process.roles=%s
            node.id=%d
            listeners=%s
            controller.listener.names=CONTROLLER
            controller.quorum.voters=0@%s
            auto.create.topics.enable=false
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            broker.heartbeat.interval.ms=200
            log.cleaner.dedupe.buffer.size=8388608
            log.dirs=%s
            """
                    .formatted(
                        roles,
                        nodeId,
                        listeners,
                        controllerAddress,
                        directory.resolve("log-" + nodeId))
                + extraProperties
                + "\n"
                + ownProperties);
    String[] format = {"format", "--cluster-id=" + clusterId, "--config=" + configFile};
    StorageTool.execute(format, new PrintStream(OutputStream.nullOutputStream()));
    KafkaRaftServer server =
        new KafkaRaftServer(
            KafkaConfig.fromProps(Utils.loadProps(configFile.toString())), Time.SYSTEM);
    servers.put(nodeId, server);
    server.startup();
  }
}
