package dev.ridethrough.worker;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures by how much the event loop's idle waits exceed their timeouts, and publishes that share
 * of the time. It is steal time, run queue time and collection pauses, and hardly depends on the
 * worker's roles, so moving a role does not move the signal. See {@code journal/slow-workers.md}.
 */
final class StallReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(StallReporter.class);
  private static final long INTERVAL_MILLIS = 10_000;

  /** Most windows end at multiples of the interval. Roles then move long before the next close. */
  private static final long PHASE_MILLIS = 1_300;

  /** The resolution of the event loop's timer. */
  private static final long TOLERANCE_NANOS = 2_000_000;

  /** Every node applies each report, so a change must exceed both of these. */
  private static final double MIN_CHANGE_FACTOR = 1.6;

  private static final int MIN_CHANGE_PPM = 8_000;

  private final NodeEnvironment environment;
  private final Clock clock;
  private final ControlClient controlClient;

  /** The median of the last three intervals counts, so that a single pause moves nothing. */
  private final int[] samplesPpm = new int[3];

  private int sampleIndex;
  private long intervalIndex;
  private long intervalStartNanos;
  private long stallNanos;
  private boolean isWaiting;
  private long deadlineNanos;

  StallReporter(NodeEnvironment environment, ControlClient controlClient) {
    this.environment = environment;
    this.controlClient = controlClient;
    clock = environment.clock();
    intervalIndex = getIntervalIndex();
    intervalStartNanos = clock.getNanos();
  }

  /** Records that the event loop will wait for at most {@code timeoutMillis}. */
  void recordWait(long nowNanos, long timeoutMillis) {
    isWaiting = true;
    deadlineNanos = nowNanos + timeoutMillis * 1_000_000 + TOLERANCE_NANOS;
  }

  /** Must be called at the start of each step. */
  void recordStep(long nowNanos) {
    stallNanos += isWaiting ? Math.max(0, nowNanos - deadlineNanos) : 0;
    isWaiting = false;
    if (getIntervalIndex() != intervalIndex) {
      intervalIndex = getIntervalIndex();
      long elapsedNanos = Math.max(INTERVAL_MILLIS * 1_000_000, nowNanos - intervalStartNanos);
      sampleIndex = (sampleIndex + 1) % samplesPpm.length;
      samplesPpm[sampleIndex] = (int) (1e6 * stallNanos / elapsedNanos);
      intervalStartNanos = nowNanos;
      stallNanos = 0;
      reportChange(Arrays.stream(samplesPpm).sorted().toArray()[samplesPpm.length / 2]);
    }
  }

  private void reportChange(int stallPpm) {
    if (!controlClient.isReady() || !controlClient.getState().isMember(environment.identity())) {
      return;
    }
    int reportedPpm = controlClient.getState().getStallPpm(environment.identity());
    if (Math.abs(stallPpm - reportedPpm) >= MIN_CHANGE_PPM
        && Math.max(stallPpm, reportedPpm) >= MIN_CHANGE_FACTOR * Math.min(stallPpm, reportedPpm)) {
      LOGGER.info("Reporting stallPpm={} instead of {}", stallPpm, reportedPpm);
      controlClient.appendRecord(
          new ControlRecord.NodeStalled(environment.identity(), stallPpm),
          Callback.ignoreOutcome());
    }
  }

  private long getIntervalIndex() {
    return Math.floorDiv(clock.getEpochMillis() - PHASE_MILLIS, INTERVAL_MILLIS);
  }
}
