package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.gateway.ingest.SourceSnapshot.WritePattern;
import dev.ridethrough.core.gateway.ingest.SourceStatus.HoldReason;
import dev.ridethrough.core.plan.SourcePlan;
import org.jspecify.annotations.Nullable;

/** The event time and the idle timeout of one partition of a Kafka source. */
final class SourcePartition {
  /** The idle timeout in a live job, unless the partition is busy or its messages are delayed. */
  private static final long REAL_TIME_IDLE_TIMEOUT_MILLIS = 1_000;

  /** A shorter interval between two messages is not reported as silence. */
  private static final long MIN_REPORTED_SILENCE_MILLIS = 2_000;

  private final SourcePlan source;
  private final long busyTimeoutMillis;
  private final EventTimeTracker tracker = new EventTimeTracker();

  /** Unaffected by when the messages are read. */
  private final MessageRate eventTimeRate = new MessageRate();

  /** Recognizes a fast replay of sparse event times. */
  private final MessageRate arrivalRate = new MessageRate();

  /** Earlier offsets were written at unknown times, so {@link #arrivalRate} omits them. */
  private long firstObservedOffset = Long.MAX_VALUE;

  private WritePattern pattern = WritePattern.NEVER;
  private @Nullable EventTimeSummary pendingSummary;
  private boolean isCaughtUp;
  private long silentMillis;
  private HoldReason holdReason = HoldReason.SILENT;
  private long holdSinceMillis;

  SourcePartition(SourcePlan source, long busyTimeoutMillis, long clockMillis) {
    this.source = source;
    this.busyTimeoutMillis = busyTimeoutMillis;
    this.holdSinceMillis = clockMillis;
  }

  void restoreSnapshot(SourceSnapshot.Partition snapshot, long clockMillis) {
    tracker.resetReachedTime(snapshot.reachedMillis());
    silentMillis = snapshot.silentMillis();
    holdSinceMillis = clockMillis - silentMillis;
    pattern = snapshot.pattern();
    if (pattern == WritePattern.BUSY) {
      eventTimeRate.markBusy(snapshot.reachedMillis());
      arrivalRate.markBusy(clockMillis - silentMillis);
    }
  }

  SourceSnapshot.Partition createSnapshot() {
    return new SourceSnapshot.Partition(getReachedMillis(), silentMillis, pattern);
  }

  SourceSnapshot.Hold createHold(int partitionIndex) {
    return new SourceSnapshot.Hold(partitionIndex, holdReason, holdSinceMillis);
  }

  void restoreHold(SourceSnapshot.Hold hold) {
    holdReason = hold.reason() == HoldReason.TOPIC_SILENT ? HoldReason.SILENT : hold.reason();
    holdSinceMillis = hold.sinceMillis();
  }

  /** {@code elapsedMillis} is the observed time since the previous read. */
  void addRead(RowBatch rows, SourceRead read, long clockMillis, long elapsedMillis) {
    firstObservedOffset = Math.min(firstObservedOffset, read.endOffset());
    long untilMillis = clockMillis + EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
    pendingSummary =
        EventTimeSummary.fromRows(
            rows, read.fromRow(), read.toRow(), untilMillis, read.nextOffset());
    isCaughtUp = pendingSummary == null && read.countUnreadOffsets() == 0;
    if (pendingSummary != null) {
      silentMillis = 0;
      updateRates(rows, read, clockMillis, untilMillis);
    } else if (isCaughtUp) {
      silentMillis += elapsedMillis;
    }
    HoldReason reason = selectHoldReason(read);
    if (reason != holdReason) {
      holdReason = reason;
      holdSinceMillis = reason == HoldReason.SILENT ? clockMillis - silentMillis : clockMillis;
    }
  }

  boolean hasPendingMessages() {
    return pendingSummary != null;
  }

  /** Advances the event time over the last read, and returns its summary if it had a valid row. */
  @Nullable EventTimeSummary completeRead(long clockMillis) {
    EventTimeSummary summary = pendingSummary;
    pendingSummary = null;
    if (summary != null) {
      tracker.addSummary(summary, clockMillis);
      if (eventTimeRate.isBusy() || arrivalRate.isBusy()) {
        pattern = WritePattern.BUSY;
      } else {
        long lagLimitMillis = source.watermarkDelayMillis() + REAL_TIME_IDLE_TIMEOUT_MILLIS;
        pattern =
            tracker.arrivedWithin(lagLimitMillis) ? WritePattern.RARE : WritePattern.RARE_DELAYED;
      }
    }
    return summary;
  }

  /** Records that the messages up to the next read were written while the reader was absent. */
  void interruptObservation() {
    firstObservedOffset = Long.MAX_VALUE;
  }

  /** Makes an idle partition wait for one more timeout of a rarely written partition. */
  void restartTimeoutIfIdle(boolean isLive) {
    if (silentMillis >= getTimeoutMillis(isLive)) {
      silentMillis = 0;
      pattern = pattern == WritePattern.BUSY ? WritePattern.RARE : pattern;
    }
  }

  long getReachedMillis() {
    return tracker.getReachedMillis();
  }

  long getSilentMillis() {
    return silentMillis;
  }

  boolean hasHadMessages() {
    return pattern != WritePattern.NEVER || hasPendingMessages();
  }

  boolean isIdle(boolean isLive) {
    return isCaughtUp && silentMillis >= getTimeoutMillis(isLive);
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

  private void updateRates(RowBatch rows, SourceRead read, long clockMillis, long untilMillis) {
    int validRowCount = 0;
    for (int row = read.fromRow(); row < read.toRow(); row++) {
      if (!rows.isRejected(row) && rows.getEventTimeMillis(row) <= untilMillis) {
        eventTimeRate.addMessages(rows.getEventTimeMillis(row), 1);
        validRowCount++;
      }
    }
    long observedCount = Math.min(validRowCount, read.nextOffset() - firstObservedOffset);
    if (observedCount > 0) {
      arrivalRate.addMessages(clockMillis, observedCount);
    }
  }

  private HoldReason selectHoldReason(SourceRead read) {
    if (read.countUnreadOffsets() > 0) {
      return read.isAtOpenTransaction() ? HoldReason.OPEN_TRANSACTION : HoldReason.BACKLOG;
    }
    return hasHadMessages() && silentMillis < MIN_REPORTED_SILENCE_MILLIS
        ? HoldReason.BEHIND
        : HoldReason.SILENT;
  }
}
