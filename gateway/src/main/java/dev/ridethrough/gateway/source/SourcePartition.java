package dev.ridethrough.gateway.source;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.RowSlice;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.EventTimeTracker;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReport.EventTimes;
import dev.ridethrough.gateway.entry.SourceReport.IdleTime;
import dev.ridethrough.gateway.entry.SourceReport.WritePattern;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.source.SourceWatermark.Observation;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The event time and the idle timeout of one partition of a Kafka source, in one reader. */
final class SourcePartition {
  /** The idle timeout in a live job, unless the partition is busy or its messages are delayed. */
  private static final long REAL_TIME_IDLE_TIMEOUT_MILLIS = 1_000;

  /** A shorter interval between two messages is not reported as silence. */
  private static final long MIN_REPORTED_SILENCE_MILLIS = 2_000;

  /** After a longer interval between two reads, the arrival times of its messages are unknown. */
  private static final long OUTAGE_MILLIS = 10_000;

  /** After a longer interval between two reads, producers may have messages to retry. */
  private static final long MIN_INTERRUPTION_MILLIS = 2_000;

  private final int index;
  private final SourcePlan source;
  private final long latenessMillis;
  private final long busyTimeoutMillis;
  private final EventTimeTracker tracker = new EventTimeTracker();

  private final BacklogTimeLimit backlogLimit = new BacklogTimeLimit();

  /** Unaffected by when the messages are read. */
  private final MessageRate eventTimeRate = new MessageRate();

  /** Recognizes a fast replay of sparse event times. */
  private final MessageRate arrivalRate = new MessageRate();

  /** The previous reader's report, which applies until the first read. */
  private final @Nullable SourceReport inheritedReport;

  /** Earlier offsets were written at unknown times, so {@link #arrivalRate} omits them. */
  private long firstObservedOffset = Long.MAX_VALUE;

  /** The tracker's time, as far as {@link #backlogLimit} has let it pass. */
  private long reachedMillis;

  /** The time for which the partition still awaits its producers' retries. */
  private long retryWaitMillis;

  private @Nullable SourceRead lastRead;
  private long readClockMillis;
  private WritePattern pattern = WritePattern.NEVER;
  private long delayedMillis;
  private long silentMillis;
  private @Nullable IdleTime idleTime;
  private HoldReason holdReason = HoldReason.SILENT;
  private long holdSinceMillis;

  // The highest watermarks that keep the rows that await a commit, and those in one, acceptable.
  private long pendingMillis = Long.MAX_VALUE;
  private long committingMillis = Long.MAX_VALUE;

  SourcePartition(int index, SourceProgress progress, long busyTimeoutMillis) {
    this.index = index;
    this.source = progress.plan().source();
    latenessMillis = source.lateness() instanceof LatenessPlan plan ? plan.allowedMillis() : 0;
    this.busyTimeoutMillis = busyTimeoutMillis;
    readClockMillis = progress.clockMillis();
    holdSinceMillis = progress.clockMillis();
    SourceProgress.Partition stored = progress.partitions().get(index);
    reachedMillis = stored.committedOffset().reachedMillis();
    tracker.resetReachedTime(reachedMillis);
    inheritedReport = stored.report();
    if (inheritedReport != null) {
      pattern = inheritedReport.pattern();
      delayedMillis = inheritedReport.times().delayedMillis();
      silentMillis = inheritedReport.silentMillis();
      holdReason = inheritedReport.holdReason();
      holdSinceMillis = inheritedReport.holdSinceMillis();
      for (SourceProgress.Partition other : progress.partitions()) {
        awaitRetries(other.reportActiveMillis() - stored.reportActiveMillis());
      }
    } else if (progress.format1SourceOffset() instanceof Format1SourceOffset old
        && index < old.ranges().size()
        && old.ranges().get(index).endOffset() > 0) {
      // Format version 1 stores no write patterns.
      pattern = WritePattern.BUSY;
    }
    if (pattern == WritePattern.BUSY) {
      eventTimeRate.markBusy(tracker.getReachedMillis());
      arrivalRate.markBusy(readClockMillis - silentMillis);
    }
  }

  @Nullable SourceReport createReport() {
    return lastRead == null
        ? inheritedReport
        : new SourceReport(
            index,
            lastRead.nextOffset(),
            lastRead.endOffset(),
            new EventTimes(
                reachedMillis,
                tracker.getLeadingMillis(),
                delayedMillis,
                Math.min(pendingMillis, committingMillis)),
            silentMillis,
            pattern,
            idleTime,
            holdReason,
            holdSinceMillis);
  }

  void addRead(RowBatch rows, SourceRead read, Observation observation) {
    long clockMillis = observation.clockMillis();
    long intervalMillis = clockMillis - readClockMillis;
    readClockMillis = clockMillis;
    lastRead = read;
    retryWaitMillis -= SourceTopicTime.limitObservedInterval(intervalMillis);
    awaitRetries(intervalMillis);
    firstObservedOffset =
        Math.min(
            intervalMillis > OUTAGE_MILLIS ? Long.MAX_VALUE : firstObservedOffset,
            read.endOffset());
    long untilMillis = clockMillis + EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
    EventTimeSummary summary =
        EventTimeSummary.fromRows(
            rows, read.fromRow(), read.toRow(), untilMillis, read.nextOffset());
    boolean isCaughtUp = summary == null && read.countUnreadOffsets() == 0;
    if (summary != null) {
      silentMillis = 0;
      scanRows(rows, read, observation, untilMillis);
      tracker.addSummary(summary, clockMillis);
      pattern = selectPattern();
    } else if (isCaughtUp) {
      silentMillis += SourceTopicTime.limitObservedInterval(intervalMillis);
    }
    // An idle partition has no hold that could cover a backlog.
    if (idleTime != null || tracker.isPendingTimeDue(silentMillis, source)) {
      tracker.acceptPendingTime();
    }
    backlogLimit.addRead(read, tracker.getReachedMillis(), observation);
    updateReachedTime(observation);
    boolean isIdle =
        isCaughtUp
            && silentMillis >= getTimeoutMillis(observation.isLive())
            && !isAwaitingRetries(observation);
    idleTime = isIdle ? observation.idleTime() : null;
    HoldReason reason = selectHoldReason(read);
    boolean isCurrent = clockMillis - reachedMillis <= SourceState.MIN_REPORTED_LAG_MILLIS;
    if (reason != holdReason || (reason == HoldReason.BEHIND && isCurrent)) {
      holdReason = reason;
      holdSinceMillis = reason == HoldReason.SILENT ? clockMillis - silentMillis : clockMillis;
    }
  }

  OptionalLong findScanOffset(Observation observation) {
    return backlogLimit.findScanOffset(tracker.getReachedMillis(), reachedMillis, observation);
  }

  void addScan(RowSlice rows, long startOffset, long nextOffset, Observation observation) {
    backlogLimit.addScan(rows, startOffset, nextOffset, observation);
    updateReachedTime(observation);
  }

  /** Returns whether the partition's time follows its rows only once it has read further ones. */
  boolean isHeldByBacklog() {
    return tracker.getReachedMillis() - reachedMillis > EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
  }

  private void updateReachedTime(Observation observation) {
    long limitMillis = backlogLimit.getLimitMillis(observation.isLive());
    reachedMillis = Math.max(reachedMillis, Math.min(tracker.getReachedMillis(), limitMillis));
  }

  void stopReading(long nextOffset, Observation observation) {
    lastRead = new SourceRead(0, 0, nextOffset, nextOffset, HoldReason.BACKLOG);
    idleTime = observation.idleTime();
  }

  /** Starts the commit of all rows so far, and returns the event time that they have reached. */
  long startCommit() {
    committingMillis = pendingMillis;
    pendingMillis = Long.MAX_VALUE;
    return reachedMillis;
  }

  void finishCommit() {
    committingMillis = Long.MAX_VALUE;
  }

  /** Makes an idle partition of a backfill wait for one more timeout of a rare partition. */
  void restartTimeoutIfIdle() {
    if (silentMillis >= getTimeoutMillis(false)) {
      silentMillis = 0;
      idleTime = null;
      pattern = pattern == WritePattern.BUSY ? WritePattern.RARE : pattern;
    }
  }

  /**
   * A producer's exponential backoff can last about as long as the outage that it follows. The
   * lateness covers both only for a short outage.
   */
  private void awaitRetries(long unreadMillis) {
    if (unreadMillis > Math.max(MIN_INTERRUPTION_MILLIS, latenessMillis / 2)) {
      retryWaitMillis =
          Math.max(retryWaitMillis, Math.min(unreadMillis, source.producerTimeoutMillis()));
    }
  }

  private boolean isAwaitingRetries(Observation observation) {
    return retryWaitMillis > 0
        && observation.isLive()
        && pattern != WritePattern.NEVER
        && silentMillis < busyTimeoutMillis;
  }

  private long getTimeoutMillis(boolean isLive) {
    if (pattern == WritePattern.BUSY) {
      return busyTimeoutMillis;
    }
    boolean isRealTime = isLive && pattern != WritePattern.RARE_DELAYED;
    return Math.min(
        busyTimeoutMillis,
        isRealTime ? REAL_TIME_IDLE_TIMEOUT_MILLIS : source.producerTimeoutMillis());
  }

  private WritePattern selectPattern() {
    if (eventTimeRate.isBusy() || arrivalRate.isBusy()) {
      return WritePattern.BUSY;
    }
    long lagLimitMillis = source.watermarkDelayMillis() + REAL_TIME_IDLE_TIMEOUT_MILLIS;
    return tracker.arrivedWithin(lagLimitMillis) ? WritePattern.RARE : WritePattern.RARE_DELAYED;
  }

  private void scanRows(RowBatch rows, SourceRead read, Observation observation, long untilMillis) {
    long closingMillis = observation.closingMillis();
    long delayedEndMillis =
        observation.clockMillis()
            - Math.max(source.watermarkDelayMillis(), SourceTopicTime.PARTITION_SKEW_MILLIS);
    int validRowCount = 0;
    for (int row = read.fromRow(); row < read.toRow(); row++) {
      long timeMillis = rows.getEventTimeMillis(row);
      if (!rows.isRejected(row) && timeMillis <= untilMillis) {
        eventTimeRate.addMessages(timeMillis, 1);
        validRowCount++;
        if (timeMillis >= closingMillis) {
          pendingMillis = Math.min(pendingMillis, timeMillis);
        } else if (timeMillis >= observation.floorMillis()) {
          // The row's window stays open to revisions below this watermark.
          pendingMillis = Math.min(pendingMillis, timeMillis + latenessMillis);
        }
        if (timeMillis < delayedEndMillis && timeMillis > delayedMillis) {
          delayedMillis = timeMillis;
        }
      }
    }
    long observedCount = Math.min(validRowCount, read.nextOffset() - firstObservedOffset);
    if (observedCount > 0) {
      arrivalRate.addMessages(observation.clockMillis(), observedCount);
    }
  }

  private HoldReason selectHoldReason(SourceRead read) {
    if (read.countUnreadOffsets() > 0) {
      return read.unreadReason();
    }
    return pattern != WritePattern.NEVER && silentMillis < MIN_REPORTED_SILENCE_MILLIS
        ? HoldReason.BEHIND
        : HoldReason.SILENT;
  }
}
