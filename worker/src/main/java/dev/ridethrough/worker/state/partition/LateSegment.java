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
}
