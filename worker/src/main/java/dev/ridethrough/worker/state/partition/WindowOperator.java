package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.block.PaneTerm;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One operator in one partition. It adds each sealed pane to one {@link Slice}, which all windows
 * over that pane share, and emits a window's partial once every pane of the window has been read or
 * restored. A pane that is neither is unknown, never zero.
 */
public final class WindowOperator {
  /** The objects of an operator without slices, with those that plan its backups. */
  private static final long OVERHEAD_BYTES = 2_048;

  /**
   * The emitted steps of a cumulative window stay apart until they are finished, so that a standby
   * can emit them again. Beyond this many, as in a backfill, they are merged to limit the memory.
   */
  private static final int MAX_UNFINISHED_STEP_COUNT = 8;

  private final WindowSpec window;
  private final AggregationState aggregation;
  private final int partition;

  private final SliceTree tree;
  private final SliceLayout layout;
  private final LateSlices lateSlices;
  private final PendingSlice pending;
  private final EarlyPartials early;
  private final SliceDescriber describer;

  /**
   * Exact partials that were computed without adding the last pane to a slice, until their
   * emission.
   */
  private final NavigableMap<Long, List<byte[]>> readyPartials = new TreeMap<>();

  private OperatorPlan plan;
  private PaneLayout paneLayout;

  /** The panes that were read, or restored from an exact backup. */
  private TimeRanges exactPanes = TimeRanges.EMPTY;

  /** The exact panes, and those that were restored from a lossy backup. */
  private TimeRanges knownPanes = TimeRanges.EMPTY;

  private TimeRanges approximatedEnds = TimeRanges.EMPTY;

  /** The windows that are finished, or whose exact partial has been emitted. */
  private TimeRanges doneEnds = TimeRanges.EMPTY;

  private TimeRanges finishedEnds = TimeRanges.EMPTY;

  private SelectedCheckpoint checkpoint = SelectedCheckpoint.NONE;

  WindowOperator(
      OperatorPlan plan, AggregationState aggregation, int partition, PaneLayout paneLayout) {
    this.plan = plan;
    this.aggregation = aggregation;
    this.partition = partition;
    this.paneLayout = paneLayout;
    window = plan.window();

    tree = new SliceTree(plan, aggregation);
    layout = tree.getLayout();
    lateSlices = new LateSlices(plan, aggregation);
    pending = new PendingSlice(aggregation);
    describer = new SliceDescriber(window, tree, lateSlices, pending, () -> knownPanes);
    early = new EarlyPartials(this, aggregation, pending);
  }

  public OperatorPlan getPlan() {
    return plan;
  }

  /** An update changes only the budget, and the panes that no row has reached yet. */
  void applyPlan(OperatorPlan updatedPlan, PaneLayout updatedLayout) {
    plan = updatedPlan;
    paneLayout = updatedLayout;
  }

  /**
   * Takes ownership of the backup of a {@link SliceContent}, and adds it unless its slice has some
   * of {@code panes}, or an unfinished window ends inside them. Returns whether it did.
   */
  public boolean restoreSlice(
      long sliceStartMillis, TimeRanges panes, Segment segment, int lossCount) {
    TimeRanges slicePanes = panes.subtractRanges(TimeRanges.of(0, sliceStartMillis));
    long startMillis =
        layout.findStart(
            slicePanes.hasAny() ? slicePanes.ranges().getFirst().startMillis() : sliceStartMillis);
    if (!isNeeded(startMillis)
        || !TimeRanges.of(startMillis, layout.findEnd(startMillis)).containsAll(slicePanes)
        || (tree.getSlices().containsKey(startMillis) && knownPanes.containsAny(slicePanes))) {
      segment.release();
      return false;
    }

    knownPanes = knownPanes.addRanges(panes);
    exactPanes = exactPanes.addRanges(segment.isExact() ? panes : panes.subtractRanges(slicePanes));
    tree.openSlice(startMillis).addRestored(slicePanes, segment, lossCount);
    return true;
  }

  /**
   * Makes the backup of {@code panes} restorable by giving up the cumulative windows that end
   * inside them, and returns those. The caller must compute them in another state.
   */
  public TimeRanges skipContainedWindows(long sliceStartMillis, TimeRanges panes) {
    TimeRanges ends = layout.findInnerEnds(sliceStartMillis, panes).subtractRanges(doneEnds);
    tree.mergeSlices(ends);
    dropWindows(ends);
    return ends;
  }

  /** As {@link #restoreSlice}, if the same slice contains {@code keyPane}. */
  public void restoreSelfContainedSlice(
      long sliceStartMillis, TimeRanges panes, byte[] backup, int lossCount, KeyPane keyPane) {
    Segment part = pending.createPart();
    if (!pending.getPanes().hasAny()
        && layout.findStart(sliceStartMillis) == layout.findStart(keyPane.startMillis())
        && restoreSlice(sliceStartMillis, panes, part, lossCount)) {
      pending.setBackup(panes, keyPane, backup, part);
    }
  }

  /** Takes ownership of the late rows of a backup that {@link #restoreSlice} has just added. */
  public void restoreLateRows(TimeRanges panes, List<LateSegment> segments) {
    lateSlices.getOpenWindowRows().replaceRows(panes, segments);
  }

  /** Returns the panes that backups can cover for the windows that end after {@code timeMillis}. */
  public TimeRanges findBackupPanes(long timeMillis) {
    NavigableMap<Long, Slice> slices = tree.getSlices();
    if (slices.isEmpty()) {
      return TimeRanges.EMPTY;
    }
    return findNeededPanes(window.getFirstEnd(timeMillis), layout.findEnd(slices.lastKey()))
        .intersectRanges(knownPanes);
  }

  /**
   * Returns the slices, newest first, whose backups cover {@link #findBackupPanes} less {@code
   * heldPanes}. The stream and its segments are valid until this operator is next modified.
   */
  public Stream<SliceContent> streamUnheldSlices(long timeMillis, TimeRanges heldPanes) {
    TimeRanges backupPanes = findBackupPanes(timeMillis);
    return backupPanes.subtractRanges(heldPanes).ranges().reversed().stream()
        .flatMap(range -> selectCoveringSlices(range).reversed().keySet().stream())
        .distinct()
        .map(startMillis -> describer.describeSlice(startMillis, backupPanes))
        .filter(describer::isRestorable);
  }

  /** Returns the start of the slice that contains {@code timeMillis}. */
  public long findSliceStart(long timeMillis) {
    return layout.findStart(timeMillis);
  }

  /** Returns a slice of {@link #streamUnheldSlices} as it is now, unless it has been released. */
  public Optional<SliceContent> findSlice(long timeMillis, long sliceStartMillis) {
    return Optional.of(sliceStartMillis)
        .filter(tree.getSlices()::containsKey)
        .map(startMillis -> describer.describeSlice(startMillis, findBackupPanes(timeMillis)))
        .filter(describer::isRestorable);
  }

  public SelectedCheckpoint getCheckpoint() {
    return checkpoint;
  }

  void setCheckpoint(SelectedCheckpoint selected) {
    checkpoint = selected;
  }

  TimeRanges getExactPanes() {
    return exactPanes;
  }

  TimeRanges getKnownPanes() {
    return knownPanes;
  }

  /** Releases a slice, and makes its panes unknown. */
  void discardSlice(long startMillis) {
    TimeRanges panes = TimeRanges.of(startMillis, layout.findEnd(startMillis));
    panes.ranges().forEach(tree::removeSlices);
    exactPanes = exactPanes.subtractRanges(panes);
    knownPanes = knownPanes.subtractRanges(panes);
  }

  /** Returns the panes before {@code timeMillis} that exact partials still depend on. */
  TimeRanges findUnreadPanes(long timeMillis) {
    return findNeededPanes(window.getFirstEnd(0), timeMillis).subtractRanges(exactPanes);
  }

  /**
   * Returns the panes before {@code timeMillis} without which the windows that end then or later
   * have no partial at all.
   */
  TimeRanges findMissingPanes(long timeMillis) {
    long firstEndMillis = window.getFirstEnd(Math.max(0, timeMillis - 1));
    TimeRanges unusablePanes = pending.findUnusablePanes(knownPanes).subtractRanges(exactPanes);
    return checkpoint.selectInputPanes(
        findNeededPanes(firstEndMillis, timeMillis)
            .subtractRanges(knownPanes.subtractRanges(unusablePanes)));
  }

  /**
   * Returns the batch of a window that ends with the open pane at {@code startMillis}, unless it
   * hops or is unchanged. {@code pane} is null without rows. The job must take no late rows.
   */
  @Nullable PartialBatch computeEarlyBatch(long startMillis, @Nullable Pane pane, PaneTerm term) {
    return !doneEnds.containsTime(window.getFirstEnd(startMillis))
            && early.computePartials(startMillis, pane, term)
        ? early.createBatch(partition)
        : null;
  }

  /** Adds the sealed panes {@code range}, of which {@code panes} are those with rows. */
  void addPanes(TimeRanges range, List<Pane> panes) {
    if (window.isHopping()) {
      addLateRows(range, panes);
    }
    pending.fillPart(panes, tree);
    TimeRanges newPanes = checkpoint.selectInputPanes(range).subtractRanges(exactPanes);
    for (Pane pane : panes) {
      long startMillis = pane.getStartMillis();
      Segment segment = pane.getSegment(plan.aggregationIndex());
      if (!newPanes.containsTime(startMillis)) {
        continue;
      }
      // An earlier release has sealed parts of panes, which then arrive as several panes.
      long endMillis = paneLayout.getPaneEnd(startMillis);
      boolean isWholePane =
          startMillis == paneLayout.getPaneStart(startMillis) && range.containsTime(endMillis - 1);
      if (isWholePane && early.confirmPartials(pane) instanceof List<byte[]> partials) {
        readyPartials.put(endMillis, partials);
        if (!window.isCumulative()) {
          continue;
        }
      }
      List<Segment> segments = pane.listSliceSegments(plan.aggregationIndex(), window);
      if (segment.isExact()) {
        segments.forEach(each -> addExactPane(startMillis, each, isWholePane));
        continue;
      }
      TimeRanges lossyPane = TimeRanges.of(startMillis, endMillis);
      newPanes = newPanes.subtractRanges(lossyPane);
      // A longer window may rank the omitted keys, so it leaves the pane missing until replay.
      if (!pane.omitsLightKeys() || paneLayout.isOnePane(window, startMillis)) {
        Segment restored = segments.size() == 1 ? segment.retain() : aggregation.createSegment();
        if (segments.size() > 1) {
          segments.forEach(restored::addSegment);
        }
        restoreSlice(startMillis, lossyPane, restored, pane.getLossCount());
      }
    }
    early.handleSeal(range);
    addExactPanes(newPanes);
  }

  /** Marks panes as exact, after their rows have been added to the slices. */
  void addExactPanes(TimeRanges newPanes) {
    exactPanes = exactPanes.addRanges(newPanes);
    for (TimeRange repaired : newPanes.intersectRanges(knownPanes).ranges()) {
      List.copyOf(selectCoveringSlices(repaired).keySet())
          .forEach(startMillis -> tree.openSlice(startMillis).applyRepairs(exactPanes));
    }
    knownPanes = knownPanes.addRanges(newPanes);
  }

  /**
   * Does one {@link StepBudget} of work on the complete windows among {@code ends}, oldest first,
   * and emits at most one batch. Returns false if none of them up to {@code maxEndMillis} is due.
   */
  boolean emitWindows(
      TimeRanges ends,
      long maxEndMillis,
      LongUnaryOperator closedAtByEnd,
      Consumer<PartialBatch> output) {
    TimeRanges dueEnds = findDueEnds().intersectRanges(ends);
    if (!dueEnds.hasAny() || WindowEnds.getFirstEnd(window, dueEnds) > maxEndMillis) {
      return false;
    }
    TimeRanges exactEnds = WindowEnds.findCoveredEnds(window, exactPanes);
    boolean exact = exactEnds.containsTime(WindowEnds.getFirstEnd(window, dueEnds));
    dueEnds = exact ? dueEnds.intersectRanges(exactEnds) : dueEnds.subtractRanges(exactEnds);
    PartialBatch batch = buildBatch(dueEnds.ranges().getFirst(), exact, closedAtByEnd);
    if (batch.ends().hasAny()) {
      if (exact) {
        dropWindows(batch.ends());
      } else {
        approximatedEnds = approximatedEnds.addRanges(batch.ends());
      }
      output.accept(batch);
    }
    return true;
  }

  /** Returns the complete windows whose best partial has not been emitted. */
  TimeRanges findDueEnds() {
    // Replay for revisions leaves many ranges of panes whose windows are done.
    TimeRanges donePanes = TimeRanges.of(0, window.getFirstPaneStart(getFirstPendingEnd()));
    return WindowEnds.findCoveredEnds(
            window, knownPanes.subtractRanges(donePanes).subtractRanges(pending.getPanes()))
        .subtractRanges(approximatedEnds)
        .addRanges(WindowEnds.findCoveredEnds(window, exactPanes.subtractRanges(donePanes)))
        .subtractRanges(doneEnds);
  }

  /** As {@link #dropWindows}, for windows that no other replica will have to emit either. */
  void dropFinishedWindows(TimeRanges ends) {
    finishedEnds = ends;
    dropWindows(ends);
  }

  /** Releases the late rows of the finished windows, which must be final. */
  void dropFinishedLateRows() {
    long startMillis =
        window.getFirstPaneStart(WindowEnds.findFirstAbsentEnd(window, finishedEnds));
    TimeRanges.of(0, startMillis).ranges().forEach(lateSlices::removeRows);
  }

  /** Marks windows as needing no further partial, and releases the slices that only they need. */
  void dropWindows(TimeRanges ends) {
    doneEnds = doneEnds.addRanges(ends);
    approximatedEnds = approximatedEnds.subtractRanges(ends);
    WindowEnds.removeWindows(readyPartials, ends);
    if (!lateSlices.getOpenWindowRows().isEmpty()) {
      lateSlices
          .getOpenWindowRows()
          .replaceRows(TimeRanges.of(0, window.getStart(getFirstPendingEnd())), List.of());
    }
    if (!tree.getSlices().isEmpty()) {
      long endMillis = layout.findEnd(tree.getSlices().lastKey());
      TimeRanges.of(0, endMillis)
          .subtractRanges(findNeededPanes(window.getFirstEnd(0), endMillis))
          .ranges()
          .forEach(tree::removeSlices);
    }
    if (window.isCumulative()) {
      long unfinishedCount = WindowEnds.countWindows(window, doneEnds.subtractRanges(finishedEnds));
      tree.mergeSlices(unfinishedCount > MAX_UNFINISHED_STEP_COUNT ? doneEnds : finishedEnds);
    }
  }

  /** Returns the end of the oldest window whose exact partial is still owed. */
  long getFirstPendingEnd() {
    return WindowEnds.findFirstAbsentEnd(window, doneEnds);
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + tree.getRetainedBytes()
        + lateSlices.getRetainedBytes()
        + pending.getRetainedBytes()
        + early.getRetainedBytes()
        + readyPartials.values().stream().mapToLong(SliceTree::countBytes).sum();
  }

  public Stream<Segment> streamSegments() {
    return Stream.concat(tree.streamSegments(), lateSlices.streamSegments());
  }

  PaneLayout getPaneLayout() {
    return paneLayout;
  }

  SliceTree getTree() {
    return tree;
  }

  LateSlices getLateSlices() {
    return lateSlices;
  }

  /**
   * Every window that counts such rows at its close contains their arrival pane, and so a slice.
   */
  private void addLateRows(TimeRanges range, List<Pane> panes) {
    List<LateSegment> segments =
        panes.stream().flatMap(pane -> pane.listLateSegments().stream()).toList();
    lateSlices.addRows(range, segments);
    List<LateSegment> copies = new ArrayList<>();
    for (LateSegment late : segments) {
      long arrivalMillis = late.position().timeMillis();
      if (late.aggregationIndex() == plan.aggregationIndex()
          && !late.arrivedInSlice(window)
          && arrivalMillis < window.getLastEnd(late.paneStartMillis())
          && isNeeded(arrivalMillis)) {
        tree.openSlice(window.getSliceStart(arrivalMillis));
        Segment copy = aggregation.createSegment();
        copy.addSegment(late.segment());
        copies.add(
            new LateSegment(
                late.position(), late.paneStartMillis(), late.aggregationIndex(), copy));
      }
    }
    lateSlices.getOpenWindowRows().replaceRows(range, copies);
  }

  private void addExactPane(long paneStartMillis, Segment segment, boolean isWholePane) {
    long startMillis = window.getSliceStart(paneStartMillis);
    if (segment.isEmpty() || !isNeeded(startMillis)) {
      return;
    }
    long endMillis = paneLayout.getPaneEnd(startMillis);
    if (isWholePane
        && paneLayout.isOnePane(window, startMillis)
        && !tree.getSlices().containsKey(startMillis)
        && tree.encodeSegments(endMillis, List.of(segment), false).orElse(null)
            instanceof List<byte[]> partials) {
      readyPartials.put(endMillis, partials);
    } else {
      tree.openSlice(startMillis).addExactPane(paneStartMillis, segment);
    }
  }

  /** Returns a batch for a prefix of {@code ends}, which is empty if the budget went into sums. */
  private PartialBatch buildBatch(TimeRange ends, boolean exact, LongUnaryOperator closedAtByEnd) {
    StepBudget budget = new StepBudget();
    List<WindowPartial> partials = new ArrayList<>();
    long endMillis = findEndWithRows(window.getFirstEnd(ends.startMillis() - 1));
    while (endMillis < ends.endMillis() && !budget.isExhausted()) {
      List<byte[]> ready = readyPartials.get(endMillis);
      ready = ready == null && !exact ? early.takeApproximatePartials(endMillis) : ready;
      Optional<List<byte[]>> reductions =
          ready == null ? encodePartials(endMillis, budget) : Optional.of(ready);
      if (reductions.isEmpty()) {
        break;
      }
      budget.chargeWindow(reductions.get());
      partials.add(
          new WindowPartial(endMillis, closedAtByEnd.applyAsLong(endMillis), reductions.get()));
      endMillis = findEndWithRows(window.getFirstEnd(endMillis));
    }
    long limitMillis =
        endMillis == Long.MAX_VALUE
            ? ends.endMillis()
            : Math.min(ends.endMillis(), window.getPreviousEnd(endMillis) + 1);
    return new PartialBatch(
        plan.index(), partition, TimeRanges.of(ends.startMillis(), limitMillis), exact, partials);
  }

  /** Only a hopping window is still open when late rows arrive for a slice that has ended. */
  private Optional<List<byte[]>> encodePartials(long endMillis, StepBudget budget) {
    return window.isHopping()
        ? tree.encodePartials(endMillis, lateSlices, LatePosition.fromTime(endMillis), budget)
        : tree.encodePartials(endMillis, budget);
  }

  /** Returns the first window with rows from {@code endMillis} on, or Long.MAX_VALUE. */
  private long findEndWithRows(long endMillis) {
    Long startMillis = tree.getSlices().ceilingKey(window.getStart(endMillis));
    return Math.min(
        startMillis == null ? Long.MAX_VALUE : Math.max(endMillis, window.getFirstEnd(startMillis)),
        Objects.requireNonNullElse(readyPartials.ceilingKey(endMillis), Long.MAX_VALUE));
  }

  /** Returns the panes before {@code timeMillis} of owed windows from {@code firstEndMillis} on. */
  TimeRanges findNeededPanes(long firstEndMillis, long timeMillis) {
    TimeRanges ends = WindowEnds.createEnds(window, firstEndMillis, window.getLastEnd(timeMillis));
    return WindowEnds.getPanes(window, ends.subtractRanges(doneEnds))
        .intersectRanges(TimeRanges.of(0, timeMillis));
  }

  boolean isNeeded(long timeMillis) {
    return doneEnds.findFirstAbsent(window.getFirstEnd(timeMillis))
        <= window.getLastEnd(timeMillis);
  }

  /** A slice covers its own panes, and those since the previous slice, which have no rows. */
  private NavigableMap<Long, Slice> selectCoveringSlices(TimeRange panes) {
    NavigableMap<Long, Slice> slices =
        tree.getSlices().tailMap(layout.findStart(panes.startMillis()), true);
    Long lastStartMillis = slices.ceilingKey(layout.findStart(panes.endMillis() - 1));
    return lastStartMillis == null ? slices : slices.headMap(lastStartMillis, true);
  }
}
