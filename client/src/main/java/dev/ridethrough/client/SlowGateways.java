package dev.ridethrough.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the gateways that respond, but slowly, as behind a congested link or on a busy host. Hedges
 * alone would leave such a gateway saturated. Thread-safe. See journal/fleet-stalls.md and
 * journal/one-commit-close.md.
 */
final class SlowGateways {
  /** Longer than a failover of the log, which delays all gateways alike. */
  private static final long MIN_SLOW_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long MEAN_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final double MEAN_GAIN = 0.125;

  /** A mean above this multiple of another gateway's, plus a margin, is slow. */
  private static final double SLOW_MEAN_FACTOR = 1.5;

  private static final double MARGIN_SHARE = 0.125;

  /** A gateway's moving mean latency, and the time of its latest sample. */
  private record MeanLatency(double millis, long sampleNanos) {}

  /** The end times of the first and the latest of a gateway's consecutive slow attempts. */
  private record SlowPeriod(long startNanos, long endNanos) {}

  private final long slowLatencyMillis;
  private final Map<Integer, SlowPeriod> periodsByIndex = new HashMap<>();

  private final Map<Integer, MeanLatency> meansByIndex = new HashMap<>();

  SlowGateways(Duration slowLatency) {
    slowLatencyMillis = slowLatency.toMillis();
  }

  synchronized void recordLatency(int gatewayIndex, long latencyMillis, long nowNanos) {
    removeExpiredMeans(nowNanos);
    meansByIndex.merge(
        gatewayIndex,
        new MeanLatency(latencyMillis, nowNanos),
        (mean, sample) ->
            new MeanLatency(mean.millis + MEAN_GAIN * (sample.millis - mean.millis), nowNanos));
    SlowPeriod period = findPeriod(gatewayIndex, nowNanos);
    if (latencyMillis < slowLatencyMillis) {
      periodsByIndex.remove(gatewayIndex);
    } else {
      periodsByIndex.put(
          gatewayIndex, new SlowPeriod(period == null ? nowNanos : period.startNanos, nowNanos));
    }
  }

  synchronized boolean isSlow(int gatewayIndex, long nowNanos) {
    SlowPeriod period = findPeriod(gatewayIndex, nowNanos);
    return (period != null && period.endNanos - period.startNanos >= MIN_SLOW_PERIOD_NANOS)
        || isSlowerThanAnother(gatewayIndex, nowNanos);
  }

  /** Hedges and retries supply the other gateways' means, so no request is sent to measure one. */
  private boolean isSlowerThanAnother(int gatewayIndex, long nowNanos) {
    removeExpiredMeans(nowNanos);
    MeanLatency mean = meansByIndex.get(gatewayIndex);
    double marginMillis = MARGIN_SHARE * slowLatencyMillis;
    return mean != null
        && meansByIndex.values().stream()
            .anyMatch(other -> mean.millis > SLOW_MEAN_FACTOR * other.millis + marginMillis);
  }

  private void removeExpiredMeans(long nowNanos) {
    meansByIndex.values().removeIf(mean -> nowNanos - mean.sampleNanos >= MEAN_RETENTION_NANOS);
  }

  private @Nullable SlowPeriod findPeriod(int gatewayIndex, long nowNanos) {
    SlowPeriod period = periodsByIndex.get(gatewayIndex);
    return period != null && nowNanos - period.endNanos < AVOIDANCE_NANOS ? period : null;
  }
}
