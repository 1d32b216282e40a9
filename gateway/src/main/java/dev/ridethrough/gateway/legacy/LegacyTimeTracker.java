package dev.ridethrough.gateway.legacy;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import org.jspecify.annotations.Nullable;

/** The event time that a stream of batches has reached, in ledger versions 1, 2 and 5. */
final class LegacyTimeTracker {
  static final long CLOCK_TOLERANCE_MILLIS = 60_000;
  private static final long REAL_TIME_LAG_MILLIS = 2_000;

  private long reachedMillis;
  private long maxInlierTimeMillis;
  private long leadingArrivalMillis;
  private int fingerprint;

  static LegacyTimeTracker readFrom(ByteReader reader) {
    LegacyTimeTracker tracker = new LegacyTimeTracker();
    tracker.reachedMillis = reader.readVarLong();
    tracker.maxInlierTimeMillis = reader.readVarLong();
    tracker.leadingArrivalMillis = reader.readVarLong();
    tracker.fingerprint = (int) reader.readSignedVarLong();
    return tracker;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(reachedMillis).writeVarLong(maxInlierTimeMillis);
    writer.writeVarLong(leadingArrivalMillis).writeSignedVarLong(fingerprint);
  }

  void addSummary(@Nullable EventTimeSummary summary, long clockMillis) {
    if (summary == null
        || (summary.fingerprint() == fingerprint
            && summary.maxInlierTimeMillis() == maxInlierTimeMillis)) {
      return;
    }
    reachedMillis = Math.max(reachedMillis, computeReachedMillis(summary, maxInlierTimeMillis));
    if (arrivedWithin(REAL_TIME_LAG_MILLIS)) {
      reachedMillis = Math.max(reachedMillis, Math.min(clockMillis, summary.maxInlierTimeMillis()));
    }
    maxInlierTimeMillis = summary.maxInlierTimeMillis();
    leadingArrivalMillis = clockMillis;
    fingerprint = summary.fingerprint();
  }

  long getReachedMillis() {
    return reachedMillis;
  }

  long getLeadingMillis() {
    return maxInlierTimeMillis;
  }

  long getLeadingArrivalMillis() {
    return leadingArrivalMillis;
  }

  void resetReachedTime(long timeMillis) {
    reachedMillis = timeMillis;
  }

  void acceptLeadingTime() {
    reachedMillis = Math.max(reachedMillis, maxInlierTimeMillis);
  }

  boolean arrivedWithin(long lagMillis) {
    return maxInlierTimeMillis > 0
        && Math.abs(leadingArrivalMillis - maxInlierTimeMillis) <= lagMillis;
  }

  static @Nullable EventTimeSummary concatenateSummaries(
      @Nullable EventTimeSummary first, @Nullable EventTimeSummary second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return new EventTimeSummary(
        Math.max(first.fourthLargestSampleMillis(), second.fourthLargestSampleMillis()),
        Math.max(
            first.secondLargestTimeMillis(),
            computeReachedMillis(second, first.maxInlierTimeMillis())),
        second.maxInlierTimeMillis(),
        second.fingerprint());
  }

  static boolean contradictsTime(EventTimeSummary summary, long timeMillis) {
    long sampleMillis = summary.fourthLargestSampleMillis();
    return (sampleMillis > 0 ? sampleMillis : summary.maxInlierTimeMillis())
        < timeMillis - CLOCK_TOLERANCE_MILLIS;
  }

  private static long computeReachedMillis(EventTimeSummary summary, long previousMillis) {
    return summary.secondLargestTimeMillis() > 0
        ? summary.secondLargestTimeMillis()
        : Math.min(previousMillis, summary.maxInlierTimeMillis());
  }
}
