package dev.ridethrough.client;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a request with producer headers also goes to another gateway. Thread-safe. See
 * journal/ingest-waits.md.
 */
final class HedgePolicy {
  /** A gateway that responds only to earlier requests gets this multiple of the hedge delay. */
  private static final int RESPONSIVE_DELAY_FACTOR = 5;

  private static final int LATENCY_FACTOR = 2;
  private static final double LATENCY_GAIN = 0.125;

  /**
   * Only a mean that lasts this long raises an attempt's delay. After a failover of the log, the
   * requests to a frozen gateway would otherwise wait for twice its duration.
   */
  private static final long LATENCY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The budget is counted in responses, so at most one request in this many is hedged on it. */
  private static final int HEDGE_COST = 10;

  private static final int MAX_BUDGET = 10 * HEDGE_COST;

  /** A running gateway commits or drops an abandoned attempt within this time. */
  static final long ABANDONED_ATTEMPT_MILLIS = 500;

  private final long minDelayMillis;
  private final long[] responseTimesNanos;
  private double meanLatencyMillis;

  // The lowest mean in the present period and in the previous one.
  private double minMeanMillis;
  private double previousMinMeanMillis;
  private long periodStartNanos = System.nanoTime();
  private long newestCompletedStartNanos = System.nanoTime();
  private long newestResponseNanos = System.nanoTime();
  private long abandonedUntilNanos = System.nanoTime();
  private int responsiveIndex;
  private int budget = 2 * HEDGE_COST;

  HedgePolicy(Duration minDelay, int gatewayCount) {
    minDelayMillis = minDelay.toMillis();
    responseTimesNanos = new long[gatewayCount];
    Arrays.fill(responseTimesNanos, System.nanoTime());
  }

  /** Returns the time without any response after which a gateway counts as stopped. */
  synchronized long getDelayMillis() {
    return computeDelayMillis(meanLatencyMillis);
  }

  /** Returns for how long an attempt waits for a gateway that counts as stopped. */
  synchronized long getAttemptDelayMillis() {
    return computeDelayMillis(Math.min(minMeanMillis, previousMinMeanMillis));
  }

  private long computeDelayMillis(double latencyMillis) {
    return Math.max(minDelayMillis, (long) (LATENCY_FACTOR * latencyMillis));
  }

  synchronized boolean isSilent(Attempt<?> attempt) {
    long silenceNanos = System.nanoTime() - responseTimesNanos[attempt.getGatewayIndex()];
    return attempt.getElapsedMillis() >= getAttemptDelayMillis()
        && TimeUnit.NANOSECONDS.toMillis(silenceNanos) >= getDelayMillis();
  }

  /** Returns whether only other gateways have responded since {@code attempt} started. */
  synchronized boolean isOvertaken(Attempt<?> attempt) {
    return responseTimesNanos[attempt.getGatewayIndex()] - attempt.getStartNanos() < 0
        && newestResponseNanos - attempt.getStartNanos() > 0;
  }

  /** Returns whether {@code attempt} gets a hedge now, and charges the budget for it. */
  synchronized boolean requestHedge(Attempt<?> attempt) {
    boolean isSilent = isSilent(attempt);
    // A completed later request shows that neither the link nor the cluster is overloaded.
    boolean hasLaterCompletion = newestCompletedStartNanos - attempt.getStartNanos() > 0;
    if (isSilent && hasLaterCompletion) {
      return true;
    }
    int delayFactor = hasLaterCompletion ? 1 : RESPONSIVE_DELAY_FACTOR;
    boolean isDue = isSilent || attempt.getElapsedMillis() / delayFactor >= getDelayMillis();
    if (!isDue || budget < HEDGE_COST) {
      return false;
    }
    budget -= HEDGE_COST;
    return true;
  }

  synchronized void recordResponse(Attempt<?> attempt, Response response) {
    responseTimesNanos[attempt.getGatewayIndex()] = System.nanoTime();
    if (response.isRetriable()) {
      return;
    }
    newestResponseNanos = System.nanoTime();
    responsiveIndex = attempt.getGatewayIndex();
    budget = Math.min(MAX_BUDGET, budget + 1);
    recordLatency(attempt.getElapsedMillis(), newestResponseNanos);
    if (attempt.getStartNanos() - newestCompletedStartNanos > 0) {
      newestCompletedStartNanos = attempt.getStartNanos();
    }
  }

  synchronized void recordLatency(long latencyMillis, long nowNanos) {
    meanLatencyMillis += LATENCY_GAIN * (latencyMillis - meanLatencyMillis);
    if (nowNanos - periodStartNanos >= LATENCY_PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      previousMinMeanMillis = minMeanMillis;
      minMeanMillis = meanLatencyMillis;
    }
    minMeanMillis = Math.min(minMeanMillis, meanLatencyMillis);
  }

  /** Returns the gateway of the latest definitive response. */
  synchronized int getResponsiveIndex() {
    return responsiveIndex;
  }

  synchronized void recordAbandonedAttempt() {
    abandonedUntilNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ABANDONED_ATTEMPT_MILLIS);
  }

  /** Returns for how long the loser of a hedge may still reach the ledger. */
  synchronized long getAbandonedAttemptMillis() {
    return Math.max(0, TimeUnit.NANOSECONDS.toMillis(abandonedUntilNanos - System.nanoTime()));
  }
}
