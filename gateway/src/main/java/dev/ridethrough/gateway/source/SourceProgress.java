package dev.ridethrough.gateway.source;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.SourceReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway's reader of a Kafka source needs from the ledger, with the ledger's clock.
 *
 * @param topicId empty until a reader has opened the topic
 * @param format1SourceOffset not null while its batch has to be repeated
 * @param assignedIndexes the partitions that this gateway should read
 * @param isResultIndexFull whether the retained and pending windows leave no room for new ones
 * @param isPaused whether a limit of the job forbids reading
 * @param closingMillis no earlier row is admitted to its own windows
 * @param floorMillis every earlier row is late
 * @param finalMillis no later commit counts an earlier row
 * @param origin null unless a copy of a committed row could still be counted
 * @param formerOrigin the same for the rows before the last change of the Kafka cluster
 */
public record SourceProgress(
    JobPlan plan,
    String topicId,
    List<Partition> partitions,
    @Nullable Format1SourceOffset format1SourceOffset,
    List<Integer> assignedIndexes,
    boolean isLive,
    boolean isLogNearLimit,
    boolean isResultIndexFull,
    boolean isPaused,
    long closingMillis,
    long floorMillis,
    long finalMillis,
    long clockMillis,
    @Nullable SourceOrigin origin,
    @Nullable SourceOrigin formerOrigin) {
  private static final long MAX_LAG_MILLIS = 2_000;

  /**
   * One partition in the ledger.
   *
   * @param report the latest of any reader; null before the first
   * @param reportActiveMillis the ledger's active time at that report
   */
  public record Partition(
      CommittedSourceOffset committedOffset,
      @Nullable SourceReport report,
      long reportActiveMillis) {}

  /** Returns null unless the given topic may have a copy of a row that could still be counted. */
  public @Nullable SourceOrigin findOriginOfCopies(@Nullable String clusterId, String readTopicId) {
    return origin != null && origin.mayHaveCopiesIn(clusterId, readTopicId) ? origin : formerOrigin;
  }

  /** Returns whether the job is in a backfill, or a close is overdue by {@link #MAX_LAG_MILLIS}. */
  public boolean isBehindClock() {
    long overdueMillis = clockMillis - plan.source().watermarkDelayMillis() - MAX_LAG_MILLIS;
    return !isLive || plan.getLastWindowEnd(overdueMillis) > closingMillis;
  }

  /** Returns for how long the clock has allowed a close that has not begun, or a negative time. */
  public long computeCloseDelayMillis() {
    long dueMillis = clockMillis - plan.source().watermarkDelayMillis();
    long endMillis = plan.getLastWindowEnd(dueMillis);
    return isLive && endMillis > closingMillis ? dueMillis - endMillis : -1;
  }
}
