package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.SourcePlan;
import org.jspecify.annotations.Nullable;

/**
 * The event time that a stream of batches has reached. A time counts once two records agree on it,
 * within a batch or across consecutive batches.
 *
 * <p>The only record of a real-time stream's batch may match the clock, and yet have a wrong time
 * and precede a backlog. Its time is <em>pending</em>: the next batch replaces it, or the caller
 * accepts it where a close would reject no record of that backlog.
 */
public final class EventTimeTracker {
  /** A stream is real-time while its records arrive within this distance of the clock. */
  private static final long REAL_TIME_LAG_MILLIS = 2_000;

  /** A stall is longer than this, which the default {@code watermark_delay} covers. */
  private static final long MIN_STALL_MILLIS = 500;

  /** A stall is also this many mean intervals long, which steady random arrivals rarely are. */
  private static final long MIN_STALL_INTERVAL_COUNT = 10;

  private static final long INTERVAL_SMOOTHING_DIVISOR = 8;
  private static final long MAX_PENDING_DELAY_MILLIS = 1_000;

  private long reachedMillis;
  private long maxInlierTimeMillis;
  private long leadingArrivalMillis;
  private int fingerprint;

  /** The exponential moving average of the time between two batches; 0 before the second batch. */
  private long meanIntervalMillis;

  private long pendingMillis;

  /** Not stored: it matters only directly after {@link #addSummary}. */
  private boolean followsStall = true;

  public static EventTimeTracker readFrom(ByteReader reader, int ledgerVersion) {
    EventTimeTracker tracker = new EventTimeTracker();
    tracker.reachedMillis = reader.readVarLong();
    tracker.maxInlierTimeMillis = reader.readVarLong();
    tracker.leadingArrivalMillis = reader.readVarLong();
    tracker.fingerprint = (int) reader.readSignedVarLong();
    if (ledgerVersion >= 7) {
      tracker.meanIntervalMillis = reader.readVarLong();
      tracker.pendingMillis = reader.readVarLong();
    }
    return tracker;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(reachedMillis).writeVarLong(maxInlierTimeMillis);
    writer.writeVarLong(leadingArrivalMillis).writeSignedVarLong(fingerprint);
    writer.writeVarLong(meanIntervalMillis).writeVarLong(pendingMillis);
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
    long intervalMillis = Math.max(1, clockMillis - leadingArrivalMillis);
    followsStall = isStall(intervalMillis);
    if (leadingArrivalMillis > 0) {
      addInterval(intervalMillis);
    }
    pendingMillis = 0;
    maxInlierTimeMillis = summary.maxInlierTimeMillis();
    leadingArrivalMillis = clockMillis;
    fingerprint = summary.fingerprint();
    // After a stall, or at a constant lag, the stream's further records are behind the clock.
    if (summary.secondLargestTimeMillis() == 0
        && wasRealTime
        && arrivedWithin(REAL_TIME_LAG_MILLIS)) {
      pendingMillis = Math.min(expectedMillis, maxInlierTimeMillis);
    }
  }

  private boolean isStall(long intervalMillis) {
    return meanIntervalMillis > 0
        && intervalMillis
            > Math.max(MIN_STALL_MILLIS, MIN_STALL_INTERVAL_COUNT * meanIntervalMillis);
  }

  private void addInterval(long intervalMillis) {
    meanIntervalMillis +=
        (intervalMillis - meanIntervalMillis)
            / (meanIntervalMillis == 0 ? 1 : INTERVAL_SMOOTHING_DIVISOR);
  }

  public boolean hasPendingTime() {
    return pendingMillis > reachedMillis;
  }

  /**
   * Returns whether the pending time counts after {@code silentMillis} without a batch. That needs
   * a lateness that admits a backlog. After a stall it first waits for one, to avoid a revision.
   */
  public boolean isPendingTimeDue(long silentMillis, SourcePlan source) {
    long advanceMillis = pendingMillis - reachedMillis;
    return hasPendingTime()
        && source.lateness() instanceof LatenessPlan lateness
        && lateness.allowedMillis() >= advanceMillis + source.producerTimeoutMillis()
        && (!followsStall || silentMillis >= Math.min(MAX_PENDING_DELAY_MILLIS, advanceMillis / 2));
  }

  public void acceptPendingTime() {
    reachedMillis = Math.max(reachedMillis, pendingMillis);
    pendingMillis = 0;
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
    pendingMillis = 0;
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
