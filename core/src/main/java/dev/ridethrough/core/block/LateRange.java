package dev.ridethrough.core.block;

import dev.ridethrough.core.time.LatePosition;

/**
 * The event times whose unsplit panes have closed, at least in part, and whose rows are still
 * accepted. Such rows are stored in the <em>arrival pane</em>, the oldest open pane.
 *
 * @param position orders these rows among all late rows of the job
 */
public record LateRange(
    long fromMillis, long untilMillis, long arrivalPaneMillis, LatePosition position) {
  LateRange selectTimes(ValueRange times) {
    return new LateRange(
        Math.max(fromMillis, times.minimum()),
        Math.min(untilMillis - 1, times.maximum()) + 1,
        arrivalPaneMillis,
        position);
  }

  public boolean containsTime(long timeMillis) {
    return timeMillis >= fromMillis && timeMillis < untilMillis;
  }
}
