package dev.ridethrough.runtime.ingest;

import java.time.Duration;

/**
 * The size and the timeout of a source's fetches. Kafka's consumer silently repeats a fetch that
 * does not arrive within the request timeout, so the two must suit the bandwidth.
 *
 * @param fetchBytes the total of the concurrent fetches from all brokers
 */
record SourceFetchLimits(int fetchBytes, Duration requestTimeout) {
  /** Needs about 20 Mbit/s. A short timeout detects a frozen broker soon. */
  static final SourceFetchLimits INITIAL = new SourceFetchLimits(8 << 20, Duration.ofMillis(3_333));

  private static final int MIN_FETCH_BYTES = 128 << 10;

  /** Returns limits for a twelfth of the bandwidth, down to about 12 kbit/s. */
  SourceFetchLimits reduceBandwidth() {
    return fetchBytes <= MIN_FETCH_BYTES
        ? this
        : new SourceFetchLimits(fetchBytes / 4, requestTimeout.multipliedBy(3));
  }
}
