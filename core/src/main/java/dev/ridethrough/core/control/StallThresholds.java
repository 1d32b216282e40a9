package dev.ridethrough.core.control;

import java.util.List;

/**
 * Classifies workers by their {@link ControlRecord.NodeStalled} reports. The thresholds follow the
 * median worker, so a load that delays all workers makes none slow. Roles leave only slow workers
 * and prefer fast ones, so a worker near one threshold causes no repeated moves.
 */
record StallThresholds(long maxFastPpm, long minSlowPpm) {
  /** In the order of preference. */
  enum Speed {
    FAST,
    NORMAL,
    SLOW
  }

  private static final long FAST_MARGIN_PPM = 4_000;

  /** With stalls of less than 200 ms in 10 s, a worker's partials are under 50 ms late. */
  private static final long SLOW_MARGIN_PPM = 20_000;

  static StallThresholds fromWorkers(List<NodeState> workers) {
    int[] stallPpms = workers.stream().mapToInt(NodeState::readStallPpm).sorted().toArray();
    long medianPpm = stallPpms.length == 0 ? 0 : stallPpms[stallPpms.length / 2];
    return new StallThresholds(medianPpm + FAST_MARGIN_PPM, 2 * medianPpm + SLOW_MARGIN_PPM);
  }

  Speed classifyWorker(NodeState worker) {
    if (worker.readStallPpm() >= minSlowPpm) {
      return Speed.SLOW;
    }
    return worker.readStallPpm() <= maxFastPpm ? Speed.FAST : Speed.NORMAL;
  }
}
