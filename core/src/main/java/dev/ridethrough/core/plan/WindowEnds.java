package dev.ridethrough.core.plan;

import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Converts between sets of panes and sets of windows. In a set of windows, the window that ends at
 * {@code e} is the range {@code (previous end, e]}, so that consecutive windows form one range
 * however many of them are empty.
 */
public final class WindowEnds {
  /** A range takes at most 62 bytes as JSON, so this many fill half of a log record. */
  public static final int MAX_RANGES_PER_RECORD = 8_192;

  private WindowEnds() {}

  /** Returns as many of each query's oldest windows as fit in one log record. */
  public static List<TimeRanges> limitToOneRecord(List<TimeRanges> endsByQuery) {
    return endsByQuery.stream()
        .map(ends -> ends.selectFirstRanges(MAX_RANGES_PER_RECORD / endsByQuery.size()))
        .toList();
  }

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
    return mapRanges(
        ends,
        range ->
            TimeRanges.of(
                window.getFirstPaneStart(window.getFirstEnd(range.startMillis() - 1)),
                range.endMillis() - 1));
  }

  /** Returns the windows all of whose panes are in {@code panes}. */
  public static TimeRanges findCoveredEnds(WindowSpec window, TimeRanges panes) {
    return mapRanges(
        panes,
        range ->
            createEnds(
                window,
                range.startMillis() == 0
                    ? window.getFirstEnd(0)
                    : window.getFirstEndStartingFrom(range.startMillis()),
                window.getSliceStart(range.endMillis())));
  }

  /** Returns the windows that have a pane in {@code panes}. */
  public static TimeRanges findOverlappingEnds(WindowSpec window, TimeRanges panes) {
    return mapRanges(
        panes,
        range ->
            createEnds(
                window,
                window.getFirstEnd(range.startMillis()),
                window.getLastEnd(range.endMillis() - 1)));
  }

  /** Returns the windows whose ends are among {@code times}. */
  public static TimeRanges findContainedEnds(WindowSpec window, TimeRanges times) {
    return mapRanges(
        times,
        range ->
            createEnds(
                window,
                window.getFirstEnd(Math.max(0, range.startMillis() - 1)),
                window.getSliceStart(range.endMillis() - 1)));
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

  private static TimeRanges mapRanges(TimeRanges times, Function<TimeRange, TimeRanges> mapper) {
    return switch (times.ranges().size()) {
      case 0 -> TimeRanges.EMPTY;
      case 1 -> mapper.apply(times.ranges().getFirst());
      default -> TimeRanges.computeUnion(times.ranges().stream().map(mapper));
    };
  }
}
