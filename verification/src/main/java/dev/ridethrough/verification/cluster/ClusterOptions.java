package dev.ridethrough.verification.cluster;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster.
 *
 * @param basePort the first port, or null for a free range
 * @param parentDirectory where the temporary data directory is created
 * @param extraArguments appended to {@code cluster start}
 * @param usesTls whether the cluster gets new credentials
 */
public record ClusterOptions(
    int workerCount,
    int rackCount,
    int gatewayCount,
    int brokerCount,
    @Nullable Integer basePort,
    Path parentDirectory,
    List<String> extraArguments,
    KafkaUse kafkaUse,
    boolean usesTls) {

  /** The defaults of {@code cluster start}: 3 workers, 3 racks, 2 gateways and 3 brokers. */
  public static final ClusterOptions DEFAULT = ofSize(3, 3, 2, 3);

  public ClusterOptions(
      int workerCount,
      int rackCount,
      int gatewayCount,
      int brokerCount,
      @Nullable Integer basePort,
      Path parentDirectory,
      List<String> extraArguments) {
    this(
        workerCount,
        rackCount,
        gatewayCount,
        brokerCount,
        basePort,
        parentDirectory,
        extraArguments,
        KafkaUse.NONE,
        false);
  }

  public static ClusterOptions ofSize(
      int workerCount, int rackCount, int gatewayCount, int brokerCount) {
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    return new ClusterOptions(
        workerCount, rackCount, gatewayCount, brokerCount, null, parentDirectory, List.of());
  }

  public ClusterOptions withExtraArguments(String... arguments) {
    return new ClusterOptions(
        workerCount,
        rackCount,
        gatewayCount,
        brokerCount,
        basePort,
        parentDirectory,
        List.of(arguments),
        kafkaUse,
        usesTls);
  }

  public ClusterOptions withKafka(KafkaUse use) {
    return new ClusterOptions(
        workerCount,
        rackCount,
        gatewayCount,
        brokerCount,
        basePort,
        parentDirectory,
        extraArguments,
        use,
        usesTls);
  }
}
