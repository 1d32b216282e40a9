package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The event time that a stream of batches has reached. A time counts once two records agree on it,
 * within a batch or across consecutive batches, or once the clock agrees with the only record of a
 * real-time stream's batch.
 */
public final class EventTimeTracker {
  /** A stream is real-time while its records arrive within this distance of the clock. */
  private static final long REAL_TIME_LAG_MILLIS = 2_000;

  private long reachedMillis;
  private long maxInlierTimeMillis;
  private long leadingArrivalMillis;
  private int fingerprint;

  public static EventTimeTracker readFrom(ByteReader reader) {
    EventTimeTracker tracker = new EventTimeTracker();
    tracker.reachedMillis = reader.readVarLong();
    tracker.maxInlierTimeMillis = reader.readVarLong();
    tracker.leadingArrivalMillis = reader.readVarLong();
    tracker.fingerprint = (int) reader.readSignedVarLong();
    return tracker;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(reachedMillis).writeVarLong(maxInlierTimeMillis);
    writer.writeVarLong(leadingArrivalMillis).writeSignedVarLong(fingerprint);
  }

  /** Adds the next batch; null stands for a batch without rows. */
  public void addSummary(@Nullable EventTimeSummary summary, long clockMillis) {
    if (summary == null
        || (summary.fingerprint() == fingerprint
            && summary.maxInlierTimeMillis() == maxInlierTimeMillis)) {
      return;
    }
    reachedMillis = Math.max(reachedMillis, summary.computeReachedMillis(maxInlierTimeMillis));
    boolean wasRealTime = arrivedWithin(REAL_TIME_LAG_MILLIS);
    long expectedMillis = clockMillis - Math.max(0, leadingArrivalMillis - maxInlierTimeMillis);
    maxInlierTimeMillis = summary.maxInlierTimeMillis();
    leadingArrivalMillis = clockMillis;
    fingerprint = summary.fingerprint();
    // After a stall, or at a constant lag, the stream's further records are behind the clock.
    if (summary.secondLargestTimeMillis() == 0
        && wasRealTime
        && arrivedWithin(REAL_TIME_LAG_MILLIS)) {
      reachedMillis = Math.max(reachedMillis, Math.min(expectedMillis, maxInlierTimeMillis));
    }
  }

  /** Returns the corroborated time, which is 0 at first and decreases only by a reset. */
  public long getReachedMillis() {
    return reachedMillis;
  }

  /** Returns the latest batch's leading time, which may come from one wrong clock. */
  public long getLeadingMillis() {
    return maxInlierTimeMillis;
  }

  public long getLeadingArrivalMillis() {
    return leadingArrivalMillis;
  }

  /** Discards the reached time after {@code timeMillis}, which came from wrong clocks. */
  public void resetReachedTime(long timeMillis) {
    reachedMillis = timeMillis;
  }

  /** Counts the leading time although no second record agrees with it. */
  public void acceptLeadingTime() {
    reachedMillis = Math.max(reachedMillis, maxInlierTimeMillis);
  }

  /** Returns whether the leading record arrived within {@code lagMillis} of its event time. */
  public boolean arrivedWithin(long lagMillis) {
    return maxInlierTimeMillis > 0
        && Math.abs(leadingArrivalMillis - maxInlierTimeMillis) <= lagMillis;
  }
}
