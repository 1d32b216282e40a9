package dev.ridethrough.gateway.source;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.SourceReport;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway's reader of a Kafka source needs from the ledger, with the ledger's clock.
 *
 * @param format1SourceOffset not null while its batch has to be repeated
 * @param assignedIndexes the partitions that this gateway should read
 * @param isResultIndexFull whether the retained and pending windows leave no room for new ones
 * @param isPaused whether a limit of the job forbids reading
 * @param hasEnded whether every message before {@code source.kafka.end} is committed
 * @param hasError whether the job has a {@code source_error}
 * @param closingMillis no earlier row is admitted to its own windows
 * @param floorMillis every earlier row is late
 */
public record SourceProgress(
    JobPlan plan,
    SourceBinding binding,
    List<Partition> partitions,
    @Nullable Format1SourceOffset format1SourceOffset,
    List<Integer> assignedIndexes,
    boolean isLive,
    boolean isLogNearLimit,
    boolean isResultIndexFull,
    boolean isPaused,
    boolean hasEnded,
    boolean hasError,
    long closingMillis,
    long floorMillis,
    long clockMillis) {
  private static final long MAX_LAG_MILLIS = 2_000;

  /**
   * One partition in the ledger.
   *
   * @param stopOffset the offset before which {@code source.kafka.end} stops, or Long.MAX_VALUE
   * @param report the latest of any reader; null before the first
   * @param reportActiveMillis the ledger's active time at that report
   */
  public record Partition(
      CommittedSourceOffset committedOffset,
      long stopOffset,
      @Nullable SourceReport report,
      long reportActiveMillis) {
    Partition withCommittedOffset(CommittedSourceOffset next) {
      return new Partition(next, stopOffset, report, reportActiveMillis);
    }

    Partition withReport(SourceReport next, long activeMillis) {
      return new Partition(committedOffset, stopOffset, next, activeMillis);
    }
  }

  public KafkaEndpoint getEndpoint() {
    return Objects.requireNonNull(plan.source().kafka());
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
