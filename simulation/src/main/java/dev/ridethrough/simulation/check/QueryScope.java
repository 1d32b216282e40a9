package dev.ridethrough.simulation.check;

import dev.ridethrough.simulation.workload.Budget;
import dev.ridethrough.simulation.workload.QuerySpec;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The windows and budgets of one query, as the replies to updates state them. */
public final class QueryScope {
  private final QuerySpec query;
  private final long firstStartMillis;

  /** Each budget applies to the windows that end after its key. */
  private final NavigableMap<Long, Budget> budgets = new TreeMap<>();

  private long lastEndMillis = Long.MAX_VALUE;
  private boolean discarded;

  /** A query that is added before any row has every window, also those that start before 0. */
  public QueryScope(QuerySpec query, long firstStartMillis, Budget budget) {
    this.query = query;
    this.firstStartMillis = firstStartMillis == 0 ? Long.MIN_VALUE : firstStartMillis;
    budgets.put(Long.MIN_VALUE, budget);
  }

  public void changeBudget(long afterEndMillis, Budget budget) {
    budgets.put(afterEndMillis, budget);
  }

  public void removeQuery(long endMillis) {
    lastEndMillis = endMillis;
  }

  public void discardQuery() {
    discarded = true;
  }

  public boolean isDiscarded() {
    return discarded;
  }

  /**
   * Returns the last window end up to {@code maxEndMillis} that is required for rows up to {@code
   * timeMillis}, or 0.
   */
  public long findLastEnd(long timeMillis, long maxEndMillis) {
    long endMillis = Math.min(lastEndMillis, query.window().getLastEnd(timeMillis));
    if (endMillis > maxEndMillis) {
      endMillis = query.window().getFloorEnd(maxEndMillis);
    }
    return !discarded && containsWindow(endMillis) ? endMillis : 0;
  }

  /** Returns whether a required window contains {@code timeMillis} and ends by the limit. */
  boolean hasWindow(long timeMillis, long maxEndMillis) {
    return !discarded
        && LongStream.iterate(
                query.window().getLastEnd(timeMillis),
                endMillis -> endMillis > timeMillis,
                query.window()::getPreviousEnd)
            .anyMatch(endMillis -> endMillis <= maxEndMillis && containsWindow(endMillis));
  }

  QuerySpec getQuery() {
    return query;
  }

  Budget getBudget(long endMillis) {
    return Objects.requireNonNull(budgets.lowerEntry(endMillis)).getValue();
  }

  boolean containsWindow(long endMillis) {
    return endMillis <= lastEndMillis && query.window().getStart(endMillis) >= firstStartMillis;
  }
}
