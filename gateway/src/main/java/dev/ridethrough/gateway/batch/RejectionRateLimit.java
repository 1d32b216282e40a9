package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.time.TokenBucket;

/**
 * Bounds what one gateway adds to a job's rejected list. Listing a row costs far more than
 * accepting it, so without a bound, producers that are behind closed windows never catch up.
 * Thread-safe.
 */
public final class RejectionRateLimit {
  private static final double MAX_BYTES_PER_SECOND = 1 << 20;
  private static final double BURST_SECONDS = 32;

  private final TokenBucket bucket;

  public RejectionRateLimit(Clock clock) {
    bucket = new TokenBucket(clock, MAX_BYTES_PER_SECOND, BURST_SECONDS);
  }

  synchronized boolean hasBalance() {
    return bucket.exceedsFraction(0);
  }

  synchronized void takeBytes(int byteCount) {
    bucket.takeTokens(byteCount);
  }
}
