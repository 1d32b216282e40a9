package dev.ridethrough.runtime.node;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Refuses the options with which earlier releases kept their log in Apache Kafka. */
public final class KafkaLogCheck {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  private KafkaLogCheck() {}

  /** {@code cause} names the option that selects Kafka. */
  public static ConfigurationException createRefusal(String cause) {
    return new ConfigurationException(
        cause
            + ", but this release keeps its log only on its own brokers; copy the log to them with"
            + " `ridethrough log import` (see docs/upgrade.md). For the Kafka of a source or sink,"
            + " use --external-kafka-config");
  }

  public static ConfigurationException createRefusal(Endpoint kafkaServer) {
    return createRefusal("bootstrap server %s is Apache Kafka".formatted(kafkaServer));
  }

  /**
   * Halts the process if the first bootstrap server to respond is Kafka. With credentials, earlier
   * releases used Kafka only with {@code --kafka-config}, so no probe is needed.
   */
  public static void startProbes(NodeConfig config) {
    if (config.credentials() == null) {
      AtomicBoolean hasResponse = new AtomicBoolean();
      for (Endpoint server : Endpoint.parseEndpoints(config.bootstrapServers())) {
        Thread.startVirtualThread(() -> probeServer(server, hasResponse));
      }
    }
  }

  private static void probeServer(Endpoint server, AtomicBoolean hasResponse) {
    while (!hasResponse.get()) {
      ServerProbe.Protocol protocol = ServerProbe.detectProtocol(server, null);
      if (protocol == ServerProbe.Protocol.UNKNOWN || protocol == ServerProbe.Protocol.NONE) {
        LockSupport.parkNanos(PROBE_INTERVAL.toNanos());
      } else if (!hasResponse.getAndSet(true) && protocol == ServerProbe.Protocol.KAFKA) {
        ProcessExit.haltAfterFailure(createRefusal(server));
      }
    }
  }
}
