package dev.ridethrough.broker.ordered;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The clocks of gateways and workers, as differences to this machine's monotonic clock. */
final class ClientClocks {
  /** Delayed messages arrive in a burst, so a difference counts once it has lasted this long. */
  private static final long STABLE_MILLIS = 2_000;

  private static final long MAX_JITTER_MILLIS = 1_000;

  private record Sample(String rack, long offsetMillis, long firstMillis, long lastMillis) {}

  private final Map<String, Sample> samplesByAddress = new HashMap<>();

  void recordTime(String address, String rack, long epochMillis, long monotonicMillis) {
    long offsetMillis = epochMillis - monotonicMillis;
    Sample previous = samplesByAddress.get(address);
    samplesByAddress.put(
        address,
        previous != null && Math.abs(previous.offsetMillis - offsetMillis) <= MAX_JITTER_MILLIS
            ? new Sample(rack, previous.offsetMillis, previous.firstMillis, monotonicMillis)
            : new Sample(rack, offsetMillis, monotonicMillis, monotonicMillis));
  }

  /** Returns the rack of each client whose clock is within {@code toleranceMillis} of a clock. */
  Stream<String> listAgreeingRacks(long offsetMillis, long toleranceMillis) {
    return samplesByAddress.values().stream()
        .filter(sample -> sample.lastMillis - sample.firstMillis >= STABLE_MILLIS)
        .filter(sample -> Math.abs(sample.offsetMillis - offsetMillis) <= toleranceMillis)
        .map(Sample::rack);
  }

  void removeSamples() {
    samplesByAddress.clear();
  }
}
