package dev.ridethrough.core.control;

import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import java.util.SortedMap;

/**
 * Windows that are computed again, with exactly the late records before {@code position}.
 *
 * @param number counts from 1 within a job; 0 stands for the results at the windows' close
 * @param pendingEnds by query index, the windows whose revision is not durable yet
 */
public record RevisionRound(
    long number, LatePosition position, SortedMap<Integer, TimeRanges> pendingEnds) {
  public TimeRanges getPendingEnds(int queryIndex) {
    return pendingEnds.getOrDefault(queryIndex, TimeRanges.EMPTY);
  }

  public boolean hasPendingWindow() {
    for (TimeRanges ends : pendingEnds.values()) {
      if (ends.hasAny()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the closed windows that need nothing more from this round. */
  public TimeRanges computeFinishedEnds(int queryIndex) {
    return TimeRanges.of(1, position.getEndMillis()).subtractRanges(getPendingEnds(queryIndex));
  }
}
