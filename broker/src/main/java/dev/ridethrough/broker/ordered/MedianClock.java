package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.node.Clock;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * This machine's wall clock, limited to the range of the other voters' clocks. Of three voters that
 * is the median, so one wrong clock changes no append time. See {@code
 * journal/wall-clock-steps.md}.
 */
final class MedianClock {
  private final Clock clock;

  /** The difference between each peer's time and this machine's monotonic clock. */
  private final Map<String, Long> offsetsMillis = new HashMap<>();

  MedianClock(Clock clock) {
    this.clock = clock;
  }

  void recordPeerTime(String address, long epochMillis) {
    offsetsMillis.put(address, epochMillis - clock.getMonotonicMillis());
  }

  void retainPeers(Collection<String> addresses) {
    offsetsMillis.keySet().retainAll(addresses);
  }

  long getEpochMillis() {
    if (offsetsMillis.size() < 2) {
      return clock.getEpochMillis();
    }
    long monotonicMillis = clock.getMonotonicMillis();
    return Math.clamp(
        clock.getEpochMillis(),
        monotonicMillis + Collections.min(offsetsMillis.values()),
        monotonicMillis + Collections.max(offsetsMillis.values()));
  }
}
