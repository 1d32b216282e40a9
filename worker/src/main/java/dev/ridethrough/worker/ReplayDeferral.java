package dev.ridethrough.worker;

import dev.ridethrough.core.control.MassRecovery;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;

/**
 * Defers replay in a {@link MassRecovery} until a live window has finished. Replay would take the
 * CPU that all workers then need to start, connect and compile. See {@code
 * journal/fleet-stalls.md}.
 */
final class ReplayDeferral {
  private static final long MAX_DEFERRAL_MILLIS = 20_000;

  /** With longer panes, a close is unlikely to fall into the workers' start. */
  static final long MAX_PANE_MILLIS = 15_000;

  private boolean hasStarted;
  private long initialClosedMillis;
  private long deadlineMillis = Long.MIN_VALUE;

  /**
   * Starts or ends the deferral.
   *
   * @param isRecovering whether this worker has partitions of a live job in a mass recovery
   * @param finishedEnds the finished window ends of each operator
   */
  void updateState(
      boolean isRecovering,
      long paneMillis,
      long closedMillis,
      List<TimeRanges> finishedEnds,
      long nowMillis) {
    if (isRecovering && !hasStarted && paneMillis <= MAX_PANE_MILLIS) {
      initialClosedMillis = closedMillis;
      deadlineMillis = nowMillis + MAX_DEFERRAL_MILLIS;
    }
    hasStarted = isRecovering;
    if (!isRecovering
        || (closedMillis > initialClosedMillis
            && finishedEnds.stream().anyMatch(ends -> ends.containsTime(closedMillis)))) {
      deadlineMillis = Long.MIN_VALUE;
    }
  }

  boolean isActive(long nowMillis) {
    return nowMillis < deadlineMillis;
  }
}
