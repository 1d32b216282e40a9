package dev.ridethrough.runtime.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LongSummaryStatistics;

/** The recent round trips to one broker, on a monotonic clock. Thread-safe. */
final class ProbeHistory {
  private static final long WINDOW_MILLIS = 6_000;

  /**
   * A round trip is delayed if it exceeds the shortest by this much, as any retransmission does.
   */
  private static final long MIN_DELAY_MILLIS = 100;

  private static final long SLOW_TOTAL_MILLIS = 1_000;
  private static final long HEALTHY_TOTAL_MILLIS = 250;
  private static final long MAX_ANSWER_AGE_MILLIS = 1_500;

  private record Delay(long endMillis, long durationMillis) {}

  private final Deque<Delay> delays = new ArrayDeque<>();
  private long minRoundTripMillis = Long.MAX_VALUE;
  private long answerMillis = Long.MIN_VALUE;

  synchronized void recordAnswer(long startMillis, long endMillis) {
    minRoundTripMillis = Math.min(minRoundTripMillis, endMillis - startMillis);
    answerMillis = endMillis;
    long delayMillis = endMillis - startMillis - minRoundTripMillis;
    if (delayMillis >= MIN_DELAY_MILLIS) {
      delays.add(new Delay(endMillis, delayMillis));
    }
    delays.removeIf(delay -> delay.endMillis() < endMillis - WINDOW_MILLIS);
  }

  /**
   * Returns whether the broker answers, but repeatedly late. The longest delay is ignored, because
   * a single pause or a failure is left to Kafka.
   */
  synchronized boolean isSlow(long nowMillis) {
    LongSummaryStatistics recent = summarizeDelays(nowMillis);
    return recent.getCount() > 1 && recent.getSum() - recent.getMax() >= SLOW_TOTAL_MILLIS;
  }

  synchronized boolean isHealthy(long nowMillis) {
    return answerMillis >= nowMillis - MAX_ANSWER_AGE_MILLIS
        && summarizeDelays(nowMillis).getSum() < HEALTHY_TOTAL_MILLIS;
  }

  private LongSummaryStatistics summarizeDelays(long nowMillis) {
    return delays.stream()
        .filter(delay -> delay.endMillis() >= nowMillis - WINDOW_MILLIS)
        .mapToLong(Delay::durationMillis)
        .summaryStatistics();
  }
}
