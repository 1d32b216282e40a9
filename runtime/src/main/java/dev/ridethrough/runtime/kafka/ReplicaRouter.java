package dev.ridethrough.runtime.kafka;

import dev.ridethrough.runtime.kafka.PartitionReader.Route;
import dev.ridethrough.runtime.kafka.PartitionReader.Step;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects the replica for each request of one cursor, and reports the corrupt ones. */
final class ReplicaRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRouter.class);
  static final long RETRY_BACKOFF_MILLIS = 50;
  private static final long CORRUPTION_BACKOFF_MILLIS = 500;
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Counter CORRUPT_FETCHES =
      Counter.builder()
          .name("ridethrough_corrupt_fetches")
          .help("Fetches from the log that found a corrupt or truncated replica")
          .withoutExemplars()
          .register();

  private final TopicPartition partition;

  /** The leader has index 0. */
  private int replicaIndex;

  private int replicaCount = 1;
  private Node replica = Node.noNode();
  private Node backoffReplica = Node.noNode();
  private long backoffEndNanos = System.nanoTime();
  private boolean isLeaderCorrupt;
  private boolean isBlocked;
  private long nextWarningNanos = System.nanoTime();
  private long nextErrorNanos = System.nanoTime();

  ReplicaRouter(TopicPartition partition, int attempt) {
    this.partition = partition;
    replicaIndex = attempt;
  }

  /** Returns one of {@code liveReplicas}, which start with the leader, or null during a backoff. */
  @Nullable Node selectReplica(List<Node> liveReplicas) {
    replicaCount = liveReplicas.size();
    replicaIndex = Math.floorMod(replicaIndex, replicaCount);
    replica = liveReplicas.get(replicaIndex);
    return replica.equals(backoffReplica) && System.nanoTime() - backoffEndNanos < 0
        ? null
        : replica;
  }

  /**
   * Returns whether the last request found the leader still corrupt, after no follower had helped.
   */
  boolean isBlocked() {
    return isBlocked;
  }

  int getReplicaCount() {
    return replicaCount;
  }

  /** Follows a response without records at the selected replica's high watermark. */
  void leaveFollower() {
    if (replicaIndex != 0) {
      replicaIndex++;
    }
  }

  /** Applies the outcome of a request to the selected replica at {@code fetchOffset}. */
  void applyStep(Step step, long fetchOffset) {
    String corruption = step.corruption();
    isBlocked = replicaIndex == 0 && corruption != null && isLeaderCorrupt;
    if (corruption != null) {
      reportCorruption(corruption, fetchOffset);
    }
    if (step.route() == Route.SAME_REPLICA) {
      return;
    }
    if (step.route() == Route.LEADER) {
      replicaIndex = 0;
      backoffReplica = Node.noNode();
      isLeaderCorrupt = false;
      return;
    }
    if (replicaIndex == 0) {
      if (corruption != null && isBlocked) {
        reportBlockedCursor(corruption, fetchOffset);
      }
      isLeaderCorrupt = corruption != null;
      long backoffMillis = corruption == null ? RETRY_BACKOFF_MILLIS : CORRUPTION_BACKOFF_MILLIS;
      backoffReplica = replica;
      backoffEndNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(backoffMillis);
    }
    if (replicaIndex != 0 || step.route() == Route.NEXT_REPLICA) {
      replicaIndex++;
    }
  }

  private void reportCorruption(String corruption, long fetchOffset) {
    CORRUPT_FETCHES.inc();
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + REPORT_INTERVAL_NANOS;
      LOGGER.warn(
          "The replica of partition={} on broker={} is corrupt at or after offset={}: {}",
          partition,
          replica.id(),
          fetchOffset,
          corruption);
    }
  }

  private void reportBlockedCursor(String corruption, long fetchOffset) {
    if (System.nanoTime() - nextErrorNanos >= 0) {
      nextErrorNanos = System.nanoTime() + REPORT_INTERVAL_NANOS;
      LOGGER.error(
          "Reading partition={} has stopped at offset={}, which no reachable replica holds intact:"
              + " {}. Start a broker that holds it, or restart this node to accept a truncated"
              + " log.",
          partition,
          fetchOffset,
          corruption);
    }
  }
}
