package dev.ridethrough.runtime.node;

import dev.ridethrough.broker.BrokerLog;
import dev.ridethrough.broker.store.BlockClient;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.config.NodeConfig;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.KafkaLog;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Connects a worker or gateway to our brokers or to a user's Kafka. A Kafka configuration file
 * means Kafka, and credentials without one mean our brokers. With neither, the first server to
 * answer decides.
 */
final class LogConnection implements Agent, AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  private final NodeConfig config;
  private final NodeIdentity.Role role;
  private final EventLoop eventLoop;
  private final Transport transport;
  private final MemoryPool memory;
  private final DeferredLog log;
  private final CompletableFuture<ServerProbe.Protocol> detectedProtocol =
      new CompletableFuture<>();
  private volatile @Nullable BrokerLog brokerLog;
  private volatile @Nullable KafkaLog kafkaLog;

  LogConnection(
      NodeConfig config,
      NodeIdentity.Role role,
      EventLoop eventLoop,
      Transport transport,
      MemoryPool memory) {
    this.memory = memory;
    this.config = config;
    this.role = role;
    this.eventLoop = eventLoop;
    this.transport = transport;
    log = new DeferredLog(eventLoop, BlockClient.FETCH_LIMIT_BYTES);
    if (config.kafkaConfigFile() != null) {
      connectKafka();
    } else if (config.credentials() != null) {
      connectBrokers();
    } else {
      for (Endpoint server : Endpoint.parseEndpoints(config.bootstrapServers())) {
        Thread.startVirtualThread(() -> probeServer(server));
      }
    }
  }

  Log getLog() {
    return log;
  }

  @Nullable BrokerLog findBrokerLog() {
    return brokerLog;
  }

  @Override
  public int doWork() {
    BrokerLog client = brokerLog;
    return client == null ? 0 : client.doWork();
  }

  @Override
  public void close() {
    detectedProtocol.complete(ServerProbe.Protocol.UNKNOWN);
    KafkaLog client = kafkaLog;
    if (client != null) {
      client.close();
    }
  }

  private void probeServer(Endpoint server) {
    while (!detectedProtocol.isDone()) {
      ServerProbe.Protocol protocol = ServerProbe.detectProtocol(server, null);
      if (protocol == ServerProbe.Protocol.UNKNOWN) {
        LockSupport.parkNanos(PROBE_INTERVAL.toNanos());
      } else if (detectedProtocol.complete(protocol)) {
        eventLoop.execute(
            protocol == ServerProbe.Protocol.KAFKA ? this::connectKafka : this::connectBrokers);
      }
    }
  }

  private void connectKafka() {
    KafkaLog client =
        new KafkaLog(KafkaClientSettings.fromNodeConfig(config), eventLoop, eventLoop::wakeUp);
    if (role == NodeIdentity.Role.GATEWAY) {
      client.markClockConfirmed();
      client.startReassigner(new SystemClock());
    }
    kafkaLog = client;
    log.setDelegate(client);
  }

  private void connectBrokers() {
    BrokerLog client =
        new BrokerLog(
            BrokerPorts.listTransportAddresses(config),
            config.rack(),
            new SystemClock(),
            new SplittableRandom(new SecureRandom().nextLong()),
            transport,
            memory);
    brokerLog = client;
    log.setDelegate(client);
  }
}
