package dev.ridethrough.core.gateway.ingest;

import static dev.ridethrough.core.gateway.ingest.EventTimeSummary.CLOCK_TOLERANCE_MILLIS;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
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

  private final LedgerTime time;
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

  void addSummary(EventTimeSummary summary, @Nullable ProducerHeaders producer) {
    if (hasUnconfirmedJump() && contradictsJump(summary) && followsAdvancingBatch(producer)) {
      tracker.resetReachedTime(confirmedMillis);
      jumpMillis = 0;
    }
    long previousReachedMillis = tracker.getReachedMillis();
    tracker.addSummary(summary, time.getAppendTimeMillis());
    if (tracker.getReachedMillis() > previousReachedMillis) {
      advancingProducer = producer;
    }
    confirmedMillis = Math.max(confirmedMillis, summary.bulkMillis());
    updateConfirmedTime();
  }

  void updateConfirmedTime() {
    if (time.getActiveMillis() - jumpActiveMillis >= CONFIRMATION_DELAY_MILLIS) {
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

  private boolean contradictsJump(EventTimeSummary summary) {
    long timeMillis = summary.bulkMillis() > 0 ? summary.bulkMillis() : summary.leadingMillis();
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
