package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.MergerId;
import java.util.HashMap;
import java.util.Map;

/** Detects the mergers that have lost their state without a new assignment, as in a suspension. */
final class MergerIncarnations {
  /** One acknowledged batch is repeated after this long, to learn its merger's incarnation. */
  private static final long PROBE_INTERVAL_MILLIS = 5_000;

  private final Map<MergerId, Long> incarnations = new HashMap<>();
  private final Map<MergerId, Long> probeTimesMillis = new HashMap<>();

  /** Returns whether {@code merger} now lacks the batches that it has acknowledged before. */
  boolean recordIncarnation(MergerId merger, long incarnation, long nowMillis) {
    probeTimesMillis.put(merger, nowMillis + PROBE_INTERVAL_MILLIS);
    Long previous = incarnations.put(merger, incarnation);
    return previous != null && previous != incarnation;
  }

  boolean isAnyProbeDue(long nowMillis) {
    return probeTimesMillis.values().stream().anyMatch(time -> time <= nowMillis);
  }

  /** Returns true once in each interval in which {@code merger} has sent no acknowledgement. */
  boolean takeProbeFlag(MergerId merger, long nowMillis) {
    if (nowMillis < probeTimesMillis.getOrDefault(merger, Long.MAX_VALUE)) {
      return false;
    }
    probeTimesMillis.put(merger, nowMillis + PROBE_INTERVAL_MILLIS);
    return true;
  }

  /** Drops the probes that no entry has taken. The next acknowledgement schedules a new one. */
  void cancelDueProbes(long nowMillis) {
    probeTimesMillis.values().removeIf(time -> time <= nowMillis);
  }
}
