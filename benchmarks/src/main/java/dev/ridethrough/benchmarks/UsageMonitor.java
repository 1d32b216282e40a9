package dev.ridethrough.benchmarks;

import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Samples the nodes' CPU time and the workers' counters once a second. A process that has died
 * keeps its last sample, so totals never fall.
 */
final class UsageMonitor implements AutoCloseable {
  /** CPU seconds come from the operating system, the other counters from the workers' metrics. */
  enum Counter {
    BROKER_CPU_SECONDS,
    GATEWAY_CPU_SECONDS,
    WORKER_CPU_SECONDS,
    KAFKA_CPU_SECONDS,
    LIVE_ROWS,
    REPLAY_ROWS,
    BACKUP_BYTES,
    BACKUP_CPU_SECONDS,
    CHECKPOINT_CPU_SECONDS,
    BUSY_SECONDS,

    /** A gauge: the input and checkpoints of the brokers that answer. */
    LOG_BYTES
  }

  /** The totals over all processes at one time. */
  record Sample(long timeMillis, Map<Counter, Double> totals) {
    double getTotal(Counter counter) {
      return totals.getOrDefault(counter, 0.0);
    }

    double getIncrease(Counter counter, Sample earlier) {
      return getTotal(counter) - earlier.getTotal(counter);
    }

    double getSecondsSince(Sample earlier) {
      return (timeMillis - earlier.timeMillis) / 1000.0;
    }
  }

  private record Key(long pid, Counter counter) {}

  private static final Duration METRICS_TIMEOUT = Duration.ofMillis(500);
  private static final List<Counter> WORKER_METRICS =
      List.of(
          Counter.LIVE_ROWS,
          Counter.REPLAY_ROWS,
          Counter.BACKUP_BYTES,
          Counter.BACKUP_CPU_SECONDS,
          Counter.CHECKPOINT_CPU_SECONDS,
          Counter.BUSY_SECONDS);

  private final LocalCluster cluster;
  private final Map<Key, Double> values = new ConcurrentHashMap<>();
  private final List<Sample> samples = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();

  UsageMonitor(LocalCluster cluster) {
    this.cluster = cluster;
    scheduler.scheduleAtFixedRate(this::takeSample, 0, 1, TimeUnit.SECONDS);
  }

  synchronized Sample takeSample() {
    long timeMillis = System.currentTimeMillis();
    values.keySet().removeIf(key -> key.counter() == Counter.LOG_BYTES);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.listNodes().stream()
          .filter(Node::isAlive)
          .forEach(node -> executor.execute(() -> sampleNode(node)));
    }
    Map<Counter, Double> totals = new EnumMap<>(Counter.class);
    values.forEach((key, value) -> totals.merge(key.counter(), value, Double::sum));
    Sample sample = new Sample(timeMillis, totals);
    samples.add(sample);
    return sample;
  }

  double findPeak(Counter counter) {
    return samples.stream().mapToDouble(sample -> sample.getTotal(counter)).reduce(0, Math::max);
  }

  /** Returns the counter's largest increase within {@code span}, from {@code first} on. */
  double findPeakIncrease(Counter counter, Duration span, Sample first) {
    List<Sample> considered =
        samples.stream().filter(sample -> sample.timeMillis() >= first.timeMillis()).toList();
    // The extra half second absorbs the jitter of the sampling times.
    long spanMillis = span.toMillis() + 500;
    return considered.stream()
        .flatMapToDouble(
            start ->
                considered.stream()
                    .filter(end -> end.timeMillis() <= start.timeMillis() + spanMillis)
                    .mapToDouble(end -> end.getIncrease(counter, start)))
        .reduce(0, Math::max);
  }

  @Override
  public void close() {
    scheduler.close();
  }

  private void sampleNode(Node node) {
    ProcessHandle.of(node.pid())
        .flatMap(process -> process.info().totalCpuDuration())
        .ifPresent(
            cpu ->
                values.put(
                    new Key(node.pid(), Counter.valueOf(node.role() + "_CPU_SECONDS")),
                    cpu.toMillis() / 1000.0));
    if (node.role() != Role.WORKER && node.role() != Role.BROKER) {
      return;
    }
    try {
      Map<String, Double> metrics =
          cluster.getClient(node).withTimeout(METRICS_TIMEOUT).fetchMetrics();
      if (node.role() == Role.BROKER) {
        values.put(
            new Key(node.pid(), Counter.LOG_BYTES),
            metrics.getOrDefault("ridethrough_broker_input_bytes", 0.0));
        return;
      }
      for (Counter counter : WORKER_METRICS) {
        String name = "ridethrough_worker_" + counter.name().toLowerCase(Locale.ROOT) + "_total";
        values.put(new Key(node.pid(), counter), Objects.requireNonNull(metrics.get(name), name));
      }
    } catch (UncheckedIOException _) {
      // The node is paused or still starting.
    }
  }
}
