package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.plan.SourcePlan;
import java.util.ArrayList;
import java.util.List;

/**
 * The watermark of a Kafka source: the lowest of its partitions' watermarks. A partition's is the
 * event time that its answered messages have reached, less the delay. An idle partition, which has
 * no backlog and has been silent for a timeout, follows the clock instead. All times are by the
 * ledger's clock. A reader that takes over starts at 0, which holds every open window.
 */
public final class SourceWatermark {
  /** The idle timeout in a live job, unless the partition's messages have been arriving late. */
  private static final long REAL_TIME_IDLE_TIMEOUT_MILLIS = 1_000;

  private static final class Partition {
    final EventTimeTracker tracker = new EventTimeTracker();
    long activityMillis;

    /** Every message written before this time has been answered. */
    long caughtUpMillis;

    Partition(long activityMillis) {
      this.activityMillis = activityMillis;
    }
  }

  private final SourcePlan source;
  private final List<Partition> partitions = new ArrayList<>();

  public SourceWatermark(SourcePlan source) {
    this.source = source;
  }

  /** Adds partitions until there are {@code partitionCount}. */
  public void addPartitions(int partitionCount, long clockMillis) {
    while (partitions.size() < partitionCount) {
      partitions.add(new Partition(clockMillis));
    }
  }

  /** Records that valid messages were read from a partition, and are about to be stored. */
  public void markActive(int partitionIndex, SourceProgress progress) {
    if (!progress.isLive() && partitions.stream().allMatch(partition -> isIdle(partition, false))) {
      // A load that resumes a backfill reaches the partitions one after another.
      partitions.forEach(partition -> partition.activityMillis = progress.clockMillis());
    }
    partitions.get(partitionIndex).activityMillis = progress.clockMillis();
  }

  public void addAnsweredMessages(int partitionIndex, EventTimeSummary summary, long clockMillis) {
    partitions.get(partitionIndex).tracker.addSummary(summary, clockMillis);
  }

  /** Records that every message written to a partition before {@code clockMillis} is answered. */
  public void markCaughtUp(int partitionIndex, long clockMillis) {
    partitions.get(partitionIndex).caughtUpMillis = clockMillis;
  }

  public long computeWatermark(boolean isLive) {
    return Math.max(0, computeMinTime(isLive) - source.watermarkDelayMillis());
  }

  /**
   * Returns whether to leave a partition unread. Near the log's size limit only the slowest ones
   * are read, because the others' messages cannot leave the log before those have caught up.
   */
  public boolean shouldPause(int partitionIndex, SourceProgress progress) {
    return progress.isLogNearLimit()
        && partitions.get(partitionIndex).tracker.getReachedMillis()
            > computeMinTime(progress.isLive());
  }

  private long computeMinTime(boolean isLive) {
    return partitions.stream()
        .mapToLong(
            partition ->
                Math.max(
                    partition.tracker.getReachedMillis(),
                    isIdle(partition, isLive) ? partition.caughtUpMillis : 0))
        .min()
        .orElse(0);
  }

  private boolean isIdle(Partition partition, boolean isLive) {
    long lagLimitMillis = source.watermarkDelayMillis() + REAL_TIME_IDLE_TIMEOUT_MILLIS;
    boolean isRealTime =
        partition.tracker.getLeadingMillis() == 0
            || partition.tracker.arrivedWithin(lagLimitMillis);
    long timeoutMillis =
        isLive && isRealTime ? REAL_TIME_IDLE_TIMEOUT_MILLIS : source.producerTimeoutMillis();
    return partition.caughtUpMillis - partition.activityMillis >= timeoutMillis;
  }
}
