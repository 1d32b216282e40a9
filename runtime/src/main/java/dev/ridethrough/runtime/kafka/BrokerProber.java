package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.node.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.common.Node;

/**
 * Measures the round trips to Kafka's brokers, each on a virtual thread, with a request that needs
 * no permission.
 */
final class BrokerProber implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final long IDLE_INTERVAL_MILLIS = 1_000;
  private static final long URGENT_INTERVAL_MILLIS = 20;

  private record Probe(ProbeHistory history, Thread thread) {}

  private final Admin admin;
  private final Clock clock;
  private final Map<Integer, Probe> probes = new HashMap<>();
  private volatile boolean isUrgent;

  BrokerProber(KafkaClientSettings settings, Clock clock) {
    this.clock = clock;
    admin = Admin.create(settings.raiseTimeouts(TIMEOUT).createAdminProperties());
  }

  /** Probes continuously instead of once a second. */
  void setUrgent(boolean urgent) {
    if (urgent != isUrgent) {
      isUrgent = urgent;
      probes.values().forEach(probe -> LockSupport.unpark(probe.thread()));
    }
  }

  /** Returns the broker's history, and starts probing it at the first call. */
  ProbeHistory getHistory(Node broker) {
    return probes
        .computeIfAbsent(
            broker.id(),
            id -> {
              ProbeHistory history = new ProbeHistory();
              return new Probe(history, Thread.startVirtualThread(() -> probeBroker(id, history)));
            })
        .history();
  }

  @Override
  public void close() {
    probes.values().forEach(probe -> probe.thread().interrupt());
    admin.close(Duration.ZERO);
  }

  private void probeBroker(int brokerId, ProbeHistory history) {
    while (!Thread.currentThread().isInterrupted()) {
      long startMillis = clock.getMonotonicMillis();
      try {
        var options =
            new DescribeFeaturesOptions().nodeId(brokerId).timeoutMs((int) TIMEOUT.toMillis());
        admin.describeFeatures(options).featureMetadata().get();
        history.recordAnswer(startMillis, clock.getMonotonicMillis());
      } catch (ExecutionException _) {
        // The missing answer makes the broker unhealthy.
      } catch (InterruptedException _) {
        return;
      }
      LockSupport.parkNanos(
          TimeUnit.MILLISECONDS.toNanos(isUrgent ? URGENT_INTERVAL_MILLIS : IDLE_INTERVAL_MILLIS));
    }
  }
}
