package dev.ridethrough.verification.run;

import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.generator.WorkloadOptions;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.KafkaUse;
import dev.ridethrough.verification.job.JobOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a run on a local cluster. A scenario's constructor changes the defaults. */
public final class TestbedOptions {
  /** How readings reach the job. */
  private enum Source {
    HTTP,
    KAFKA
  }

  @Mixin public final WorkloadOptions workload = new WorkloadOptions();
  @Mixin public final JobOptions job = new JobOptions();

  @Option(names = "--workers", description = "Number of workers.")
  public int workerCount = 6;

  @Option(names = "--worker-threads", description = "Workers in each of those processes.")
  public int workerThreadCount = 1;

  @Option(names = "--racks", description = "Number of racks.")
  public int rackCount = 3;

  @Option(names = "--gateways", description = "Number of gateways.")
  public int gatewayCount = 2;

  @Option(names = "--brokers", description = "Number of brokers.")
  public int brokerCount = 3;

  @Option(
      names = "--fault-tolerance",
      description =
          "Racks that may be lost. 2 raises the racks, brokers, gateways and workers to at least"
              + " 5.")
  public int faultTolerance = 1;

  @Option(
      names = "--source",
      description = "http, or kafka: JSON messages in a broker that is in no rack.")
  private Source source = Source.HTTP;

  @Option(
      names = "--poll-interval",
      converter = DurationConverter.class,
      description = "Pause between two GET requests to one gateway.")
  public Duration pollInterval = Duration.ofSeconds(1);

  @Option(
      names = "--anonymous-producers",
      description = "How many of the producers hold no window open, and race with its closing.")
  public int anonymousProducerCount;

  @Option(
      names = "--unhedged-producers",
      description =
          "How many of the named producers wait for a silent gateway until their timeout.")
  public int unhedgedProducerCount;

  @Option(names = "--base-port", description = "First port (default: a free range).")
  private @Nullable Integer basePort;

  @Option(names = "--data-dir", description = "Where the cluster's temporary directory is created.")
  private Path parentDirectory = ClusterOptions.DEFAULT.parentDirectory();

  @Option(
      names = "--kafka-data-dir",
      description =
          "The same for Kafka, such as /dev/shm, so that it does not share the log's disk.")
  @Nullable Path kafkaParentDirectory;

  @Option(names = "--worker-java-options", description = "Such as -Xmx1g.")
  public @Nullable String workerJavaOptions;

  @Option(names = "--tls", arity = "0..1", description = "Use TLS on every connection.")
  public boolean usesTls;

  /** Omits the warm-up job of {@code cluster start}. */
  public boolean skipsLauncherWarmUp;

  public boolean usesKafkaSource() {
    return source == Source.KAFKA;
  }

  /** Raises the counts of the nodes and racks to what {@code faultTolerance} needs. */
  public void applyFaultTolerance() {
    if (faultTolerance > 1) {
      int minCount = 2 * faultTolerance + 1;
      rackCount = Math.max(rackCount, minCount);
      brokerCount = Math.max(brokerCount, minCount);
      gatewayCount = Math.max(gatewayCount, minCount);
      workerCount = Math.max(workerCount, minCount);
    }
  }

  ClusterOptions createClusterOptions() {
    List<String> arguments = new ArrayList<>();
    if (faultTolerance != 1) {
      arguments.add("--fault-tolerance=" + faultTolerance);
    }
    if (workerThreadCount != 1) {
      arguments.add("--worker-threads=" + workerThreadCount);
    }
    if (skipsLauncherWarmUp) {
      arguments.add("--skip-warm-up");
    }
    if (workerJavaOptions != null) {
      arguments.add("--worker-java-options=" + workerJavaOptions);
    }
    return new ClusterOptions(
        workerCount,
        rackCount,
        gatewayCount,
        brokerCount,
        basePort,
        parentDirectory,
        arguments,
        usesKafkaSource() ? KafkaUse.ENDPOINTS : KafkaUse.NONE,
        usesTls);
  }
}
