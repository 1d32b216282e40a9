package dev.ridethrough.benchmarks.flink;

import dev.ridethrough.benchmarks.support.CpuSet;
import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.KafkaUse;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.job.JobShape;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** What both engines share: the data, the cores, the broker and the warm-up. */
final class ComparisonOptions {
  static final long PANE_MILLIS = 10_000;
  static final long WATERMARK_DELAY_MILLIS = 500;
  static final JobShape GRIDWELL_SHAPE = new JobShape(PANE_MILLIS, 300_000, ErrorBudget.DEFAULT);

  /** The first event time of a filled log. It starts a long window and a period of the readings. */
  static final long BACKFILL_START_MILLIS = 1_500_000_000_000L;

  private static final int ENGINE_CPU_COUNT = 8;

  @Option(names = "--meters", description = "Number of meters; at least 200,000.")
  int meterCount = 9_000_000;

  @Option(names = "--meter-order", description = "One of ${COMPLETION-CANDIDATES}.")
  BaselineReadings.MeterOrder meterOrder = BaselineReadings.MeterOrder.RANDOM;

  @Option(names = "--rate", description = "Readings per second of event time in a filled log.")
  long backfillRate = 2_000_000;

  @Option(names = "--live-rate", description = "Readings per second in the recovery comparison.")
  long liveRate = 8_000_000;

  @Option(
      names = "--live-long-window",
      converter = DurationConverter.class,
      description = "Length of the long windows in the recovery comparison.")
  Duration liveLongWindow = Duration.ofMinutes(1);

  @Option(
      names = "--warm-up",
      converter = DurationConverter.class,
      description = "Minimum time under load before either engine is measured.")
  Duration warmUp = Duration.ofSeconds(25);

  @Option(names = "--base-port", description = "First of 200 ports.")
  private int basePort = 21_000;

  @Option(names = "--data-dir", description = "Where temporary directories are created.")
  private Path parentDirectory = ClusterOptions.DEFAULT.parentDirectory();

  private final CpuSet allCpus = CpuSet.readAllowedCpus();

  /** Returns the CPUs of the TaskManagers, or of the workers and the gateway. */
  CpuSet getEngineCpus() {
    return allCpus.selectLast(ENGINE_CPU_COUNT);
  }

  /** Returns the CPUs of the broker, the JobManager and this process. */
  CpuSet getSupportCpus() {
    CpuSet supportCpus = allCpus.removeCpus(getEngineCpus());
    if (supportCpus.cpus().isEmpty()) {
      throw new IllegalStateException(
          "the comparison needs more than %d CPUs, but has only %s"
              .formatted(ENGINE_CPU_COUNT, allCpus.formatList()));
    }
    return supportCpus;
  }

  int getFlinkPort() {
    return basePort + 100;
  }

  JobShape getLiveShape() {
    return new JobShape(PANE_MILLIS, liveLongWindow.toMillis(), ErrorBudget.DEFAULT);
  }

  /**
   * Starts one broker, one gateway and the workers, each worker in its own rack. As Flink's JVMs
   * do, the launcher sees only the engine's CPUs, from which it chooses the JVM options.
   */
  LocalCluster startCluster(int workerCount, List<String> arguments) {
    getEngineCpus().confineProcess(ProcessHandle.current().pid());
    return startCluster(workerCount, arguments, KafkaUse.NONE);
  }

  /** Starts a cluster with a Kafka broker, which is the only node that Flink needs. */
  LocalCluster startKafkaCluster() {
    releaseHarness();
    return startCluster(1, List.of(), KafkaUse.ENDPOINTS);
  }

  private LocalCluster startCluster(int workerCount, List<String> arguments, KafkaUse kafkaUse) {
    LocalCluster cluster =
        LocalCluster.startCluster(
            new ClusterOptions(workerCount, workerCount, 1, 1, basePort, parentDirectory, arguments)
                .withKafka(kafkaUse));
    releaseHarness();
    getSupportCpus().confineNodes(cluster.listNodes(Role.BROKER));
    getSupportCpus().confineNodes(cluster.listNodes(Role.KAFKA));
    getEngineCpus().confineNodes(cluster.listNodes(Role.GATEWAY));
    getEngineCpus().confineNodes(cluster.listNodes(Role.WORKER));
    return cluster;
  }

  /** Keeps this process off the engine's CPUs while the engine is measured. */
  void confineHarness() {
    getSupportCpus().confineProcess(ProcessHandle.current().pid());
  }

  void releaseHarness() {
    allCpus.confineProcess(ProcessHandle.current().pid());
  }
}
