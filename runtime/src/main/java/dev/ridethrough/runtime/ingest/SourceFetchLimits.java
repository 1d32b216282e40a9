package dev.ridethrough.runtime.ingest;

import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;

/** The size and the timeout of a source's fetches, which must suit the bandwidth and the quota. */
final class SourceFetchLimits {
  /** Needs about 20 Mbit/s. A short timeout detects a frozen broker soon. */
  static final Duration INITIAL_TIMEOUT = Duration.ofMillis(3_333);

  private static final int INITIAL_FETCH_BYTES = 8 << 20;

  /** Each step is for a twelfth of the bandwidth, down to about 12 kbit/s. */
  private static final int MAX_STEP_COUNT = 3;

  private static final int MIN_QUOTA_FETCH_BYTES = 128 << 10;

  /** Three times the period over which a broker measures a quota by default. */
  private static final Duration THROTTLE_EXPIRY = Duration.ofSeconds(33);

  private int stepCount;
  private int quotaFetchBytes = INITIAL_FETCH_BYTES;
  private long throttleExpiryNanos;

  /** Returns the total of the concurrent fetches from all brokers. */
  int getFetchBytes() {
    return Math.min(quotaFetchBytes, INITIAL_FETCH_BYTES >> 2 * stepCount);
  }

  Duration getTimeout() {
    return INITIAL_TIMEOUT.multipliedBy(Math.powExact(3, stepCount));
  }

  boolean isThrottled() {
    return quotaFetchBytes < INITIAL_FETCH_BYTES;
  }

  /** A timeout may also come from a frozen broker, so a fast, full response takes a step back. */
  void handleResponse(SourceClient.Response<?> response, int maxBytes, long nowNanos) {
    if (response.hasTimedOut()) {
      stepCount = Math.min(stepCount + 1, MAX_STEP_COUNT);
    } else if (response.sumRecordBytes() >= maxBytes / 4
        && response.latency().multipliedBy(100).compareTo(getTimeout()) < 0) {
      stepCount = Math.max(0, stepCount - 1);
    }
    // A broker discards a response that exceeds the rest of the quota, so large ones waste it.
    if (response.throttleTime().isPositive()) {
      quotaFetchBytes = Math.max(MIN_QUOTA_FETCH_BYTES, quotaFetchBytes / 4);
      throttleExpiryNanos = nowNanos + response.throttleTime().plus(THROTTLE_EXPIRY).toNanos();
    } else if (nowNanos - throttleExpiryNanos >= 0) {
      quotaFetchBytes = INITIAL_FETCH_BYTES;
    }
  }
}
