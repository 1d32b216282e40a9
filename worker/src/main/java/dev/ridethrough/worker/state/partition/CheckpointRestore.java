package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies a checkpoint to one operator of one partition. The operator takes no input before the
 * selected checkpoint's time. It gets those panes here instead, when a window or revision needs
 * them. State that has some of a stored slice's rows already is discarded, and replay reads its
 * later panes again.
 */
public final class CheckpointRestore {
  private final PartitionState state;
  private final WindowOperator operator;
  private final WindowSpec window;

  /** The time of the checkpoint whose late rows were applied last, or 0. */
  private long lateRowsMillis;

  public CheckpointRestore(PartitionState state, int operatorIndex) {
    this.state = state;
    operator = state.listOperators().get(operatorIndex);
    window = operator.getPlan().window();
  }

  /** Selects a checkpoint that the control state has verified, or none with 0. */
  public void selectCheckpoint(long timeMillis) {
    if (timeMillis == getTimeMillis()) {
      return;
    }

    // The late rows before lateRowsMillis are in the cached prefix of a cumulative period only.
    RevisionOperator revisions = findRevisions();
    if (revisions != null && window.isCumulative() && timeMillis < lateRowsMillis) {
      revisions.removePanes(revisions.getCachedPanes());
      clearLateRows();
    }
    operator.setCheckpoint(
        new SelectedCheckpoint(timeMillis, operator.getCheckpoint().lostPanes()));
  }

  /**
   * Returns the times before the selected checkpoint that a window or an admitted revision lacks.
   */
  public TimeRanges findUnloadedPanes() {
    return findOnTimePanes().addRanges(findRevisionPanes());
  }

  /** Returns whether {@link #restoreLateRows} must precede any {@link #restoreSlices}. */
  public boolean needsLateRows() {
    if (window.isCumulative() || lateRowsMillis == getTimeMillis()) {
      return false;
    }
    return (window.isHopping() && findOnTimePanes().hasAny())
        || (findRevisionPanes().hasAny() && !hasLateRowsBefore(getTimeMillis()));
  }

  /** Adds when the panes of the selected checkpoint were closed, for their revisions. */
  public void restoreSeals(Map<Long, Long> closedAtBySealTime) {
    state.getRevisions().addSeals(closedAtBySealTime);
  }

  /** Takes ownership of the selected checkpoint's late rows. */
  public void restoreLateRows(CheckpointCapture.LateRows lateRows) {
    LateSlices lateSlices = operator.getLateSlices();
    if (!hasLateRowsBefore(getTimeMillis())) {
      if (lateSlices.hasReadAnyBefore(lateRows.endMillis())) {
        clearLateRows();
      }
      lateSlices.restoreRows(lateRows);
    }

    int aggregationIndex = operator.getPlan().aggregationIndex();
    List<LateSegment> openWindowRows =
        lateRows.rows().stream()
            .<LateSegment>mapMulti(
                (rows, output) -> {
                  if (rows.position() != null) {
                    Segment segment = rows.segments().getFirst().retain();
                    output.accept(
                        new LateSegment(
                            rows.position(), rows.startMillis(), aggregationIndex, segment));
                  }
                })
            .toList();
    operator.restoreLateRows(TimeRanges.of(0, getTimeMillis()), openWindowRows);

    releaseRows(lateRows.rows());
    lateRowsMillis = getTimeMillis();
    state.resumeEmission();
  }

  /** Takes ownership of some slices of the selected checkpoint. */
  public void restoreSlices(CheckpointCapture.Slices slices) {
    RevisionOperator revisions = findRevisions();
    if (revisions != null && findRevisionPanes().containsAny(slices.panes())) {
      restoreCache(revisions, slices);
    }

    if (findOnTimePanes().containsAny(slices.panes())) {
      restoreWindows(slices);
    }

    releaseRows(slices.rows());
    state.resumeEmission();
  }

  /** Replaces the panes of the selected checkpoint that no replica of the log has. */
  public void setLostPanes(TimeRanges panes) {
    operator.setCheckpoint(new SelectedCheckpoint(getTimeMillis(), panes));
  }

  private void restoreWindows(CheckpointCapture.Slices slices) {
    SliceTree tree = operator.getTree();
    for (StoredRows rows : slices.rows()) {
      TimeRanges panes = findPanes(slices, rows);
      Segment segment = rows.segments().getFirst();
      if (!operator.isNeeded(rows.startMillis()) || operator.getExactPanes().containsAll(panes)) {
        continue;
      }

      if (operator.getExactPanes().containsAny(panes)
          || !tree.openSlice(rows.startMillis()).addExactPanes(panes, segment)) {
        operator.discardSlice(rows.startMillis());
        tree.openSlice(rows.startMillis()).addExactPanes(panes, segment);
      }
    }

    // A slice exists also where only late rows of earlier slices have arrived.
    operator
        .getLateSlices()
        .getOpenWindowRows()
        .streamRows(slices.panes())
        .map(late -> late.position().timeMillis())
        .filter(operator::isNeeded)
        .forEach(tree::openSlice);
    operator.addExactPanes(slices.panes());
  }

  private void restoreCache(RevisionOperator target, CheckpointCapture.Slices slices) {
    long timeMillis = getTimeMillis();
    if (window.isCumulative()) {
      // The stored period has every row that arrived before its time, and no window inside is open.
      target.getCache().mergeSlices(TimeRanges.of(1, window.getSliceStart(timeMillis) + 1));
      slices.panes().ranges().forEach(range -> removeCachedSlice(target, range));
      if (lateRowsMillis != timeMillis) {
        clearLateRows();
        operator
            .getLateSlices()
            .restoreRows(new CheckpointCapture.LateRows(timeMillis, null, List.of()));
        lateRowsMillis = timeMillis;
      }
    }

    for (StoredRows rows : slices.rows()) {
      TimeRanges panes = findPanes(slices, rows);
      if (!target.getCachedPanes().containsAll(panes)) {
        if (target.getCachedPanes().containsAny(panes)) {
          removeCachedSlice(target, panes.ranges().getFirst());
        }
        target
            .getCache()
            .openSlice(rows.startMillis())
            .addExactPane(rows.startMillis(), rows.segments().getFirst());
      }
    }
    target.addCachedPanes(slices.panes());
  }

  private static void removeCachedSlice(RevisionOperator target, TimeRange panes) {
    long endMillis = target.getCache().getLayout().findEnd(panes.startMillis());
    target.removePanes(TimeRanges.of(panes.startMillis(), endMillis));
  }

  private TimeRanges findPanes(CheckpointCapture.Slices slices, StoredRows rows) {
    long startMillis = rows.startMillis();
    long endMillis =
        window.isCumulative() ? window.getLastEnd(startMillis) : window.getFirstEnd(startMillis);
    return slices.panes().intersectRanges(TimeRanges.of(startMillis, endMillis));
  }

  private TimeRanges findOnTimePanes() {
    return operator.findUnreadPanes(getTimeMillis());
  }

  private long getTimeMillis() {
    return operator.getCheckpoint().timeMillis();
  }

  /** Returns null until the job has lateness, which an update may add. */
  private @Nullable RevisionOperator findRevisions() {
    return state.getRevisions().findOperator(operator.getPlan().index());
  }

  private TimeRanges findRevisionPanes() {
    RevisionOperator revisions = findRevisions();
    return revisions == null ? TimeRanges.EMPTY : state.getRevisions().findUnloadedTimes(revisions);
  }

  private boolean hasLateRowsBefore(long timeMillis) {
    return operator.getLateSlices().hasReadNeededPositions(timeMillis);
  }

  private void clearLateRows() {
    operator.getLateSlices().clearRows();
    state.getLiveAssembler().forgetRevisionManifests();
    lateRowsMillis = 0;
  }

  private static void releaseRows(List<StoredRows> rows) {
    rows.forEach(each -> each.segments().forEach(Segment::release));
  }
}
