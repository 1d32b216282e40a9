package dev.ridethrough.gateway.watermark;

import static dev.ridethrough.gateway.batch.EventTimeSummary.CLOCK_TOLERANCE_MILLIS;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.EventTimeTracker;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.LedgerTime;
import org.jspecify.annotations.Nullable;

/**
 * The event time that all of a job's batches have reached.
 *
 * <p>A <em>jump</em> is an advance beyond the clock tolerance that fewer than four records of a
 * batch support, or that crosses a gap in the input and has the support of one batch only. Without
 * a gap, the first time of a job is a jump only if it matches the clock. A jump is confirmed after
 * {@link #CONFIRMATION_DELAY_MILLIS}, unless a later batch of the same producer returns to earlier
 * times first. See journal/wrong-clocks.md and journal/bugs/records-stamped-on-arrival.md.
 */
final class EventTimeProgress {
  /** Short enough that a live job's first window is still served within 2 s of its end. */
  static final long CONFIRMATION_DELAY_MILLIS = 1_000;

  /** Replaces that delay for a backfill's jump to the clock, which would end it for good. */
  private static final long CLOCK_JUMP_DELAY_MILLIS = 10_000;

  private final LedgerTime time;
  private EventTimeTracker tracker = new EventTimeTracker();
  private long confirmedMillis;

  /** The oldest unconfirmed jump, or 0. The tracker holds the newest. */
  private long jumpMillis;

  private long jumpActiveMillis;

  /** The headers of the last batch that advanced the tracker; null for an anonymous one. */
  private @Nullable ProducerHeaders advancingProducer;

  /** The highest bulk time of any batch, or Long.MAX_VALUE if one has matched the clock. */
  private long maxBulkMillis;

  /** How far the confirmed time was behind the clock at the latest delayed jump to the clock. */
  private long clockJumpLagMillis = Long.MAX_VALUE;

  private long clockJumpDueActiveMillis;

  EventTimeProgress(LedgerTime time) {
    this.time = time;
  }

  void readFrom(ByteReader reader, int ledgerVersion) {
    tracker = EventTimeTracker.readFrom(reader, ledgerVersion);
    confirmedMillis = reader.readVarLong();
    jumpMillis = reader.readVarLong();
    jumpActiveMillis = reader.readVarLong();
    advancingProducer = reader.readOptional(() -> ProducerHeaders.readFrom(reader));

    maxBulkMillis = reader.readVarLong();
    clockJumpLagMillis = reader.readLong();
    clockJumpDueActiveMillis = reader.readVarLong();
  }

  void writeTo(ByteWriter writer) {
    tracker.writeTo(writer);
    writer.writeVarLong(confirmedMillis).writeVarLong(jumpMillis).writeVarLong(jumpActiveMillis);
    writer.writeOptional(advancingProducer, producer -> producer.writeTo(writer));
    writer.writeVarLong(maxBulkMillis).writeLong(clockJumpLagMillis);
    writer.writeVarLong(clockJumpDueActiveMillis);
  }

  EventTimeTracker getTracker() {
    return tracker;
  }

  /** Returns the reached time without unconfirmed jumps. It never decreases. */
  long getConfirmedMillis() {
    return confirmedMillis;
  }

  boolean hasUnconfirmedJump() {
    return jumpMillis > 0;
  }

  /** For a Kafka source, whose partitions hold its windows. */
  void addSummary(EventTimeSummary summary, @Nullable ProducerHeaders producer) {
    advanceTracker(summary, producer);
    confirmedMillis = Math.max(confirmedMillis, summary.fourthLargestSampleMillis());
    updateConfirmedTime();
  }

  /** {@code panes} is empty for a repeat, which must not confirm its own first attempt. */
  void addBatch(EventTimeSummary summary, TimeRanges panes, @Nullable ProducerHeaders producer) {
    advanceTracker(summary, producer);
    // A backfill gains on the clock and a straggler does not, so the latter causes one delay only.
    long lagMillis = time.getAppendTimeMillis() - confirmedMillis;
    if (confirmedMillis > 0
        && matchesClock(summary.secondLargestTimeMillis())
        && lagMillis < clockJumpLagMillis - CLOCK_TOLERANCE_MILLIS) {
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

  /** Returns whether most of the advance to {@code timeMillis} is one interval without rows. */
  private boolean followsGap(long timeMillis, TimeRanges panes) {
    long fromMillis =
        confirmedMillis > 0 ? confirmedMillis : panes.ranges().getFirst().startMillis();
    long maxGapMillis = Math.max(CLOCK_TOLERANCE_MILLIS, (timeMillis - fromMillis) / 2);
    return timeMillis - fromMillis > maxGapMillis
        && TimeRanges.of(fromMillis, timeMillis).subtractRanges(panes).ranges().stream()
            .anyMatch(gap -> gap.endMillis() - gap.startMillis() > maxGapMillis);
  }

  private void advanceTracker(EventTimeSummary summary, @Nullable ProducerHeaders producer) {
    if (hasUnconfirmedJump()
        && summary.contradictsTime(tracker.getReachedMillis())
        && followsAdvancingBatch(producer)) {
      tracker.resetReachedTime(confirmedMillis);
      jumpMillis = 0;
    }
    long previousReachedMillis = tracker.getReachedMillis();
    tracker.addSummary(summary, time.getAppendTimeMillis());
    // The hold of a producer or a partition covers its backlog.
    tracker.acceptPendingTime();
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
    if (startsBackfill || reachedMillis - confirmedMillis <= CLOCK_TOLERANCE_MILLIS) {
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
    return timeMillis >= time.getAppendTimeMillis() - CLOCK_TOLERANCE_MILLIS;
  }

  /** Another producer may be far behind, and so may a retried or reordered sequence. */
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
