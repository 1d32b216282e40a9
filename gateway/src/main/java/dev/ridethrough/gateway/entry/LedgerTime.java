package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.EventTimeSummary;

/**
 * The state machine's two clocks. The append time is the ledger leader's wall clock. The active
 * time counts only the intervals in which the ledger was taking entries, so neither an outage nor a
 * clock jump expires a producer, a writer or a deduplication answer.
 */
public final class LedgerTime {
  /** A longer interval between two entries means that the ledger was idle or unavailable. */
  private static final long MAX_ACTIVE_INTERVAL_MILLIS = 1_000;

  /** What a longer interval counts for, so that timeouts also expire on a very slow ledger. */
  private static final long INACTIVE_INTERVAL_CREDIT_MILLIS = 250;

  /** How far the barrier-free range trails the future limit; a commit may take this long. */
  private static final long FUTURE_MARGIN_MILLIS = 30_000;

  private long appendTimeMillis;
  private long activeMillis;
  private long barrierFreeLimitMillis;

  public void readFrom(ByteReader reader) {
    appendTimeMillis = reader.readSignedVarLong();
    activeMillis = reader.readVarLong();
    barrierFreeLimitMillis = reader.readVarLong();
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeSignedVarLong(appendTimeMillis)
        .writeVarLong(activeMillis)
        .writeVarLong(barrierFreeLimitMillis);
  }

  /** Returns the interval since the previous entry by the append times, or 0 if negative. */
  public long advanceTime(long newAppendTimeMillis) {
    long intervalMillis = Math.max(0, newAppendTimeMillis - appendTimeMillis);
    activeMillis +=
        intervalMillis > MAX_ACTIVE_INTERVAL_MILLIS
            ? INACTIVE_INTERVAL_CREDIT_MILLIS
            : intervalMillis;
    appendTimeMillis = newAppendTimeMillis;
    return intervalMillis;
  }

  /** {@code clockMillis} is a time that both the leader's and a gateway's clock have reached. */
  public void advanceNeverFutureTime(long clockMillis) {
    barrierFreeLimitMillis =
        Math.max(
            barrierFreeLimitMillis,
            clockMillis + EventTimeSummary.CLOCK_TOLERANCE_MILLIS - FUTURE_MARGIN_MILLIS);
  }

  /**
   * Returns the event time up to which no later commit of a new batch is answered as future. It
   * never decreases, so a gateway with any prefix of the ledger can admit such rows without a
   * barrier.
   */
  public long getNeverFutureMillis() {
    return barrierFreeLimitMillis;
  }

  /** Returns the event time after which a row is future. */
  public long getFutureLimitMillis() {
    return Math.max(
        barrierFreeLimitMillis, appendTimeMillis + EventTimeSummary.CLOCK_TOLERANCE_MILLIS);
  }

  public long getAppendTimeMillis() {
    return appendTimeMillis;
  }

  public long getActiveMillis() {
    return activeMillis;
  }
}
