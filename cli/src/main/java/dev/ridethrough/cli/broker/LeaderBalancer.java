package dev.ridethrough.cli.broker;

import dev.ridethrough.runtime.kafka.RetryingAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Gatherers;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes back the leadership of this broker's partitions once it has been in sync for a while. An
 * election stalls clients briefly, so it must not add to the recovery from a failure.
 */
final class LeaderBalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderBalancer.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final int STABLE_CHECK_COUNT = 3;
  private static final Duration BATCH_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_BATCH_COUNT = 30;

  private final RetryingAdmin retryingAdmin;
  private final BrokerTopology topology;
  private final int nodeId;
  private final BrokerDisk disk;
  private final CongestionMonitor monitor;
  private int inSyncCheckCount;

  LeaderBalancer(
      RetryingAdmin retryingAdmin,
      BrokerTopology topology,
      int nodeId,
      BrokerDisk disk,
      CongestionMonitor monitor) {
    this.retryingAdmin = retryingAdmin;
    this.topology = topology;
    this.nodeId = nodeId;
    this.disk = disk;
    this.monitor = monitor;
  }

  void runUntilInterrupted() throws InterruptedException {
    while (true) {
      Thread.sleep(CHECK_INTERVAL);
      try {
        checkReplicas();
      } catch (ExecutionException | IOException e) {
        inSyncCheckCount = 0;
        LOGGER.info("The replica check failed and will be repeated: {}", e.getMessage());
      }
    }
  }

  private void checkReplicas() throws ExecutionException, InterruptedException, IOException {
    ReplicaStatus status =
        retryingAdmin.submitCall(admin -> ReplicaStatus.fetchStatus(admin, topology, nodeId)).get();
    // A broker with an impaired link may be back in sync before the next check.
    inSyncCheckCount = !monitor.takeImpairmentFlag() && status.inSync() ? inSyncCheckCount + 1 : 0;
    if (inSyncCheckCount < STABLE_CHECK_COUNT) {
      return;
    }
    disk.deleteOutdatedLogs();
    if (!status.displacedPartitions().isEmpty()) {
      takeBackPartitions(List.copyOf(status.displacedPartitions()));
    }
    disk.deleteStrayLogs();
  }

  /** Each replica syncs a file for each election, so many at once would delay a window's result. */
  private void takeBackPartitions(List<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    LOGGER.info("Taking back {} partitions", partitions.size());
    int batchSize = Math.ceilDiv(partitions.size(), MAX_BATCH_COUNT);
    for (var batch : partitions.stream().gather(Gatherers.windowFixed(batchSize)).toList()) {
      if (monitor.takeImpairmentFlag()) {
        inSyncCheckCount = 0;
        return;
      }
      retryingAdmin
          .submitCall(
              admin ->
                  admin.electLeaders(ElectionType.PREFERRED, Set.copyOf(batch)).partitions().get())
          .get();
      Thread.sleep(BATCH_INTERVAL);
    }
  }
}
