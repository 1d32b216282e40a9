package dev.ridethrough.core.state.partition;

import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.state.operator.AggregationState;
import dev.ridethrough.core.state.operator.Segment;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.core.worker.merge.OperatorPlan;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One operator's late rows that arrived after their slice had ended. Some of their windows had
 * closed by then, so a result counts them only up to its position. They are kept apart by position
 * for as long as a result may have to leave them out.
 */
final class LateSlices {
  private final OperatorPlan plan;
  private final WindowSpec window;
  private final AggregationState aggregation;

  /** The rows before {@link #mergedPosition}, which every remaining result counts. */
  private final SliceTree mergedRows;

  private final NavigableMap<Long, NavigableMap<Long, Segment>> recentRowsBySlice = new TreeMap<>();
  private final OpenWindowLateRows openWindowRows = new OpenWindowLateRows();
  private TimeRanges readPositions = TimeRanges.EMPTY;
  private TimeRanges neededPanes = TimeRanges.of(0, Long.MAX_VALUE);
  private long mergedPosition;

  LateSlices(OperatorPlan plan, AggregationState aggregation) {
    this.plan = plan;
    this.aggregation = aggregation;
    window = plan.window();
    mergedRows = new SliceTree(plan, aggregation);
  }

  OpenWindowLateRows getOpenWindowRows() {
    return openWindowRows;
  }

  TimeRanges getReadPositions() {
    return readPositions;
  }

  /** Copies the rows of the positions that it has not read. {@code segments} has all their rows. */
  void addRows(TimeRanges positions, List<LateSegment> segments) {
    TimeRanges newPositions = positions.subtractRanges(readPositions);
    for (LateSegment late : segments) {
      if (late.aggregationIndex() == plan.aggregationIndex()
          && !late.arrivedInSlice(window)
          && newPositions.containsTime(late.position())
          && neededPanes.containsTime(late.paneStartMillis())) {
        addSegment(window.getSliceStart(late.paneStartMillis()), late.position(), late.segment());
      }
    }
    readPositions = readPositions.addRanges(positions);
  }

  /**
   * Adds a window's rows before {@code position} to {@code output}. Returns false if {@code budget}
   * did not suffice.
   */
  boolean collectSegments(long endMillis, long position, StepBudget budget, List<Segment> output) {
    for (NavigableMap<Long, Segment> byPosition :
        recentRowsBySlice.subMap(window.getStart(endMillis), endMillis).values()) {
      output.addAll(byPosition.headMap(position).values());
    }
    if (!openWindowRows.isEmpty()) {
      // Rows from backups substitute for the positions that have not been read.
      openWindowRows
          .streamRows(TimeRanges.of(0, Math.min(position, endMillis)).subtractRanges(readPositions))
          .filter(late -> late.paneStartMillis() >= window.getStart(endMillis))
          .forEach(late -> output.add(late.segment()));
    }
    return mergedRows.collectSegments(endMillis, budget, output);
  }

  /**
   * Releases the rows outside {@code panes}. No later result has a position below {@code position}.
   */
  void retainRows(TimeRanges panes, long position) {
    for (TimeRange range : neededPanes.subtractRanges(panes).ranges()) {
      mergedRows.removeSlices(range);
      Map<Long, NavigableMap<Long, Segment>> removed =
          recentRowsBySlice.subMap(range.startMillis(), range.endMillis());
      removed.values().forEach(byPosition -> byPosition.values().forEach(Segment::release));
      removed.clear();
    }
    neededPanes = panes;
    if (position > mergedPosition) {
      mergedPosition = position;
      recentRowsBySlice.forEach(this::mergeRows);
      recentRowsBySlice.values().removeIf(Map::isEmpty);
    }
  }

  long getRetainedBytes() {
    long byteCount =
        mergedRows.getRetainedBytes()
            + (openWindowRows.isEmpty()
                ? 0
                : openWindowRows.streamSegments().mapToLong(Segment::getRetainedBytes).sum());
    for (NavigableMap<Long, Segment> byPosition : recentRowsBySlice.values()) {
      for (Segment segment : byPosition.values()) {
        byteCount += segment.getRetainedBytes();
      }
    }
    return byteCount;
  }

  Stream<Segment> streamSegments() {
    return Stream.concat(
        Stream.concat(mergedRows.streamSegments(), openWindowRows.streamSegments()),
        recentRowsBySlice.values().stream().flatMap(byPosition -> byPosition.values().stream()));
  }

  private void addSegment(long startMillis, long position, Segment segment) {
    if (position < mergedPosition) {
      mergedRows.openSlice(startMillis).addExactPane(startMillis, segment);
    } else {
      recentRowsBySlice
          .computeIfAbsent(startMillis, _ -> new TreeMap<>())
          .computeIfAbsent(position, _ -> aggregation.createSegment())
          .addSegment(segment);
    }
  }

  private void mergeRows(long startMillis, NavigableMap<Long, Segment> byPosition) {
    while (!byPosition.isEmpty() && byPosition.firstKey() < mergedPosition) {
      Map.Entry<Long, Segment> oldest = byPosition.pollFirstEntry();
      addSegment(startMillis, oldest.getKey(), oldest.getValue());
      oldest.getValue().release();
    }
  }
}
