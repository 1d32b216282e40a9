package dev.ridethrough.core.gateway.ingest;

import java.util.stream.IntStream;

/** Predicts the event time of a stream's next message, if the intervals between them repeat. */
final class MessageSchedule {
  /** Messages within this time count as one, and intervals may differ by at most as much. */
  private static final long MAX_JITTER_MILLIS = 250;

  private static final int INTERVAL_TO_JITTER_RATIO = 50;

  /** The number of senders with one period and different phases that can be recognized. */
  private static final int MAX_CYCLE_LENGTH = 16;

  /** Latest first, and 0 where unknown. */
  private final long[] intervalsMillis = new long[2 * MAX_CYCLE_LENGTH];

  private long latestMillis;

  void addMessage(long timeMillis) {
    if (timeMillis > latestMillis + MAX_JITTER_MILLIS) {
      System.arraycopy(intervalsMillis, 0, intervalsMillis, 1, intervalsMillis.length - 1);
      intervalsMillis[0] = latestMillis == 0 ? 0 : timeMillis - latestMillis;
      latestMillis = timeMillis;
    }
  }

  /** Returns the earliest expected time of the next message, or Long.MAX_VALUE without a cycle. */
  long predictNextMillis() {
    for (int length = 1; length <= MAX_CYCLE_LENGTH; length++) {
      if (hasCycle(length)) {
        long intervalMillis = intervalsMillis[length - 1];
        return latestMillis + intervalMillis - computeJitterMillis(intervalMillis);
      }
    }
    return Long.MAX_VALUE;
  }

  /** One pair of equal intervals is too common among random arrivals. */
  private boolean hasCycle(int length) {
    return IntStream.range(0, Math.max(2, length))
        .allMatch(
            index ->
                Math.abs(intervalsMillis[index] - intervalsMillis[index + length])
                    < computeJitterMillis(intervalsMillis[index + length]));
  }

  private static long computeJitterMillis(long intervalMillis) {
    return Math.min(MAX_JITTER_MILLIS, intervalMillis / INTERVAL_TO_JITTER_RATIO);
  }
}
