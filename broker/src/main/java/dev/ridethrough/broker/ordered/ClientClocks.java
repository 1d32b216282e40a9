package dev.ridethrough.broker.ordered;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The clocks of gateways and workers, as differences to this machine's monotonic clock. */
final class ClientClocks {
  /** Delayed messages arrive in a burst, so a difference counts once it has lasted this long. */
  private static final long STABLE_MILLIS = 2_000;

  /** An idle client asks each voter about every 3 s. */
  private static final long EXPIRY_MILLIS = 10_000;

  private static final long MAX_JITTER_MILLIS = 1_000;

  private record Sample(ClockReading reading, long firstMillis, long lastMillis) {}

  private final Map<String, Sample> samplesByAddress = new HashMap<>();

  void recordReading(String address, ClockReading reading, long monotonicMillis) {
    Sample previous = samplesByAddress.get(address);
    samplesByAddress.put(
        address,
        previous != null
                && Math.abs(previous.reading.offsetMillis() - reading.offsetMillis())
                    <= MAX_JITTER_MILLIS
            ? new Sample(reading, previous.firstMillis, monotonicMillis)
            : new Sample(reading, monotonicMillis, monotonicMillis));
  }

  /**
   * Omits a reading that its client has not repeated, since its machine's clock may have changed.
   */
  List<ClockReading> listReadings(long monotonicMillis, boolean requiresStability) {
    return samplesByAddress.values().stream()
        .filter(
            sample -> !requiresStability || sample.lastMillis - sample.firstMillis >= STABLE_MILLIS)
        .filter(sample -> monotonicMillis - sample.lastMillis < EXPIRY_MILLIS)
        .map(Sample::reading)
        .toList();
  }

  void removeSamples() {
    samplesByAddress.clear();
  }
}
