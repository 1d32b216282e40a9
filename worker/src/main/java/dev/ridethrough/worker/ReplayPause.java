package dev.ridethrough.worker;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Pauses a live job's replay while a current result is due: after a takeover, around each close,
 * and while a close is overdue. A worker that puts its own live input first still shares the
 * brokers, the mergers and its machine with all other workers' replay.
 */
final class ReplayPause {
  private static final long MAX_CATCH_UP_MILLIS = 5_000;
  private static final long MAX_MARGIN_MILLIS = 1_000;

  /**
   * The margins before and after the close of an approximate window. A group outside the error
   * budget has no result until replay ends, so replay yields only to the early close and the
   * publication.
   */
  private static final long EARLY_CLOSE_MILLIS = 400;

  private static final long PUBLICATION_MILLIS = 200;

  /**
   * While a close is overdue, replay runs for a fifth of each pane or of this, if it is shorter.
   */
  private static final long MAX_CYCLE_MILLIS = 10_000;

  private final long paneMillis;
  private final long watermarkDelayMillis;
  private final PaneLayout closes;
  private final LongUnaryOperator lastCloseByTime;
  private long catchUpDeadlineMillis = Long.MAX_VALUE;

  /**
   * Creates the pause for the ends of {@code windows}.
   *
   * @param lastCloseByTime the latest close at or before a time. The ledger closes no window of a
   *     query before its start or after its removal.
   */
  ReplayPause(
      long paneMillis,
      long watermarkDelayMillis,
      List<WindowSpec> windows,
      LongUnaryOperator lastCloseByTime) {
    this.lastCloseByTime = lastCloseByTime;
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
   * @param unreadPanes the panes without which a window has no exact result
   */
  boolean isPaused(
      Clock clock,
      long closedTimeMillis,
      boolean catchingUp,
      Supplier<TimeRanges> missingPanes,
      Supplier<TimeRanges> unreadPanes) {
    long nowMillis = clock.getMonotonicMillis();
    catchUpDeadlineMillis =
        catchingUp
            ? Math.min(catchUpDeadlineMillis, nowMillis + MAX_CATCH_UP_MILLIS)
            : Long.MAX_VALUE;
    return catchingUp && nowMillis < catchUpDeadlineMillis
        ? !missingPanes.get().hasAny()
        : isPausedForClose(clock.getEpochMillis(), closedTimeMillis, missingPanes, unreadPanes);
  }

  /**
   * Pauses for at most a fifth of a pane, and not if a closing window has a missing pane. Replay
   * may be what delays the ingest, so an overdue close leaves repairs only a fifth of the time.
   */
  private boolean isPausedForClose(
      long nowEpochMillis,
      long closedTimeMillis,
      Supplier<TimeRanges> missingPanes,
      Supplier<TimeRanges> unreadPanes) {
    long marginMillis = Math.min(MAX_MARGIN_MILLIS, paneMillis / 10);
    long shiftedMillis = nowEpochMillis - watermarkDelayMillis + marginMillis;
    long endMillis = lastCloseByTime.applyAsLong(shiftedMillis);
    long phaseMillis = shiftedMillis - endMillis;
    // Windows with different offsets close more often than their slides suggest.
    long gapMillis =
        endMillis <= 0 ? paneMillis : Math.min(paneMillis, closes.getPaneMillis(endMillis));
    if (phaseMillis >= Math.min(2 * marginMillis, gapMillis / 5) || endMillis <= 0) {
      long cycleMillis = Math.min(gapMillis, MAX_CYCLE_MILLIS);
      return closedTimeMillis < endMillis
          && phaseMillis % cycleMillis < cycleMillis * 4 / 5
          && !missingPanes.get().hasAny();
    }
    long sinceCloseMillis = phaseMillis - marginMillis;
    boolean isNearClose =
        (sinceCloseMillis >= -EARLY_CLOSE_MILLIS && sinceCloseMillis < PUBLICATION_MILLIS)
            || (sinceCloseMillis >= 0 && closedTimeMillis < endMillis);
    TimeRanges neededPanes = isNearClose ? missingPanes.get() : unreadPanes.get();
    return closes.windows().stream()
        .filter(window -> window.getFirstEnd(endMillis - 1) == endMillis)
        .map(window -> WindowEnds.getPanes(window, endMillis))
        .noneMatch(panes -> neededPanes.containsAny(panes));
  }
}
