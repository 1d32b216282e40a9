package dev.ridethrough.core.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * The fold's two clocks. The append time is the ledger leader's wall clock. The active time counts
 * only the intervals in which the ledger was taking entries, so neither an outage nor a clock jump
 * expires a producer, a writer or a deduplication answer.
 */
final class LedgerTime {
  /** A longer interval between two entries means that the ledger was idle or unavailable. */
  private static final long MAX_ACTIVE_INTERVAL_MILLIS = 1_000;

  /** What a longer interval counts for, so that timeouts also expire on a very slow ledger. */
  private static final long INACTIVE_INTERVAL_CREDIT_MILLIS = 250;

  /** The active time for which {@link #getPeakTimeMillis} hides a backward step of the clock. */
  private static final long PEAK_RETENTION_MILLIS = 60_000;

  private long appendTimeMillis;
  private long activeMillis;
  private long peakTimeMillis;
  private long peakActiveMillis;

  void readFrom(ByteReader reader) {
    appendTimeMillis = reader.readSignedVarLong();
    activeMillis = reader.readVarLong();
  }

  void writeTo(ByteWriter writer) {
    writer.writeSignedVarLong(appendTimeMillis).writeVarLong(activeMillis);
  }

  /** Returns the interval since the previous entry by the append times, or 0 if negative. */
  long advanceTime(long newAppendTimeMillis) {
    long intervalMillis = Math.max(0, newAppendTimeMillis - appendTimeMillis);
    activeMillis +=
        intervalMillis > MAX_ACTIVE_INTERVAL_MILLIS
            ? INACTIVE_INTERVAL_CREDIT_MILLIS
            : intervalMillis;
    appendTimeMillis = newAppendTimeMillis;
    if (appendTimeMillis >= peakTimeMillis
        || activeMillis - peakActiveMillis > PEAK_RETENTION_MILLIS) {
      peakTimeMillis = appendTimeMillis;
      peakActiveMillis = activeMillis;
    }
    return intervalMillis;
  }

  long getAppendTimeMillis() {
    return appendTimeMillis;
  }

  /** Returns the largest recent append time. Only admission uses it, so snapshots omit it. */
  long getPeakTimeMillis() {
    return Math.max(appendTimeMillis, peakTimeMillis);
  }

  long getActiveMillis() {
    return activeMillis;
  }
}
