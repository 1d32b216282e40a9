package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.worker.state.segment.Segment;

/** The late rows of one position whose event times lie in the pane at {@code paneStartMillis}. */
public record LateSegment(
    LatePosition position, long paneStartMillis, int aggregationIndex, Segment segment) {
  /**
   * Returns whether the rows arrived in their own slice, so that none of their windows had closed.
   */
  boolean arrivedInSlice(WindowSpec window) {
    return position.timeMillis() < window.getFirstEnd(paneStartMillis);
  }

  /**
   * Returns whether the windows that count the rows at their close are exactly those that contain
   * the pane in which they arrived.
   */
  boolean countsInArrivalPane(WindowSpec window) {
    return window.isHopping()
        ? arrivedInSlice(window)
        : position.timeMillis() < window.getLastEnd(paneStartMillis);
  }
}
