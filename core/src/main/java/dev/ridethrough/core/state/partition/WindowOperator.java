package dev.ridethrough.core.state.partition;

import dev.ridethrough.core.state.operator.AggregationState;
import dev.ridethrough.core.state.operator.Segment;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.core.worker.merge.OperatorPlan;
import dev.ridethrough.core.worker.merge.PartialBatch;
import dev.ridethrough.core.worker.merge.WindowEnds;
import dev.ridethrough.core.worker.merge.WindowPartial;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * One operator in one partition. It rolls sealed panes up into windows, and emits a window's
 * partial once every pane of the window has been read or restored. A pane that is neither is
 * unknown, never zero.
 */
public final class WindowOperator {
  private final OperatorPlan plan;
  private final AggregationState aggregation;
  private final int partition;
  private final long paneMillis;
  private final NavigableMap<Long, WindowState> windows = new TreeMap<>();

  /** The windows that hold something from a backup. */
  private final NavigableMap<Long, WindowState> restoredWindows = new TreeMap<>();

  /** Partials of one-pane windows, which need no window state, until the next emission. */
  private final NavigableMap<Long, List<byte[]>> readyPartials = new TreeMap<>();

  private TimeRanges readPanes = TimeRanges.EMPTY;
  private TimeRanges approximatedEnds = TimeRanges.EMPTY;

  /** The windows that are finished, or whose exact partial has been emitted. */
  private TimeRanges doneEnds = TimeRanges.EMPTY;

  WindowOperator(OperatorPlan plan, AggregationState aggregation, int partition, long paneMillis) {
    this.plan = plan;
    this.aggregation = aggregation;
    this.partition = partition;
    this.paneMillis = paneMillis;
  }

  public OperatorPlan getPlan() {
    return plan;
  }

  /** Adds a backup of {@code panes}, none of which has been read, to a window. */
  public void restoreWindow(long endMillis, TimeRanges panes, Segment segment, int lossCount) {
    if (!doneEnds.containsTime(endMillis)) {
      WindowState window = openWindow(endMillis);
      window.addRestored(panes, segment, lossCount);
      restoredWindows.put(endMillis, window);
    }
  }

  /** Returns the windows with rows that end after {@code timeMillis}. */
  public List<WindowContent> listOpenWindows(long timeMillis) {
    List<WindowContent> contents = new ArrayList<>();
    windows
        .tailMap(timeMillis, false)
        .forEach(
            (endMillis, window) -> {
              TimeRanges panes =
                  getPanes(endMillis)
                      .intersectRanges(readPanes)
                      .addRanges(window.getRestoredPanes());
              contents.add(
                  new WindowContent(
                      endMillis, panes, window.listValueSegments(), window.getLossCount()));
            });
    return contents;
  }

  /** Returns the panes before {@code timeMillis} that exact partials still depend on. */
  TimeRanges findUnreadPanes(long timeMillis) {
    TimeRanges ends =
        WindowEnds.createEnds(plan.window(), plan.window().slideMillis(), getLastEnd(timeMillis));
    return findLackingPanes(ends, timeMillis, WindowState::getExactlyRestoredPanes);
  }

  /**
   * Returns the panes before {@code timeMillis} without which the windows that end then or later
   * have no partial at all.
   */
  TimeRanges findMissingPanes(long timeMillis) {
    long firstEndMillis = plan.window().getFirstEnd(Math.max(0, timeMillis - 1));
    TimeRanges ends = WindowEnds.createEnds(plan.window(), firstEndMillis, getLastEnd(timeMillis));
    return findLackingPanes(ends, timeMillis, WindowState::getRestoredPanes);
  }

  /** Adds the sealed panes {@code range}, of which {@code panes} are those with rows. */
  void addPanes(TimeRanges range, List<Pane> panes) {
    TimeRanges newPanes = range.subtractRanges(readPanes);
    for (Pane pane : panes) {
      long startMillis = pane.getStartMillis();
      Segment segment = pane.getSegment(plan.aggregationIndex());
      if (!newPanes.containsTime(startMillis)) {
        continue;
      }
      if (!segment.isExact()) {
        newPanes = newPanes.subtractRanges(TimeRanges.of(startMillis, startMillis + paneMillis));
      } else if (segment.isEmpty()) {
        continue;
      }
      for (long endMillis = plan.window().getFirstEnd(startMillis);
          endMillis <= plan.window().getLastEnd(startMillis);
          endMillis += plan.window().slideMillis()) {
        addToWindow(endMillis, pane, segment);
      }
    }
    readPanes = readPanes.addRanges(newPanes);
    restoredWindows.values().forEach(window -> window.applyRepairs(readPanes));
  }

  /** Emits every window that has become complete. */
  void emitWindows(LongUnaryOperator closedAtByEnd, Consumer<PartialBatch> output) {
    TimeRanges exactEnds = WindowEnds.findCoveredEnds(plan.window(), readPanes);
    for (Map.Entry<Long, WindowState> entry : restoredWindows.entrySet()) {
      long endMillis = entry.getKey();
      WindowState window = entry.getValue();
      if (!readPanes.addRanges(window.getRestoredPanes()).containsAll(getPanes(endMillis))) {
        continue;
      }
      TimeRanges ends = WindowEnds.createEnds(plan.window(), endMillis, endMillis);
      if (window.isExact()) {
        exactEnds = exactEnds.addRanges(ends);
      } else if (!approximatedEnds.containsTime(endMillis)) {
        approximatedEnds = approximatedEnds.addRanges(ends);
        WindowPartial partial =
            new WindowPartial(
                endMillis,
                closedAtByEnd.applyAsLong(endMillis),
                encodePartials(window.listValueSegments()));
        output.accept(new PartialBatch(plan.index(), partition, ends, false, List.of(partial)));
      }
    }
    exactEnds = exactEnds.subtractRanges(doneEnds);
    if (!exactEnds.hasAny()) {
      return;
    }
    WindowEnds.selectWindows(windows, exactEnds)
        .forEach(
            (end, window) -> readyPartials.put(end, encodePartials(window.listValueSegments())));
    List<WindowPartial> partials = new ArrayList<>();
    readyPartials.forEach(
        (end, reductions) ->
            partials.add(new WindowPartial(end, closedAtByEnd.applyAsLong(end), reductions)));
    readyPartials.clear();
    dropWindows(exactEnds);
    output.accept(new PartialBatch(plan.index(), partition, exactEnds, true, partials));
  }

  /** Releases windows that need no further partial. */
  void dropWindows(TimeRanges ends) {
    doneEnds = doneEnds.addRanges(ends);
    approximatedEnds = approximatedEnds.subtractRanges(ends);
    WindowEnds.removeWindows(restoredWindows, ends);
    WindowEnds.removeWindows(windows, ends).values().forEach(WindowState::release);
  }

  /** Returns the end of the oldest window whose exact partial is still owed. */
  long getFirstPendingEnd() {
    return WindowEnds.findFirstAbsentEnd(plan.window(), doneEnds);
  }

  Stream<Segment> streamSegments() {
    return windows.values().stream().flatMap(window -> window.listAllSegments().stream());
  }

  private void addToWindow(long endMillis, Pane pane, Segment segment) {
    long startMillis = pane.getStartMillis();
    if (doneEnds.containsTime(endMillis)) {
      return;
    }
    if (!segment.isExact()) {
      // A longer window may rank the omitted keys, so it leaves the pane missing until replay.
      if (!pane.omitsLightKeys() || plan.window().sizeMillis() == paneMillis) {
        TimeRanges panes = TimeRanges.of(startMillis, startMillis + paneMillis);
        restoreWindow(endMillis, panes, segment, pane.getLossCount());
      }
    } else if (plan.window().sizeMillis() == paneMillis && !windows.containsKey(endMillis)) {
      readyPartials.put(endMillis, encodePartials(List.of(segment)));
    } else {
      openWindow(endMillis).addExactPane(startMillis, segment);
    }
  }

  private TimeRanges findLackingPanes(
      TimeRanges ends, long timeMillis, Function<WindowState, TimeRanges> restoredPanes) {
    TimeRanges unrestoredEnds = ends.subtractRanges(doneEnds);
    TimeRanges panes = TimeRanges.EMPTY;
    for (Map.Entry<Long, WindowState> entry :
        WindowEnds.selectWindows(restoredWindows, unrestoredEnds).entrySet()) {
      long endMillis = entry.getKey();
      unrestoredEnds =
          unrestoredEnds.subtractRanges(WindowEnds.createEnds(plan.window(), endMillis, endMillis));
      panes =
          panes.addRanges(
              getPanes(endMillis).subtractRanges(restoredPanes.apply(entry.getValue())));
    }
    return panes
        .addRanges(WindowEnds.getPanes(plan.window(), unrestoredEnds))
        .intersectRanges(TimeRanges.of(0, timeMillis))
        .subtractRanges(readPanes);
  }

  private WindowState openWindow(long endMillis) {
    return windows.computeIfAbsent(endMillis, _ -> new WindowState(aggregation));
  }

  private TimeRanges getPanes(long endMillis) {
    return WindowEnds.getPanes(plan.window(), endMillis);
  }

  private long getLastEnd(long timeMillis) {
    return plan.window().getLastEnd(timeMillis);
  }

  private List<byte[]> encodePartials(List<Segment> segments) {
    return aggregation.encodePartials(plan.reductions(), segments);
  }
}
