package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * By position, the late rows that arrived after their slice had ended, while one of its hopping
 * windows was still open. The backup of the slice in which they arrived includes them.
 */
final class OpenWindowLateRows {
  private final NavigableMap<Long, List<LateSegment>> rowsByPosition = new TreeMap<>();

  /** Takes ownership of {@code segments}, which are all such rows of {@code positions}. */
  void replaceRows(TimeRanges positions, List<LateSegment> segments) {
    streamRows(positions).forEach(late -> late.segment().release());
    for (TimeRange range : positions.ranges()) {
      rowsByPosition.subMap(range.startMillis(), range.endMillis()).clear();
    }
    for (LateSegment late : segments) {
      rowsByPosition
          .computeIfAbsent(late.position().timeMillis(), _ -> new ArrayList<>())
          .add(late);
    }
  }

  boolean isEmpty() {
    return rowsByPosition.isEmpty();
  }

  Stream<LateSegment> streamRows(TimeRanges positions) {
    return positions.ranges().stream()
        .flatMap(
            range ->
                rowsByPosition.subMap(range.startMillis(), range.endMillis()).values().stream())
        .flatMap(List::stream);
  }

  Stream<Segment> streamSegments() {
    return rowsByPosition.values().stream().flatMap(List::stream).map(LateSegment::segment);
  }
}
