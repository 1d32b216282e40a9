package dev.ridethrough.gateway.legacy;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.LedgerTime;
import org.jspecify.annotations.Nullable;

/** The event time that all of a job's batches have reached, in ledger versions 1, 2 and 5. */
final class LegacyTimeProgress {
  static final long CONFIRMATION_DELAY_MILLIS = 1_000;

  private static final long CLOCK_JUMP_DELAY_MILLIS = 10_000;

  private final LedgerTime time;
  private LegacyTimeTracker tracker = new LegacyTimeTracker();
  private long confirmedMillis;

  private long jumpMillis;

  private long jumpActiveMillis;

  private @Nullable ProducerHeaders advancingProducer;

  private long maxBulkMillis;

  private long clockJumpLagMillis = Long.MAX_VALUE;

  private long clockJumpDueActiveMillis;

  LegacyTimeProgress(LedgerTime time) {
    this.time = time;
  }

  void readFrom(ByteReader reader, int formatVersion) {
    tracker = LegacyTimeTracker.readFrom(reader);
    confirmedMillis = reader.readVarLong();
    jumpMillis = reader.readVarLong();
    jumpActiveMillis = reader.readVarLong();
    advancingProducer = reader.readOptional(() -> ProducerHeaders.readFrom(reader));
    if (formatVersion == 5) {
      maxBulkMillis = reader.readVarLong();
      clockJumpLagMillis = reader.readLong();
      clockJumpDueActiveMillis = reader.readVarLong();
    }
  }

  void writeTo(ByteWriter writer) {
    tracker.writeTo(writer);
    writer.writeVarLong(confirmedMillis).writeVarLong(jumpMillis).writeVarLong(jumpActiveMillis);
    writer.writeOptional(advancingProducer, producer -> producer.writeTo(writer));
    writer.writeVarLong(maxBulkMillis).writeLong(clockJumpLagMillis);
    writer.writeVarLong(clockJumpDueActiveMillis);
  }

  LegacyTimeTracker getTracker() {
    return tracker;
  }

  long getConfirmedMillis() {
    return confirmedMillis;
  }

  boolean hasUnconfirmedJump() {
    return jumpMillis > 0;
  }

  void addSummary(EventTimeSummary summary, @Nullable ProducerHeaders producer) {
    advanceTracker(summary, producer);
    confirmedMillis = Math.max(confirmedMillis, summary.fourthLargestSampleMillis());
    updateConfirmedTime();
  }

  void addBatch(EventTimeSummary summary, TimeRanges panes, @Nullable ProducerHeaders producer) {
    advanceTracker(summary, producer);
    long lagMillis = time.getAppendTimeMillis() - confirmedMillis;
    if (confirmedMillis > 0
        && matchesClock(summary.secondLargestTimeMillis())
        && lagMillis < clockJumpLagMillis - LegacyTimeTracker.CLOCK_TOLERANCE_MILLIS) {
      maxBulkMillis = clockJumpLagMillis == Long.MAX_VALUE ? maxBulkMillis : 0;
      clockJumpLagMillis = lagMillis;
      clockJumpDueActiveMillis = time.getActiveMillis() + CLOCK_JUMP_DELAY_MILLIS;
    }
    if (panes.hasAny()) {
      addBulkTime(summary.fourthLargestSampleMillis(), panes);
    }
    updateConfirmedTime();
  }

  private void addBulkTime(long fourthLargestSampleMillis, TimeRanges panes) {
    boolean followsGap = followsGap(fourthLargestSampleMillis, panes);
    confirmedMillis =
        Math.max(
            confirmedMillis,
            followsGap
                ? Math.min(fourthLargestSampleMillis, maxBulkMillis)
                : fourthLargestSampleMillis);
    maxBulkMillis =
        matchesClock(fourthLargestSampleMillis)
            ? Long.MAX_VALUE
            : Math.max(maxBulkMillis, fourthLargestSampleMillis);
    if (followsGap && !hasUnconfirmedJump()) {
      startJump();
    }
  }

  private boolean followsGap(long timeMillis, TimeRanges panes) {
    long fromMillis =
        confirmedMillis > 0 ? confirmedMillis : panes.ranges().getFirst().startMillis();
    long maxGapMillis =
        Math.max(LegacyTimeTracker.CLOCK_TOLERANCE_MILLIS, (timeMillis - fromMillis) / 2);
    return timeMillis - fromMillis > maxGapMillis
        && TimeRanges.of(fromMillis, timeMillis).subtractRanges(panes).ranges().stream()
            .anyMatch(gap -> gap.endMillis() - gap.startMillis() > maxGapMillis);
  }

  private void advanceTracker(EventTimeSummary summary, @Nullable ProducerHeaders producer) {
    if (hasUnconfirmedJump()
        && LegacyTimeTracker.contradictsTime(summary, tracker.getReachedMillis())
        && followsAdvancingBatch(producer)) {
      tracker.resetReachedTime(confirmedMillis);
      jumpMillis = 0;
    }
    long previousReachedMillis = tracker.getReachedMillis();
    tracker.addSummary(summary, time.getAppendTimeMillis());
    if (tracker.getReachedMillis() > previousReachedMillis) {
      advancingProducer = producer;
    }
  }

  void updateConfirmedTime() {
    if (time.getActiveMillis() - jumpActiveMillis >= CONFIRMATION_DELAY_MILLIS
        && (!matchesClock(jumpMillis) || time.getActiveMillis() >= clockJumpDueActiveMillis)) {
      confirmedMillis = Math.max(confirmedMillis, jumpMillis);
    }
    long reachedMillis = tracker.getReachedMillis();
    boolean startsBackfill =
        confirmedMillis == 0 && !hasUnconfirmedJump() && !matchesClock(reachedMillis);
    if (startsBackfill
        || reachedMillis - confirmedMillis <= LegacyTimeTracker.CLOCK_TOLERANCE_MILLIS) {
      confirmedMillis = Math.max(confirmedMillis, reachedMillis);
      jumpMillis = 0;
    } else if (jumpMillis <= confirmedMillis) {
      startJump();
    }
  }

  private void startJump() {
    jumpMillis = tracker.getReachedMillis();
    jumpActiveMillis = time.getActiveMillis();
  }

  private boolean matchesClock(long timeMillis) {
    return timeMillis >= time.getAppendTimeMillis() - LegacyTimeTracker.CLOCK_TOLERANCE_MILLIS;
  }

  private boolean followsAdvancingBatch(@Nullable ProducerHeaders producer) {
    ProducerHeaders previous = advancingProducer;
    if (producer == null || previous == null) {
      return producer == null && previous == null;
    }
    return producer.id().equals(previous.id())
        && (producer.sequence() == null
            || previous.sequence() == null
            || producer.sequence() > previous.sequence());
  }
}
