package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The event time that a stream of batches has reached. A time counts once two records agree on it,
 * within a batch or across consecutive batches, or once the clock agrees with a real-time stream.
 */
final class EventTimeTracker {
  /** A stream is real-time while its records arrive within this distance of the clock. */
  private static final long REAL_TIME_LAG_MILLIS = 2_000;

  private long reachedMillis;
  private long leadingMillis;
  private long leadingArrivalMillis;
  private int fingerprint;

  static EventTimeTracker readFrom(ByteReader reader) {
    EventTimeTracker tracker = new EventTimeTracker();
    tracker.reachedMillis = reader.readVarLong();
    tracker.leadingMillis = reader.readVarLong();
    tracker.leadingArrivalMillis = reader.readVarLong();
    tracker.fingerprint = (int) reader.readSignedVarLong();
    return tracker;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(reachedMillis).writeVarLong(leadingMillis);
    writer.writeVarLong(leadingArrivalMillis).writeSignedVarLong(fingerprint);
  }

  /** Adds the next batch; null stands for a batch without rows. */
  void addSummary(@Nullable EventTimeSummary summary, long clockMillis) {
    if (summary == null
        || (summary.fingerprint() == fingerprint && summary.leadingMillis() == leadingMillis)) {
      return;
    }
    reachedMillis = Math.max(reachedMillis, summary.computeReachedMillis(leadingMillis));
    if (arrivedWithin(REAL_TIME_LAG_MILLIS)) {
      reachedMillis = Math.max(reachedMillis, Math.min(clockMillis, summary.leadingMillis()));
    }
    leadingMillis = summary.leadingMillis();
    leadingArrivalMillis = clockMillis;
    fingerprint = summary.fingerprint();
  }

  /** Returns the corroborated time, which is 0 at first and decreases only by a reset. */
  long getReachedMillis() {
    return reachedMillis;
  }

  /** Returns the latest batch's leading time, which may come from one wrong clock. */
  long getLeadingMillis() {
    return leadingMillis;
  }

  long getLeadingArrivalMillis() {
    return leadingArrivalMillis;
  }

  /** Discards the reached time after {@code timeMillis}, which came from wrong clocks. */
  void resetReachedTime(long timeMillis) {
    reachedMillis = timeMillis;
  }

  /** Counts the leading time although no second record agrees with it. */
  void acceptLeadingTime() {
    reachedMillis = Math.max(reachedMillis, leadingMillis);
  }

  /** Returns whether the leading record arrived within {@code lagMillis} of its event time. */
  boolean arrivedWithin(long lagMillis) {
    return leadingMillis > 0 && Math.abs(leadingArrivalMillis - leadingMillis) <= lagMillis;
  }
}
