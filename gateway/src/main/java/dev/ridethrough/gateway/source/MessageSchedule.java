package dev.ridethrough.gateway.source;

import dev.ridethrough.gateway.entry.SourceReport.MessageCycle;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /** Null unless the intervals repeat. */
  private @Nullable MessageCycle cycle;

  /** Continues the schedule that another reader has recognized. */
  void restoreCycle(MessageCycle inheritedCycle) {
    List<Long> intervals = inheritedCycle.intervalsMillis();
    Arrays.setAll(intervalsMillis, index -> intervals.get(index % intervals.size()));
    latestMillis = inheritedCycle.latestMillis();
    cycle = inheritedCycle;
  }

  @Nullable MessageCycle findCycle() {
    return cycle;
  }

  void addMessage(long timeMillis) {
    if (timeMillis > latestMillis + MAX_JITTER_MILLIS) {
      System.arraycopy(intervalsMillis, 0, intervalsMillis, 1, intervalsMillis.length - 1);
      intervalsMillis[0] = latestMillis == 0 ? 0 : timeMillis - latestMillis;
      latestMillis = timeMillis;
      cycle = detectCycle();
    }
  }

  /** Returns the earliest expected time of the next message, or Long.MAX_VALUE without a cycle. */
  long predictNextMillis() {
    if (cycle == null) {
      return Long.MAX_VALUE;
    }
    long intervalMillis = cycle.intervalsMillis().getLast();
    return latestMillis + intervalMillis - computeJitterMillis(intervalMillis);
  }

  private @Nullable MessageCycle detectCycle() {
    for (int length = 1; length <= MAX_CYCLE_LENGTH; length++) {
      if (hasCycle(length)) {
        return new MessageCycle(
            latestMillis, Arrays.stream(intervalsMillis, 0, length).boxed().toList());
      }
    }
    return null;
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
