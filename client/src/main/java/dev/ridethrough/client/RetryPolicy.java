package dev.ridethrough.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An immutable copy of the durations in {@link ClientOptions}. */
record RetryPolicy(
    Duration requestTimeout,
    Duration retryTimeout,
    Duration maxRetryAfter,
    @Nullable Duration hedgeDelay) {
  /** When all gateways stall, each further copy of a request adds to their backlog. */
  private static final int LATER_HEDGE_FACTOR = 7;

  /** Returns the wait before another attempt joins {@code openAttemptCount} unanswered ones. */
  long getHedgeDelayMillis(int openAttemptCount) {
    return hedgeDelay == null
        ? Long.MAX_VALUE
        : hedgeDelay.toMillis() * (openAttemptCount == 1 ? 1 : LATER_HEDGE_FACTOR);
  }
}
