package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  private final NavigableMap<Long, NavigableMap<LatePosition, Segment>> recentRowsBySlice =
      new TreeMap<>();
  private final OpenWindowLateRows openWindowRows = new OpenWindowLateRows();
  private TimeRanges readPositions = TimeRanges.EMPTY;
  private TimeRanges neededPanes = TimeRanges.of(0, Long.MAX_VALUE);
  private LatePosition mergedPosition = LatePosition.ZERO;

  /** The position of the last row in {@link #mergedRows}, or null if it has never had one. */
  private @Nullable LatePosition lastMergedPosition;

  /** The rows of the steps before {@link #stepPosition}, until all of its millisecond is read. */
  private final List<LateSegment> stepRows = new ArrayList<>();

  private LatePosition stepPosition = LatePosition.ZERO;
  private long firstChangeMillis = Long.MAX_VALUE;

  LateSlices(OperatorPlan plan, AggregationState aggregation) {
    this.plan = plan;
    this.aggregation = aggregation;
    window = plan.window();
    mergedRows = new SliceTree(plan, aggregation);
  }

  OpenWindowLateRows getOpenWindowRows() {
    return openWindowRows;
  }

  /** Returns the times of which it has read all rows before {@code position}. */
  TimeRanges findReadTimes(LatePosition position) {
    return position.timeMillis() == stepPosition.timeMillis() && !stepPosition.isBefore(position)
        ? readPositions.addRanges(TimeRanges.of(position.timeMillis(), position.getEndMillis()))
        : readPositions;
  }

  /** Returns the earliest change of the read times since the previous call, or Long.MAX_VALUE. */
  long takeFirstChangeMillis() {
    long changeMillis = firstChangeMillis;
    firstChangeMillis = Long.MAX_VALUE;
    return changeMillis;
  }

  /** Copies all steps before {@code position} anew, because their pane merges the older ones. */
  void replaceStepRows(LatePosition position, List<LateSegment> segments) {
    if (position.step() == 0
        || !stepPosition.isBefore(position)
        || readPositions.containsTime(position.timeMillis())) {
      return;
    }
    releaseStepRows();
    // The steps of the previous position count as read no longer.
    long changeMillis =
        stepPosition.step() == 0 || readPositions.containsTime(stepPosition.timeMillis())
            ? position.timeMillis()
            : stepPosition.timeMillis();
    firstChangeMillis = Math.min(firstChangeMillis, changeMillis);
    stepPosition = position;
    for (LateSegment late : segments) {
      if (isNeeded(late)
          && late.position().timeMillis() == position.timeMillis()
          && late.position().isBefore(position)) {
        Segment copy = aggregation.createSegment();
        copy.addSegment(late.segment());
        stepRows.add(
            new LateSegment(
                late.position(), late.paneStartMillis(), late.aggregationIndex(), copy));
      }
    }
  }

  /** Copies the rows of the positions that it has not read. {@code segments} has all their rows. */
  void addRows(TimeRanges positions, List<LateSegment> segments) {
    TimeRanges newPositions = positions.subtractRanges(readPositions);
    for (LateSegment late : segments) {
      if (newPositions.containsTime(late.position().timeMillis()) && isNeeded(late)) {
        addSegment(window.getSliceStart(late.paneStartMillis()), late.position(), late.segment());
      }
    }
    if (newPositions.hasAny()) {
      readPositions = readPositions.addRanges(newPositions);
      firstChangeMillis =
          Math.min(firstChangeMillis, newPositions.ranges().getFirst().startMillis());
    }
    if (readPositions.containsTime(stepPosition.timeMillis())) {
      releaseStepRows();
    }
  }

  /**
   * Adds a window's rows before {@code position} to {@code output}. Returns false if {@code budget}
   * did not suffice.
   */
  boolean collectSegments(
      long endMillis, LatePosition position, StepBudget budget, List<Segment> output) {
    for (NavigableMap<LatePosition, Segment> byPosition :
        recentRowsBySlice.subMap(window.getStart(endMillis), endMillis).values()) {
      output.addAll(byPosition.headMap(position).values());
    }
    // Any other position needs their whole millisecond, or none of it.
    if (position.step() > 0 && position.timeMillis() == stepPosition.timeMillis()) {
      long startMillis = window.getStart(endMillis);
      stepRows.stream()
          .filter(
              late -> late.paneStartMillis() >= startMillis && late.paneStartMillis() < endMillis)
          .filter(late -> late.position().isBefore(position))
          .forEach(late -> output.add(late.segment()));
    }
    if (!openWindowRows.isEmpty()) {
      // Rows from backups substitute for the positions that have not been read.
      openWindowRows
          .streamRows(
              TimeRanges.of(0, Math.min(position.timeMillis(), endMillis))
                  .subtractRanges(readPositions))
          .filter(late -> late.paneStartMillis() >= window.getStart(endMillis))
          .forEach(late -> output.add(late.segment()));
    }
    return mergedRows.collectSegments(endMillis, budget, output);
  }

  /**
   * Releases the rows outside {@code panes}. No later result has a position below {@code position}.
   */
  void retainRows(TimeRanges panes, LatePosition position) {
    neededPanes.subtractRanges(panes).ranges().forEach(this::removeRows);
    neededPanes = panes;
    if (mergedPosition.isBefore(position)) {
      mergedPosition = position;
      recentRowsBySlice.forEach(this::mergeRows);
      recentRowsBySlice.values().removeIf(Map::isEmpty);
    }
  }

  /** Merges the steps on both sides of {@code finalEnds}. */
  void mergeSlices(TimeRanges finalEnds) {
    mergedRows.mergeSlices(finalEnds);
  }

  boolean hasReadPositions(TimeRanges positions) {
    return readPositions.containsAll(positions);
  }

  /** Returns whether it has all needed rows that arrived before {@code timeMillis}. */
  boolean hasReadNeededPositions(long timeMillis) {
    return !neededPanes.hasAny()
        || hasReadPositions(
            TimeRanges.of(
                window.getFirstEnd(neededPanes.ranges().getFirst().startMillis()), timeMillis));
  }

  boolean hasReadAnyBefore(long timeMillis) {
    return readPositions.containsAny(TimeRanges.of(0, timeMillis));
  }

  /** Returns a time after the positions of all merged rows. */
  long getMergedEndMillis() {
    return lastMergedPosition == null ? 0 : lastMergedPosition.timeMillis() + 1;
  }

  /**
   * Returns the rows of {@code panes} that arrived before {@code endMillis}, which is not before
   * {@link #getMergedEndMillis}, and the open windows' copies before {@code sealedTimeMillis}.
   */
  CheckpointCapture.LateRows selectRows(TimeRanges panes, long sealedTimeMillis, long endMillis) {
    Map<Long, List<Segment>> segmentsBySlice = new TreeMap<>();
    mergedRows
        .getSlices()
        .forEach(
            (start, slice) ->
                segmentsBySlice.put(start, new ArrayList<>(slice.listValueSegments())));
    LatePosition lastPosition = lastMergedPosition;
    for (var slice : recentRowsBySlice.entrySet()) {
      for (var recent : slice.getValue().headMap(LatePosition.fromTime(endMillis)).entrySet()) {
        segmentsBySlice
            .computeIfAbsent(slice.getKey(), _ -> new ArrayList<>())
            .add(recent.getValue());
        lastPosition = selectLater(lastPosition, recent.getKey());
      }
    }

    return new CheckpointCapture.LateRows(
        endMillis, lastPosition, listRows(segmentsBySlice, panes, sealedTimeMillis));
  }

  /**
   * As {@link #selectRows}, for a job without allowed lateness. Only the open windows count its
   * late rows, and their copies are complete even where a backup has replaced the input.
   */
  CheckpointCapture.LateRows selectOpenWindowRows(TimeRanges panes, long sealedTimeMillis) {
    Map<Long, List<Segment>> segmentsBySlice = new TreeMap<>();
    openWindowRows
        .streamRows(TimeRanges.of(0, sealedTimeMillis))
        .forEach(
            late ->
                segmentsBySlice
                    .computeIfAbsent(
                        window.getSliceStart(late.paneStartMillis()), _ -> new ArrayList<>())
                    .add(late.segment()));
    return new CheckpointCapture.LateRows(
        sealedTimeMillis, null, listRows(segmentsBySlice, panes, sealedTimeMillis));
  }

  private List<StoredRows> listRows(
      Map<Long, List<Segment>> segmentsBySlice, TimeRanges panes, long sealedTimeMillis) {
    List<StoredRows> rows = new ArrayList<>();
    segmentsBySlice.forEach((start, segments) -> rows.add(new StoredRows(start, null, segments)));
    openWindowRows
        .streamRows(TimeRanges.of(0, sealedTimeMillis))
        .map(
            late ->
                new StoredRows(late.paneStartMillis(), late.position(), List.of(late.segment())))
        .forEach(rows::add);
    rows.removeIf(each -> !panes.containsTime(each.startMillis()));
    return rows;
  }

  /** Copies a checkpoint's rows, of whose positions it has read none. Every result counts them. */
  void restoreRows(CheckpointCapture.LateRows lateRows) {
    for (StoredRows rows : lateRows.rows()) {
      if (rows.position() == null && neededPanes.containsTime(rows.startMillis())) {
        mergedRows
            .openSlice(rows.startMillis())
            .addExactPane(rows.startMillis(), rows.segments().getFirst());
      }
    }
    if (lateRows.lastPosition() != null) {
      lastMergedPosition = selectLater(lastMergedPosition, lateRows.lastPosition());
    }
    addRows(TimeRanges.of(0, lateRows.endMillis()), List.of());
  }

  /** Forgets all rows and positions. The copies of the open windows substitute for them. */
  void clearRows() {
    removeRows(new TimeRange(0, Long.MAX_VALUE));
    releaseStepRows();
    stepPosition = LatePosition.ZERO;
    readPositions = TimeRanges.EMPTY;
    lastMergedPosition = null;
    firstChangeMillis = 0;
  }

  long getRetainedBytes() {
    long byteCount =
        mergedRows.getRetainedBytes()
            + (openWindowRows.isEmpty()
                ? 0
                : openWindowRows.streamSegments().mapToLong(Segment::getRetainedBytes).sum());
    for (NavigableMap<LatePosition, Segment> byPosition : recentRowsBySlice.values()) {
      for (Segment segment : byPosition.values()) {
        byteCount += segment.getRetainedBytes();
      }
    }
    for (LateSegment late : stepRows) {
      byteCount += late.segment().getRetainedBytes();
    }
    return byteCount;
  }

  Stream<Segment> streamSegments() {
    return Stream.concat(
        Stream.concat(
            Stream.concat(mergedRows.streamSegments(), openWindowRows.streamSegments()),
            stepRows.stream().map(LateSegment::segment)),
        recentRowsBySlice.values().stream().flatMap(byPosition -> byPosition.values().stream()));
  }

  private boolean isNeeded(LateSegment late) {
    return late.aggregationIndex() == plan.aggregationIndex()
        && !late.arrivedInSlice(window)
        && neededPanes.containsTime(late.paneStartMillis());
  }

  void removeRows(TimeRange range) {
    mergedRows.removeSlices(range);
    Map<Long, NavigableMap<LatePosition, Segment>> removed =
        recentRowsBySlice.subMap(range.startMillis(), range.endMillis());
    removed.values().forEach(byPosition -> byPosition.values().forEach(Segment::release));
    removed.clear();
  }

  private static LatePosition selectLater(@Nullable LatePosition left, LatePosition right) {
    return left == null ? right : left.selectLater(right);
  }

  private void releaseStepRows() {
    stepRows.forEach(late -> late.segment().release());
    stepRows.clear();
  }

  private void addSegment(long startMillis, LatePosition position, Segment segment) {
    if (position.isBefore(mergedPosition)) {
      mergedRows.openSlice(startMillis).addExactPane(startMillis, segment);
      lastMergedPosition = selectLater(lastMergedPosition, position);
    } else {
      recentRowsBySlice
          .computeIfAbsent(startMillis, _ -> new TreeMap<>())
          .computeIfAbsent(position, _ -> aggregation.createSegment())
          .addSegment(segment);
    }
  }

  private void mergeRows(long startMillis, NavigableMap<LatePosition, Segment> byPosition) {
    while (!byPosition.isEmpty() && byPosition.firstKey().isBefore(mergedPosition)) {
      Map.Entry<LatePosition, Segment> oldest = byPosition.pollFirstEntry();
      addSegment(startMillis, oldest.getKey(), oldest.getValue());
      oldest.getValue().release();
    }
  }
}
