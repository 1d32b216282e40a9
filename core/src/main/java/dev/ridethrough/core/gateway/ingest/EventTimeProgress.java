package dev.ridethrough.core.gateway.ingest;

import static dev.ridethrough.core.gateway.ingest.EventTimeSummary.CLOCK_TOLERANCE_MILLIS;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRanges;
import org.jspecify.annotations.Nullable;

/**
 * The event time that all of a job's batches have reached.
 *
 * <p>A <em>jump</em> is an advance beyond the clock tolerance that fewer than four records of a
 * batch support. The first time of a job is a jump only if it matches the clock. A jump is
 * confirmed after {@link #CONFIRMATION_DELAY_MILLIS}, unless a later batch of the same producer
 * returns to earlier times first. See journal/wrong-clocks.md.
 */
final class EventTimeProgress {
  /** Short enough that a live job's first window is still served within 2 s of its end. */
  static final long CONFIRMATION_DELAY_MILLIS = 1_000;

  /**
   * A backfill that is further behind the clock does not reach it without a longer confirmation.
   */
  private static final long MAX_CATCH_UP_MILLIS = 3_600_000;

  private static final long CLOCK_JUMP_DELAY_MILLIS = 10_000;

  private final LedgerTime time;
  private boolean doubtsClockJumps;
  private EventTimeTracker tracker = new EventTimeTracker();
  private long confirmedMillis;

  /** The oldest unconfirmed jump, or 0. The tracker holds the newest. */
  private long jumpMillis;

  private long jumpActiveMillis;

  /** The headers of the last batch that advanced the tracker; null for an anonymous one. */
  private @Nullable ProducerHeaders advancingProducer;

  EventTimeProgress(LedgerTime time) {
    this.time = time;
  }

  void readFrom(ByteReader reader) {
    tracker = EventTimeTracker.readFrom(reader);
    confirmedMillis = reader.readVarLong();
    jumpMillis = reader.readVarLong();
    jumpActiveMillis = reader.readVarLong();
    advancingProducer = reader.readOptional(() -> ProducerHeaders.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    tracker.writeTo(writer);
    writer.writeVarLong(confirmedMillis).writeVarLong(jumpMillis).writeVarLong(jumpActiveMillis);
    writer.writeOptional(advancingProducer, producer -> producer.writeTo(writer));
  }

  /**
   * Makes an advance from far behind the clock to the present a jump, however many records support
   * it. Records that were stamped on arrival look like that, and would end the backfill for good.
   */
  void setDoubtsClockJumps(boolean doubtsClockJumps) {
    this.doubtsClockJumps = doubtsClockJumps;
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

  void addSummary(
      EventTimeSummary summary, TimeRanges storedPanes, @Nullable ProducerHeaders producer) {
    long recentMillis = time.getAppendTimeMillis() - MAX_CATCH_UP_MILLIS;
    if (doubtsClockJumps
        && confirmedMillis == 0
        && summary.corroboratedMillis() >= recentMillis
        && storedPanes.hasAny()
        && storedPanes.ranges().getFirst().endMillis() < recentMillis) {
      // The job's first batch contains the jump. This time makes it one, and closes no window.
      confirmedMillis = 1;
    }
    if (hasUnconfirmedJump() && contradictsJump(summary) && followsAdvancingBatch(producer)) {
      tracker.resetReachedTime(confirmedMillis);
      jumpMillis = 0;
    }
    long previousReachedMillis = tracker.getReachedMillis();
    tracker.addSummary(summary, time.getAppendTimeMillis());
    if (tracker.getReachedMillis() > previousReachedMillis) {
      advancingProducer = producer;
    }
    if (!isClockJump(summary.bulkMillis())) {
      confirmedMillis = Math.max(confirmedMillis, summary.bulkMillis());
    }
    updateConfirmedTime();
  }

  void updateConfirmedTime() {
    long delayMillis =
        isClockJump(jumpMillis) ? CLOCK_JUMP_DELAY_MILLIS : CONFIRMATION_DELAY_MILLIS;
    if (time.getActiveMillis() - jumpActiveMillis >= delayMillis) {
      confirmedMillis = Math.max(confirmedMillis, jumpMillis);
    }
    long reachedMillis = tracker.getReachedMillis();
    boolean startsBackfill =
        confirmedMillis == 0
            && !hasUnconfirmedJump()
            && reachedMillis < time.getAppendTimeMillis() - CLOCK_TOLERANCE_MILLIS;
    if (startsBackfill || reachedMillis - confirmedMillis <= CLOCK_TOLERANCE_MILLIS) {
      confirmedMillis = Math.max(confirmedMillis, reachedMillis);
      jumpMillis = 0;
    } else if (jumpMillis <= confirmedMillis) {
      jumpMillis = reachedMillis;
      jumpActiveMillis = time.getActiveMillis();
    }
  }

  boolean isClockJump(long timeMillis) {
    return doubtsClockJumps
        && confirmedMillis > 0
        && timeMillis - confirmedMillis > MAX_CATCH_UP_MILLIS
        && timeMillis >= time.getAppendTimeMillis() - MAX_CATCH_UP_MILLIS;
  }

  private boolean contradictsJump(EventTimeSummary summary) {
    long timeMillis = summary.bulkMillis() > 0 ? summary.bulkMillis() : summary.leadingMillis();
    // In the longer wait, a straggler among current input must not pass for the backfill.
    if (isClockJump(jumpMillis)
        && time.getActiveMillis() - jumpActiveMillis >= CONFIRMATION_DELAY_MILLIS
        && (summary.corroboratedMillis() == 0 || isClockJump(timeMillis))) {
      return false;
    }
    return timeMillis < tracker.getReachedMillis() - CLOCK_TOLERANCE_MILLIS;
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
