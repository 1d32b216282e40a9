package dev.ridethrough.core.plan;

import java.util.List;

/**
 * Divides event time from 0 on into panes, none of which crosses a window boundary. If all
 * boundaries are multiples of the job's pane size, every pane has that size. Otherwise panes extend
 * from one boundary of any query to the next, which keeps their number small under any offset.
 *
 * @param windows a pane ends wherever one of these ends
 */
public record PaneLayout(List<WindowSpec> windows) {
  public static PaneLayout createUniform(long paneMillis) {
    return new PaneLayout(List.of(new WindowSpec(paneMillis, paneMillis)));
  }

  static PaneLayout fromQueries(long paneMillis, List<QueryPlan> queries) {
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
    long startMillis = 0;
    for (WindowSpec window : windows) {
      startMillis = Math.max(startMillis, window.getSliceStart(timeMillis));
    }
    return startMillis;
  }

  /** Returns the end of the pane that contains {@code timeMillis}. */
  public long getPaneEnd(long timeMillis) {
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

  /** Returns true only if every window of {@code window} is a single pane. */
  public boolean isOnePane(WindowSpec window) {
    return window.getSliceCount() == 1 && windows.stream().allMatch(window::containsEndsOf);
  }
}
