package dev.ridethrough.benchmarks.store;

import static dev.ridethrough.benchmarks.Scenario.computeRatio;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.history.Distribution;
import dev.ridethrough.verification.run.Progress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Open-loop appends and one reader on three real brokers, without a job. */
@Command(
    name = "block-store",
    description = "The brokers' CPU for each GB of input, and the delays with one broker frozen.")
public final class StoreBenchmark implements Callable<Integer> {
  private static final String TOPIC = "benchmark.input";
  private static final long RETENTION_MILLIS = 10_000;
  private static final long IDLE_MILLIS = 4_000;
  private static final int FROZEN_SECONDS = 5;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Measured from the time at which each append was due. */
  private record Delays(Distribution appendMs, Distribution readMs) {}

  @Option(names = "--partitions", description = "Each burst appends one record to each partition.")
  private int partitionCount = 6;

  @Option(names = "--record-bytes", description = "Size of a record.")
  private int recordBytes = 235_000;

  @Option(names = "--bytes-per-second", description = "Input rate.")
  private long bytesPerSecond = 27_000_000;

  @Option(names = "--seconds", description = "Duration of the warm-up, and of the measurement.")
  private int durationSeconds = 20;

  @Option(names = "--base-port", description = "First port of the cluster.")
  private @Nullable Integer basePort;

  private final Map<Long, Long> appendDelaysMillis = new ConcurrentHashMap<>();
  private final Map<Long, Long> readDelaysMillis = new ConcurrentHashMap<>();
  private final AtomicLong violationCount = new AtomicLong();
  private byte[] template = new byte[0];
  private long nextRecordId;

  @Override
  public Integer call() throws IOException {
    template = new byte[recordBytes];
    new SplittableRandom().nextBytes(template);
    Map<String, @Nullable Object> report = new LinkedHashMap<>();
    report.put("scenario", "block-store");
    ClusterOptions options =
        new ClusterOptions(
            3, 3, 1, 3, basePort, ClusterOptions.DEFAULT.parentDirectory(), List.of());
    try (LocalCluster cluster = LocalCluster.startCluster(options);
        LogClient writer = new LogClient(cluster.getBootstrapServers(), "rack-1");
        LogClient reader = new LogClient(cluster.getBootstrapServers(), "rack-0")) {
      TopicSpec topic = new TopicSpec(TOPIC, partitionCount, false);
      writer.submitCall(log -> log.createTopics(List.of(topic), Callback.ignoreOutcome()));
      for (int index = 0; index < partitionCount; index++) {
        reader.readPartition(new LogPartition(TOPIC, index), 0, this::checkRecord);
      }
      runLoad(writer, durationSeconds);
      List<Node> brokers = cluster.listNodes(Role.BROKER);
      Map<String, Double> busyCores =
          measureCores(brokers, () -> report.put("no_fault", runLoad(writer, durationSeconds)));
      Map<String, Double> idleCores =
          measureCores(brokers, () -> Waits.sleepUntil(System.currentTimeMillis() + IDLE_MILLIS));
      reportCpu(report, busyCores, idleCores);
      cluster.pauseNodes(brokers.subList(0, 1));
      long frozenMillis = System.currentTimeMillis();
      report.put("frozen_broker", runLoad(writer, FROZEN_SECONDS));
      long recordCount = readDelaysMillis.size() / partitionCount;
      report.put(
          "catch_up_mb_per_second",
          Stream.generate(() -> measureCatchUp(reader, frozenMillis, recordCount))
              .limit(3)
              .toList());
    }
    report.put("violation_count", violationCount.get());
    return Progress.printReport(report);
  }

  /** Returns once every record has been acknowledged and read. */
  private Delays runLoad(LogClient writer, int seconds) {
    appendDelaysMillis.clear();
    readDelaysMillis.clear();
    long intervalNanos = (long) (1e9 * partitionCount * recordBytes / bytesPerSecond);
    long burstCount = seconds * 1_000_000_000L / intervalNanos;
    long startNanos = System.nanoTime();
    long nextTrimMillis = 0;
    for (long burstIndex = 0; burstIndex < burstCount; burstIndex++) {
      long dueNanos = startNanos + burstIndex * intervalNanos;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long firstRecordId = nextRecordId;
      nextRecordId += partitionCount;
      writer.submitCall(log -> appendBurst(log, firstRecordId, dueNanos));
      long nowMillis = System.currentTimeMillis();
      if (nowMillis >= nextTrimMillis) {
        nextTrimMillis = nowMillis + 1_000;
        InputPosition end = new InputPosition(0, nowMillis - RETENTION_MILLIS);
        writer.submitCall(
            log -> log.trimInput(new LogPartition(TOPIC, 0), end, Callback.ignoreOutcome()));
      }
    }
    Waits.waitUntil(
        "all appends and reads",
        TIMEOUT,
        () ->
            Math.min(appendDelaysMillis.size(), readDelaysMillis.size())
                == burstCount * partitionCount);
    return new Delays(summarizeDelays(appendDelaysMillis), summarizeDelays(readDelaysMillis));
  }

  private void appendBurst(Log log, long firstRecordId, long dueNanos) {
    for (int index = 0; index < partitionCount; index++) {
      long recordId = firstRecordId + index;
      log.appendRecord(
          new LogPartition(TOPIC, index),
          System.currentTimeMillis(),
          ByteBuffer.wrap(template.clone()).putLong(recordId).putLong(dueNanos).array(),
          Log.AppendMode.IMMEDIATE,
          Callback.of(
              _ -> appendDelaysMillis.put(recordId, (System.nanoTime() - dueNanos) / 1_000_000),
              _ -> violationCount.incrementAndGet()));
    }
  }

  private void checkRecord(LogRecord record) {
    ByteBuffer value = ByteBuffer.wrap(record.buffer(), record.startIndex(), record.byteCount());
    readDelaysMillis.putIfAbsent(
        value.getLong(), (System.nanoTime() - value.getLong()) / 1_000_000);
    if (!value.equals(ByteBuffer.wrap(template).position(2 * Long.BYTES))) {
      violationCount.incrementAndGet();
    }
  }

  /** Reads one partition's share of the latest load again, and returns MB/s from the opening on. */
  private long measureCatchUp(LogClient reader, long startMillis, long recordCount) {
    readDelaysMillis.clear();
    reader.closeCursors();
    AtomicLong endNanos = new AtomicLong();
    long startNanos = System.nanoTime();
    Consumer<LogRecord> timer = _ -> endNanos.set(System.nanoTime());
    reader.readPartition(new LogPartition(TOPIC, 0), startMillis, timer.andThen(this::checkRecord));
    Waits.waitUntil("the catch-up", TIMEOUT, () -> readDelaysMillis.size() == recordCount);
    reader.closeCursors();
    return recordCount * recordBytes * 1_000 / (endNanos.get() - startNanos);
  }

  /** The store's figure leaves out what other threads take without input, mostly for heartbeats. */
  private void reportCpu(
      Map<String, @Nullable Object> report,
      Map<String, Double> busyCores,
      Map<String, Double> idleCores) {
    double gigabytesPerSecond = bytesPerSecond / 1e9;
    Map<String, @Nullable Object> byThread = new TreeMap<>();
    double totalCores = 0;
    double storeCores = 0;
    for (Map.Entry<String, Double> thread : busyCores.entrySet()) {
      String name = thread.getKey();
      double cores =
          thread.getValue() - (name.startsWith("store") ? 0 : idleCores.getOrDefault(name, 0.0));
      totalCores += thread.getValue();
      storeCores += cores;
      if (cores / gigabytesPerSecond >= 0.05) {
        byThread.put(name, computeRatio(cores, gigabytesPerSecond));
      }
    }
    report.put("broker_cpu_seconds_per_gb", computeRatio(totalCores, gigabytesPerSecond));
    report.put("store_cpu_seconds_per_gb", computeRatio(storeCores, gigabytesPerSecond));
    report.put("store_cpu_seconds_per_gb_by_thread", byThread);
  }

  /**
   * Returns the cores that each kind of thread, JIT compilers apart, uses during {@code action}.
   */
  private static Map<String, Double> measureCores(List<Node> nodes, Runnable action)
      throws IOException {
    Map<String, Double> startSeconds = readCpuSecondsByThread(nodes);
    long startNanos = System.nanoTime();
    action.run();
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    Map<String, Double> cores = readCpuSecondsByThread(nodes);
    cores.keySet().removeIf(name -> name.contains("Compiler"));
    cores.replaceAll(
        (name, seconds) ->
            Math.max(0, seconds - startSeconds.getOrDefault(name, 0.0)) / elapsedSeconds);
    return cores;
  }

  /** Adds up the threads whose names differ only in digits. */
  private static Map<String, Double> readCpuSecondsByThread(List<Node> nodes) throws IOException {
    Map<String, Double> cpuSeconds = new HashMap<>();
    for (Node node : nodes) {
      try (Stream<Path> tasks = Files.list(Path.of("/proc", Long.toString(node.pid()), "task"))) {
        for (Path task : tasks.toList()) {
          try {
            String name = Files.readString(task.resolve("comm")).replaceAll("[-#]*\\d|\\s", "");
            long nanos =
                Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", -1)[0]);
            cpuSeconds.merge(name, nanos / 1e9, Double::sum);
          } catch (NoSuchFileException _) {
            // The thread has ended since the listing.
          }
        }
      }
    }
    return cpuSeconds;
  }

  private static Distribution summarizeDelays(Map<Long, Long> delaysMillis) {
    return Distribution.ofValues(delaysMillis.values().stream().mapToLong(Long::longValue));
  }
}
