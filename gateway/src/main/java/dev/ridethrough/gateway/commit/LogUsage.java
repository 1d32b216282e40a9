package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.LogCapacity;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One gateway's estimate of a job's log size, and of the brokers' free and reserved disk space. */
final class LogUsage {
  static final long POLL_INTERVAL_MILLIS = 2_000;

  /** The appends in flight are estimated as this many polling intervals, for other gateways too. */
  private static final int IN_FLIGHT_INTERVAL_COUNT = 4;

  /** One copy of a topic is spread over at least the brokers' count divided by this. */
  private static final int MAX_REPLICA_COUNT = 5;

  /** Paces one kind of request to the brokers. */
  private final class Poller {
    private long nextTimeMillis = Long.MIN_VALUE;
    private int pendingCount;

    boolean tryStartInterval() {
      long nowMillis = environment.clock().getMonotonicMillis();
      boolean isDue = pendingCount == 0 && nowMillis >= nextTimeMillis;
      if (isDue) {
        nextTimeMillis = nowMillis + POLL_INTERVAL_MILLIS;
      }
      return isDue;
    }

    Callback<Long> createCallback(LongConsumer resultHandler) {
      pendingCount++;
      return Callback.of(
          byteCount -> {
            pendingCount--;
            resultHandler.accept(byteCount);
          },
          _ -> pendingCount--);
    }
  }

  private final Poller sizePoller = new Poller();
  private final Poller diskPoller = new Poller();
  private final Poller tablePoller = new Poller();
  private final NodeEnvironment environment;
  private final Supplier<ClusterState> cluster;
  private final JobState job;
  private final RecoveryReserve recoveryReserve;
  private final Map<Integer, Long> tableBytesByShard = new HashMap<>();
  private final String inputTopic;

  private long logBytes;
  private long usableBytes = Long.MAX_VALUE;
  private long quorumUsableBytes = Long.MAX_VALUE;
  private long releaseBytes;
  private long recoveryBytes;
  private long closedWindowBytes;
  private int brokerCount = 1;
  private long appendedTableBytes;
  private long appendedBytes;
  private long previousAppendedBytes;

  LogUsage(
      NodeEnvironment environment,
      Supplier<ClusterState> cluster,
      JobState job,
      RecoveryReserve recoveryReserve) {
    this.recoveryReserve = recoveryReserve;
    this.environment = environment;
    this.cluster = cluster;
    this.job = job;
    inputTopic = Topics.getInput(job.getId(), 0).topic();
  }

  void addAppendedBytes(long byteCount) {
    logBytes += byteCount;
    appendedBytes += byteCount;
  }

  /** Counts a change of a table until the next polls have measured it. */
  void addTableBytes(int shard, long byteCount) {
    tableBytesByShard.merge(shard, byteCount, Long::sum);
    appendedTableBytes += byteCount;
  }

  /** Returns the size of one replica, with {@link LogCapacity#computeClosedWindowBytes}. */
  long getLogBytes() {
    return logBytes + closedWindowBytes;
  }

  /** See {@link Log#getUsableBytes}. */
  long getUsableBytes() {
    return usableBytes;
  }

  /** See {@link Log#getQuorumUsableBytes}. */
  long getQuorumUsableBytes() {
    return quorumUsableBytes;
  }

  /** Returns the room on one broker for the appends in flight, and for releasing checkpoints. */
  long estimateCommittedBytes() {
    return IN_FLIGHT_INTERVAL_COUNT * Math.max(appendedBytes, previousAppendedBytes)
        + Math.max(computeBrokerShare(releaseBytes), computeRecoveryShare());
  }

  /** Returns the room on one broker for the snapshots that compact the job's tables. */
  long estimateSnapshotBytes() {
    return appendedTableBytes + computeBrokerShare(sumTableBytes());
  }

  void pollTablesIfDue(int shardCount) {
    if (tablePoller.tryStartInterval()) {
      IntStream.range(0, shardCount).forEach(this::pollShard);
    }
  }

  private void pollShard(int shard) {
    environment
        .log()
        .getTopicBytes(
            Topics.getTableShard(job.getId(), shard).topic(),
            tablePoller.createCallback(byteCount -> tableBytesByShard.put(shard, byteCount)));
  }

  private long sumTableBytes() {
    return tableBytesByShard.values().stream().mapToLong(Long::longValue).sum();
  }

  private long computeBrokerShare(long byteCount) {
    return byteCount * MAX_REPLICA_COUNT / Math.max(MAX_REPLICA_COUNT, brokerCount);
  }

  /** The reserve has its own slack, so it counts only the copies that the brokers make. */
  private long computeRecoveryShare() {
    int replicaCount = 2 * environment.log().getFaultTolerance() + 1;
    return recoveryBytes * replicaCount / Math.max(replicaCount, brokerCount);
  }

  /** The count of brokers costs a listing of all topics, so it is read only when it matters. */
  private void recordUsableBytes(long byteCount) {
    usableBytes = byteCount;
    appendedTableBytes = 0;
    long spreadBytes = Math.max(releaseBytes, recoveryBytes) + sumTableBytes();
    if (spreadBytes > 0 && usableBytes / 2 < LogCapacity.DISK_RESERVE_BYTES + spreadBytes) {
      environment.log().getBrokerCount(Callback.of(count -> brokerCount = count, _ -> {}));
    }
  }

  void pollSizeIfDue() {
    if (sizePoller.tryStartInterval()) {
      previousAppendedBytes = appendedBytes;
      appendedBytes = 0;
      closedWindowBytes = LogCapacity.computeClosedWindowBytes(job);
      environment.log().getTopicBytes(inputTopic, sizePoller.createCallback(this::recordLogBytes));
    }
  }

  private void recordLogBytes(long byteCount) {
    logBytes = byteCount + appendedBytes;
    recoveryReserve.recordLogBytes(job, byteCount);
  }

  void pollSizeAndDisksIfDue() {
    pollSizeIfDue();
    if (diskPoller.tryStartInterval()) {
      releaseBytes = LogCapacity.computeReleaseBytes(cluster.get());
      recoveryBytes = recoveryReserve.computeBytes(cluster.get());
      Log log = environment.log();
      log.getUsableBytes(diskPoller.createCallback(this::recordUsableBytes));
      log.getQuorumUsableBytes(
          diskPoller.createCallback(byteCount -> quorumUsableBytes = byteCount));
    }
  }
}
