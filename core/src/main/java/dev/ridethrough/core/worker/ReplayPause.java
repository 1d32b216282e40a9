package dev.ridethrough.core.worker;

import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.function.Supplier;

/**
 * Pauses a live job's replay around each close, for at most a fifth of the time. A worker that puts
 * its own live input first still shares the brokers and the mergers with all other workers' replay.
 */
record ReplayPause(long paneMillis, long watermarkDelayMillis, List<WindowSpec> windows) {
  private static final long MAX_MARGIN_MILLIS = 1_000;

  /** Returns false outside the pause, and if a window that closes now needs an unread pane. */
  boolean isPaused(long nowEpochMillis, Supplier<TimeRanges> unreadPanes) {
    long marginMillis = Math.min(MAX_MARGIN_MILLIS, paneMillis / 10);
    long shiftedMillis = nowEpochMillis - watermarkDelayMillis + marginMillis;
    long phaseMillis = Math.floorMod(shiftedMillis, paneMillis);
    long endMillis = shiftedMillis - phaseMillis;
    if (phaseMillis >= 2 * marginMillis || endMillis <= 0) {
      return false;
    }
    TimeRanges unread = unreadPanes.get();
    return windows.stream()
        .filter(window -> window.getFirstEnd(endMillis - 1) == endMillis)
        .map(window -> TimeRanges.of(Math.max(0, endMillis - window.sizeMillis()), endMillis))
        .noneMatch(panes -> unread.intersectRanges(panes).hasAny());
  }
}
