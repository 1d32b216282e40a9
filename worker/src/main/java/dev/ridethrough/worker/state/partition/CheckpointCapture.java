package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Selects what a checkpoint at one partition's sealed time must hold of one operator. It selects
 * only rows that are exact. It is valid, like its segments, until the partition is next modified.
 *
 * <p>A slice is <em>closed</em> if no later pane belongs to it. It is then stored once, and later
 * checkpoints share it. A cumulative period counts as one open slice.
 */
public final class CheckpointCapture {
  /** {@code rows} has one element for each slice of {@code panes} that has rows. */
  public record Slices(TimeRanges panes, List<StoredRows> rows) {}

  /**
   * The late rows that are not in their slices.
   *
   * @param endMillis it has all of them whose position is before this time, and no others
   * @param lastPosition null if there is no row
   */
  public record LateRows(
      long endMillis, @Nullable LatePosition lastPosition, List<StoredRows> rows) {}

  private final WindowOperator operator;
  private final @Nullable RevisionOperator revisions;
  private final WindowSpec window;
  private final long timeMillis;
  private final TimeRanges onTimePanes;
  private final TimeRanges neededPanes;
  private final TimeRanges openPanes;

  /** The panes whose rows the operator's own slices have exactly. */
  private final TimeRanges heldPanes;

  /**
   * The windows must come from the control state, because an operator also drops those that are
   * only emitted or oversized.
   *
   * @param unfinishedPanes those of the unfinished windows that end after the sealed time
   * @param nonFinalPanes those of the windows that are not final, and that the checkpoint serves
   */
  public CheckpointCapture(
      PartitionState state,
      int operatorIndex,
      TimeRanges unfinishedPanes,
      TimeRanges nonFinalPanes) {
    operator = state.listOperators().get(operatorIndex);
    window = operator.getPlan().window();
    revisions = window.isCumulative() ? null : state.getRevisions().findOperator(operatorIndex);
    timeMillis = state.getLiveAssembler().getSealedTimeMillis();

    TimeRanges sealedPanes = TimeRanges.of(0, timeMillis);
    onTimePanes = unfinishedPanes.intersectRanges(sealedPanes);
    neededPanes = nonFinalPanes.intersectRanges(sealedPanes);
    long openStartMillis =
        window.isCumulative()
            ? window.getFirstPaneStart(window.getFirstEnd(timeMillis))
            : window.getSliceStart(timeMillis);
    openPanes = neededPanes.subtractRanges(TimeRanges.of(0, openStartMillis));
    heldPanes =
        operator
            .findNeededPanes(window.getFirstEnd(timeMillis), timeMillis)
            .intersectRanges(operator.getExactPanes());
  }

  public long getTimeMillis() {
    return timeMillis;
  }

  /** Returns the sealed panes that any result needs from a checkpoint. */
  public TimeRanges getNeededPanes() {
    return neededPanes;
  }

  /** Returns the needed panes of closed slices. */
  public TimeRanges findClosedPanes() {
    return neededPanes.subtractRanges(openPanes);
  }

  /**
   * Makes the partition fetch and keep what only revisions would otherwise need: the closed slices
   * of {@code unsavedPanes}, and all late rows.
   */
  public void requestInput(TimeRanges unsavedPanes) {
    if (revisions != null) {
      revisions.setCheckpointInput(unsavedPanes.subtractRanges(onTimePanes), findLatePositions());
    }
  }

  public void cancelRequest() {
    if (revisions != null) {
      revisions.setCheckpointInput(TimeRanges.EMPTY, TimeRanges.EMPTY);
    }
  }

  /** Returns the complete slices among {@code panes}, up to about {@code maxBytes} of heap. */
  public Slices selectClosedSlices(TimeRanges panes, long maxBytes) {
    List<StoredRows> rows = new ArrayList<>();
    TimeRanges selected =
        selectSlices(operator.getTree(), panes.intersectRanges(heldPanes), maxBytes, rows);
    if (revisions != null) {
      TimeRanges cachedPanes =
          panes.subtractRanges(selected).intersectRanges(revisions.getCachedPanes());
      selected =
          selected.addRanges(selectSlices(revisions.getCache(), cachedPanes, maxBytes, rows));
    }
    return new Slices(selected, rows);
  }

  /** Returns nothing unless the operator has exactly the rows before the sealed time. */
  public Optional<Slices> selectOpenSlice() {
    if (!heldPanes.containsAll(onTimePanes.addRanges(openPanes))
        || operator.getKnownPanes().containsAny(TimeRanges.of(timeMillis, Long.MAX_VALUE))) {
      return Optional.empty();
    }

    List<StoredRows> rows = new ArrayList<>();
    for (TimeRange range : openPanes.ranges()) {
      addRows(
          rows,
          range.startMillis(),
          operator.getTree().getSlices().subMap(range.startMillis(), timeMillis).values().stream()
              .flatMap(slice -> slice.listValueSegments().stream())
              .toList());
    }
    return Optional.of(new Slices(openPanes, rows));
  }

  /** Returns nothing while some have not been read. */
  public Optional<LateRows> selectLateRows() {
    if (revisions == null) {
      return Optional.of(operator.getLateSlices().selectOpenWindowRows(neededPanes, timeMillis));
    }

    // Rows of the open pane that are merged with earlier ones cannot be left out any more.
    LateSlices lateSlices = operator.getLateSlices();
    long endMillis = Math.max(timeMillis, lateSlices.getMergedEndMillis());
    return lateSlices.hasReadPositions(
            findLatePositions().addRanges(TimeRanges.of(timeMillis, endMillis)))
        ? Optional.of(lateSlices.selectRows(neededPanes, timeMillis, endMillis))
        : Optional.empty();
  }

  private TimeRanges findLatePositions() {
    return neededPanes.hasAny()
        ? TimeRanges.of(
            window.getFirstEnd(neededPanes.ranges().getFirst().startMillis()), timeMillis)
        : TimeRanges.EMPTY;
  }

  /** Adds to {@code rows} the slices that lie wholly in {@code panes}, and returns their panes. */
  private TimeRanges selectSlices(
      SliceTree tree, TimeRanges panes, long maxBytes, List<StoredRows> rows) {
    TimeRanges selected = TimeRanges.EMPTY;
    long byteCount = countRetainedBytes(rows);
    for (TimeRange range : panes.ranges()) {
      long startMillis = range.startMillis() == 0 ? 0 : window.getFirstEnd(range.startMillis() - 1);
      long endMillis = Math.max(startMillis, window.getSliceStart(range.endMillis()));
      for (Map.Entry<Long, Slice> slice :
          tree.getSlices().subMap(startMillis, endMillis).entrySet()) {
        if (byteCount >= maxBytes) {
          return selected.addRanges(TimeRanges.of(startMillis, slice.getKey()));
        }
        List<Segment> segments = slice.getValue().listValueSegments();
        addRows(rows, slice.getKey(), segments);
        byteCount += segments.stream().mapToLong(Segment::getRetainedBytes).sum();
      }
      selected = selected.addRanges(TimeRanges.of(startMillis, endMillis));
    }
    return selected;
  }

  /** Returns the heap that the segments of {@code rows} take. */
  public static long countRetainedBytes(List<StoredRows> rows) {
    return rows.stream()
        .flatMap(each -> each.segments().stream())
        .mapToLong(Segment::getRetainedBytes)
        .sum();
  }

  private static void addRows(List<StoredRows> rows, long startMillis, List<Segment> segments) {
    if (!segments.stream().allMatch(Segment::isEmpty)) {
      rows.add(new StoredRows(startMillis, null, segments));
    }
  }
}
