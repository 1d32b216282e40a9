package dev.ridethrough.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the gateways that response, but slowly, as behind a congested link. Hedges alone would
 * leave such a gateway saturated. Thread-safe. See journal/fleet-stalls.md.
 */
final class SlowGateways {
  /** Longer than a failover of the log, which delays all gateways alike. */
  private static final long MIN_SLOW_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** The end times of the first and the latest of a gateway's consecutive slow attempts. */
  private record SlowPeriod(long startNanos, long endNanos) {}

  private final long slowLatencyMillis;
  private final Map<Integer, SlowPeriod> periodsByIndex = new HashMap<>();

  SlowGateways(Duration slowLatency) {
    slowLatencyMillis = slowLatency.toMillis();
  }

  synchronized void recordLatency(int gatewayIndex, long latencyMillis, long nowNanos) {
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
    return period != null && period.endNanos - period.startNanos >= MIN_SLOW_PERIOD_NANOS;
  }

  private @Nullable SlowPeriod findPeriod(int gatewayIndex, long nowNanos) {
    SlowPeriod period = periodsByIndex.get(gatewayIndex);
    return period != null && nowNanos - period.endNanos < AVOIDANCE_NANOS ? period : null;
  }
}
