package dev.ridethrough.core.plan;

import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides event time from 0 on into panes, none of which crosses a window boundary. If all
 * boundaries are multiples of the job's pane size, every pane has that size. Otherwise panes extend
 * from one boundary of any query to the next, which keeps their number small under any offset.
 *
 * @param windows a pane ends wherever one of these ends
 * @param earlier the layout of the times before {@code fromMillis}, which an update has replaced
 */
public record PaneLayout(List<WindowSpec> windows, long fromMillis, @Nullable PaneLayout earlier) {
  public PaneLayout(List<WindowSpec> windows) {
    this(windows, 0, null);
  }

  /** Every window size is a multiple of its slide, so the slides decide. */
  public static long computePaneMillis(List<QueryPlan> queries) {
    return queries.stream()
        .map(query -> BigInteger.valueOf(query.window().slideMillis()))
        .reduce(BigInteger.ZERO, BigInteger::gcd)
        .longValueExact();
  }

  public static PaneLayout createUniform(long paneMillis) {
    return new PaneLayout(List.of(new SlidingWindow(paneMillis, paneMillis)));
  }

  public static PaneLayout fromQueries(long paneMillis, List<QueryPlan> queries) {
    PaneLayout uniform = createUniform(paneMillis);
    for (QueryPlan query : queries) {
      if (!uniform.windows.getFirst().containsEndsOf(query.window())) {
        return new PaneLayout(queries.stream().map(QueryPlan::window).distinct().toList());
      }
    }
    return uniform;
  }

  /** Returns the start of the pane that contains {@code timeMillis}. */
  public long getPaneStart(long timeMillis) {
    if (earlier != null && timeMillis < fromMillis) {
      return earlier.getPaneStart(timeMillis);
    }
    long startMillis = fromMillis;
    for (WindowSpec window : windows) {
      startMillis = Math.max(startMillis, window.getSliceStart(timeMillis));
    }
    return startMillis;
  }

  /** Returns the end of the pane that contains {@code timeMillis}. */
  public long getPaneEnd(long timeMillis) {
    if (earlier != null && timeMillis < fromMillis) {
      return Math.min(fromMillis, earlier.getPaneEnd(timeMillis));
    }
    long endMillis = Long.MAX_VALUE;
    for (WindowSpec window : windows) {
      endMillis = Math.min(endMillis, window.getFirstEnd(timeMillis));
    }
    return endMillis;
  }

  /** Returns the length of the pane that contains {@code timeMillis}. */
  public long getPaneMillis(long timeMillis) {
    return getPaneEnd(timeMillis) - getPaneStart(timeMillis);
  }

  /** Returns the panes that contain any of {@code times}. */
  public TimeRanges alignRanges(TimeRanges times) {
    return TimeRanges.EMPTY.addRanges(
        new TimeRanges(
            times.ranges().stream()
                .map(
                    range ->
                        new TimeRange(
                            getPaneStart(range.startMillis()), getPaneEnd(range.endMillis() - 1)))
                .toList()));
  }

  /** Returns whether {@code timeMillis} is in one window only, and that is a single pane. */
  public boolean isOnePane(WindowSpec window, long timeMillis) {
    return window.getSliceCount() == 1
        && getPaneEnd(window.getSliceStart(timeMillis)) == window.getFirstEnd(timeMillis);
  }
}
