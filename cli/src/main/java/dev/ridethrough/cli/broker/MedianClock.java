package dev.ridethrough.cli.broker;

import dev.ridethrough.core.node.Clock;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * This machine's wall clock, limited to the range of its peers' clocks. Of three brokers that is
 * the median, so one wrong clock changes no append time. See {@code journal/wall-clock-steps.md}.
 */
final class MedianClock {
  /** The least and the greatest difference between a peer's time and the monotonic clock. */
  private record OffsetRange(long minMillis, long maxMillis) {}

  private final Clock clock;
  private final Map<String, Long> offsetMillisByPeer = new HashMap<>();

  /** Null until two peers have reported. */
  private volatile @Nullable OffsetRange range;

  MedianClock(Clock clock) {
    this.clock = clock;
  }

  synchronized void recordPeerTime(String peerAddress, long epochMillis) {
    offsetMillisByPeer.put(peerAddress, epochMillis - clock.getMonotonicMillis());
    if (offsetMillisByPeer.size() > 1) {
      range =
          new OffsetRange(
              Collections.min(offsetMillisByPeer.values()),
              Collections.max(offsetMillisByPeer.values()));
    }
  }

  long getEpochMillis() {
    OffsetRange peers = range;
    long epochMillis = clock.getEpochMillis();
    long monotonicMillis = clock.getMonotonicMillis();
    return peers == null
        ? epochMillis
        : Math.clamp(
            epochMillis, monotonicMillis + peers.minMillis, monotonicMillis + peers.maxMillis);
  }
}
