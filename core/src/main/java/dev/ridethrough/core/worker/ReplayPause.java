package dev.ridethrough.core.worker;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.function.Supplier;

/**
 * Pauses a live job's replay while a current result is due: after a takeover, around each close,
 * and while a close is overdue. A worker that puts its own live input first still shares the
 * brokers, the mergers and its machine with all other workers' replay.
 */
final class ReplayPause {
  private static final long MAX_CATCH_UP_MILLIS = 5_000;
  private static final long MAX_MARGIN_MILLIS = 1_000;

  private final long paneMillis;
  private final long watermarkDelayMillis;
  private final PaneLayout closes;
  private long catchUpDeadlineMillis = Long.MAX_VALUE;

  ReplayPause(long paneMillis, long watermarkDelayMillis, List<WindowSpec> windows) {
    this.paneMillis = paneMillis;
    this.watermarkDelayMillis = watermarkDelayMillis;
    closes = new PaneLayout(windows);
  }

  /**
   * Returns whether replay must neither start nor read a scan in this step.
   *
   * @param closedTimeMillis the event time up to which windows have closed
   * @param catchingUp whether a live cursor has not yet reached the end of its log partition
   * @param missingPanes the panes without which a current window has no result
   */
  boolean isPaused(
      Clock clock, long closedTimeMillis, boolean catchingUp, Supplier<TimeRanges> missingPanes) {
    long nowMillis = clock.getMonotonicMillis();
    catchUpDeadlineMillis =
        catchingUp
            ? Math.min(catchUpDeadlineMillis, nowMillis + MAX_CATCH_UP_MILLIS)
            : Long.MAX_VALUE;
    return catchingUp && nowMillis < catchUpDeadlineMillis
        ? !missingPanes.get().hasAny()
        : isPausedForClose(clock.getEpochMillis(), closedTimeMillis, missingPanes);
  }

  /**
   * Pauses for at most a fifth of a pane, and not if a closing window has a missing pane. Replay
   * may be what delays the ingest, so an overdue close leaves repairs only a fifth of the pane.
   */
  private boolean isPausedForClose(
      long nowEpochMillis, long closedTimeMillis, Supplier<TimeRanges> missingPanes) {
    long marginMillis = Math.min(MAX_MARGIN_MILLIS, paneMillis / 10);
    long shiftedMillis = nowEpochMillis - watermarkDelayMillis + marginMillis;
    long endMillis = closes.getPaneStart(shiftedMillis);
    long phaseMillis = shiftedMillis - endMillis;
    // Windows with different offsets close more often than their slides suggest.
    long gapMillis =
        endMillis <= 0 ? paneMillis : Math.min(paneMillis, closes.getPaneMillis(endMillis));
    if (phaseMillis >= Math.min(2 * marginMillis, gapMillis / 5) || endMillis <= 0) {
      return closedTimeMillis < endMillis
          && phaseMillis < gapMillis * 4 / 5
          && !missingPanes.get().hasAny();
    }
    TimeRanges missing = missingPanes.get();
    return closes.windows().stream()
        .filter(window -> window.getFirstEnd(endMillis - 1) == endMillis)
        .map(window -> WindowEnds.getPanes(window, endMillis))
        .noneMatch(panes -> missing.intersectRanges(panes).hasAny());
  }
}
