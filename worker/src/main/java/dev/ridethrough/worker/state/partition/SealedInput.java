package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;

/** The log bytes and the event time of the panes that a partition has sealed, live or in replay. */
public record SealedInput(long byteCount, long durationMillis) {
  /** Empty panes count too, apart from those between the epoch and a job's first record. */
  SealedInput addPanes(TimeRanges range, List<Pane> panes) {
    long addedMillis = 0;
    for (TimeRange part : range.ranges()) {
      long startMillis = part.startMillis();
      if (startMillis == 0) {
        startMillis = panes.isEmpty() ? part.endMillis() : panes.getFirst().getStartMillis();
      }
      addedMillis += Math.max(0, part.endMillis() - startMillis);
    }
    long addedBytes = panes.stream().mapToLong(Pane::getInputBytes).sum();
    return new SealedInput(byteCount + addedBytes, durationMillis + addedMillis);
  }

  /** Returns the bytes in a millisecond of event time since {@code earlier}, or 0 if unknown. */
  public double computeRateSince(SealedInput earlier) {
    long elapsedMillis = durationMillis - earlier.durationMillis;
    return elapsedMillis == 0 ? 0 : (double) (byteCount - earlier.byteCount) / elapsedMillis;
  }
}
