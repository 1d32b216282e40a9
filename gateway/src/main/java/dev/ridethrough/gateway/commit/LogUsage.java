package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.UUID;
import java.util.function.LongConsumer;

/** One gateway's estimate of a job's input log size, and of the brokers' free disk space. */
final class LogUsage {
  static final long POLL_INTERVAL_MILLIS = 2_000;

  /** The appends in flight are estimated as this many polling intervals, for other gateways too. */
  private static final int IN_FLIGHT_INTERVAL_COUNT = 4;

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
  private final NodeEnvironment environment;
  private final String inputTopic;

  private long logBytes;
  private long usableBytes = Long.MAX_VALUE;
  private long quorumUsableBytes = Long.MAX_VALUE;
  private long appendedBytes;
  private long previousAppendedBytes;

  LogUsage(NodeEnvironment environment, UUID jobId) {
    this.environment = environment;
    inputTopic = Topics.getInput(jobId, 0).topic();
  }

  void addAppendedBytes(long byteCount) {
    logBytes += byteCount;
    appendedBytes += byteCount;
  }

  /** Returns the size of one replica. */
  long getLogBytes() {
    return logBytes;
  }

  /** See {@link Log#getUsableBytes}. */
  long getUsableBytes() {
    return usableBytes;
  }

  /** See {@link Log#getQuorumUsableBytes}. */
  long getQuorumUsableBytes() {
    return quorumUsableBytes;
  }

  long estimateInFlightBytes() {
    return IN_FLIGHT_INTERVAL_COUNT * Math.max(appendedBytes, previousAppendedBytes);
  }

  void pollSizeIfDue() {
    if (sizePoller.tryStartInterval()) {
      previousAppendedBytes = appendedBytes;
      appendedBytes = 0;
      environment
          .log()
          .getTopicBytes(
              inputTopic,
              sizePoller.createCallback(byteCount -> logBytes = byteCount + appendedBytes));
    }
  }

  void pollSizeAndDisksIfDue() {
    pollSizeIfDue();
    if (diskPoller.tryStartInterval()) {
      Log log = environment.log();
      log.getUsableBytes(diskPoller.createCallback(byteCount -> usableBytes = byteCount));
      log.getQuorumUsableBytes(
          diskPoller.createCallback(byteCount -> quorumUsableBytes = byteCount));
    }
  }
}
