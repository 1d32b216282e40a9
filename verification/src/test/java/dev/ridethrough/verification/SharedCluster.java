package dev.ridethrough.verification;

import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.KafkaUse;
import dev.ridethrough.verification.cluster.LocalCluster;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One default cluster for all integration tests that inject no faults. It starts on first use and
 * ends with the JVM. Tests use unique job names, delete their jobs and never close it.
 */
public final class SharedCluster {
  private static final AtomicInteger JOB_COUNT = new AtomicInteger();
  private static LocalCluster cluster;

  private SharedCluster() {}

  public static synchronized LocalCluster getCluster() {
    if (cluster == null) {
      cluster = LocalCluster.startCluster(ClusterOptions.DEFAULT.withKafka(KafkaUse.ENDPOINTS));
    }
    return cluster;
  }

  /** Returns a job name that no other test uses. */
  public static String createJobName(String prefix) {
    return prefix + "_" + JOB_COUNT.incrementAndGet();
  }
}
