package dev.ridethrough.core.plan;

import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Converts between sets of panes and sets of windows. In a set of windows, the window that ends at
 * {@code e} is the range {@code (previous end, e]}, so that consecutive windows form one range
 * however many of them are empty.
 */
public final class WindowEnds {
  private WindowEnds() {}

  /** Returns the set of windows that end from {@code firstEndMillis} to {@code lastEndMillis}. */
  public static TimeRanges createEnds(WindowSpec window, long firstEndMillis, long lastEndMillis) {
    return TimeRanges.of(window.getPreviousEnd(firstEndMillis) + 1, lastEndMillis + 1);
  }

  /** Returns the panes of the window that ends at {@code endMillis}. */
  public static TimeRanges getPanes(WindowSpec window, long endMillis) {
    return TimeRanges.of(window.getFirstPaneStart(endMillis), endMillis);
  }

  /** Returns the panes of all windows in {@code ends}. */
  public static TimeRanges getPanes(WindowSpec window, TimeRanges ends) {
    TimeRanges panes = TimeRanges.EMPTY;
    for (TimeRange range : ends.ranges()) {
      long startMillis = window.getFirstPaneStart(window.getFirstEnd(range.startMillis() - 1));
      panes = panes.addRanges(TimeRanges.of(startMillis, range.endMillis() - 1));
    }
    return panes;
  }

  /** Returns the windows all of whose panes are in {@code panes}. */
  public static TimeRanges findCoveredEnds(WindowSpec window, TimeRanges panes) {
    TimeRanges ends = TimeRanges.EMPTY;
    for (TimeRange range : panes.ranges()) {
      long firstEndMillis =
          range.startMillis() == 0
              ? window.getFirstEnd(0)
              : window.getFirstEndStartingFrom(range.startMillis());
      long lastEndMillis = window.getSliceStart(range.endMillis());
      ends = ends.addRanges(createEnds(window, firstEndMillis, lastEndMillis));
    }
    return ends;
  }

  /** Returns the windows that have a pane in {@code panes}. */
  public static TimeRanges findOverlappingEnds(WindowSpec window, TimeRanges panes) {
    return TimeRanges.EMPTY.addRanges(
        new TimeRanges(
            panes.ranges().stream()
                .flatMap(
                    range ->
                        createEnds(
                            window,
                            window.getFirstEnd(range.startMillis()),
                            window.getLastEnd(range.endMillis() - 1))
                            .ranges()
                            .stream())
                .toList()));
  }

  /** Returns the windows whose ends are among {@code times}. */
  public static TimeRanges findContainedEnds(WindowSpec window, TimeRanges times) {
    List<TimeRange> ends = new ArrayList<>();
    for (TimeRange range : times.ranges()) {
      long firstEndMillis = window.getFirstEnd(Math.max(0, range.startMillis() - 1));
      ends.addAll(
          createEnds(window, firstEndMillis, window.getSliceStart(range.endMillis() - 1)).ranges());
    }
    return TimeRanges.EMPTY.addRanges(new TimeRanges(ends));
  }

  public static long countWindows(WindowSpec window, TimeRanges ends) {
    return ends.ranges().stream()
        .mapToLong(
            range ->
                window.getSliceIndex(range.endMillis() - 1)
                    - window.getSliceIndex(range.startMillis() - 1))
        .sum();
  }

  /** Returns the end of the oldest window in {@code ends}, which is not empty. */
  public static long getFirstEnd(WindowSpec window, TimeRanges ends) {
    return window.getFirstEnd(ends.ranges().getFirst().startMillis() - 1);
  }

  /** Returns the end of the oldest window that is not in {@code ends}. */
  public static long findFirstAbsentEnd(WindowSpec window, TimeRanges ends) {
    return window.getFirstEnd(ends.findFirstAbsent(1) - 1);
  }

  /** Returns the entries of {@code windows}, keyed by window end, that are in {@code ends}. */
  public static <T> NavigableMap<Long, T> selectWindows(
      NavigableMap<Long, T> windows, TimeRanges ends) {
    NavigableMap<Long, T> selected = new TreeMap<>();
    for (TimeRange range : ends.ranges()) {
      selected.putAll(windows.subMap(range.startMillis(), range.endMillis()));
    }
    return selected;
  }

  /** Removes from {@code windows}, and returns, the entries that are in {@code ends}. */
  public static <T> NavigableMap<Long, T> removeWindows(
      NavigableMap<Long, T> windows, TimeRanges ends) {
    NavigableMap<Long, T> removed = selectWindows(windows, ends);
    removed.keySet().forEach(windows::remove);
    return removed;
  }
}
