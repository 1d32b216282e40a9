package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.time.TimeRanges;

/**
 * The checkpoint from which one operator takes its panes before {@code timeMillis}.
 *
 * @param timeMillis the time from which replay would read the input; 0 without a checkpoint
 * @param lostPanes those whose objects are on no replica of the log
 */
public record SelectedCheckpoint(long timeMillis, TimeRanges lostPanes) {
  static final SelectedCheckpoint NONE = new SelectedCheckpoint(0, TimeRanges.EMPTY);

  /** Returns those of {@code panes} that the checkpoint does not replace. */
  TimeRanges selectInputPanes(TimeRanges panes) {
    return timeMillis == 0 ? panes : panes.subtractRanges(TimeRanges.of(0, timeMillis));
  }
}
