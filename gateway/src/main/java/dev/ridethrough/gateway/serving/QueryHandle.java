package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.gateway.batch.LatePanes;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One query of one submission of a job. A later job of the same name has another ID. */
public record QueryHandle(UUID jobId, JobPlan plan, int queryIndex) {
  /**
   * Throws a {@link ServingException} if the job has no query named {@code queryName}. A removed
   * query is found until it is discarded.
   */
  public static QueryHandle findQuery(UUID jobId, JobPlan plan, String queryName) {
    int queryIndex = plan.findQueryIndex(queryName);
    if (queryIndex < 0) {

      throw new ServingException(
          ErrorCode.QUERY_NOT_FOUND,
          "job=%s has no query=%s; its queries are %s"
              .formatted(plan.name(), queryName, plan.listCurrentQueryNames()));
    }
    return new QueryHandle(jobId, plan, queryIndex);
  }

  /** Returns an ID that changes when the job is submitted again or the query is discarded. */
  public String formatId() {
    return jobId + "/" + plan.listDefinitionIndexes(queryIndex).getFirst();
  }

  public QueryPlan getQuery() {
    return plan.queries().get(queryIndex);
  }

  /**
   * Returns the end of the earliest window of any definition that starts at or after {@code
   * startMillis}.
   */
  public long getWindowEnd(long startMillis) {
    long minEndMillis = Long.MIN_VALUE;
    for (int index : listEarlierDefinitions()) {
      long endMillis =
          Math.max(minEndMillis, getWindow(index).getFirstEndStartingFrom(startMillis));
      if (endMillis <= getLastEndMillis(index)) {
        return endMillis;
      }
      minEndMillis = Math.max(minEndMillis, getLastEndMillis(index) + 1);
    }
    return Math.max(
        minEndMillis,
        getWindow(plan.listDefinitionIndexes(queryIndex).getLast())
            .getFirstEndStartingFrom(startMillis));
  }

  /**
   * Returns the windows of the definition that publishes the window that ends at {@code endMillis}.
   */
  public WindowSpec findWindow(long endMillis) {
    List<Integer> indexes = listDefinitionIndexes();
    return getWindow(
        indexes.stream()
            .filter(index -> endMillis <= getLastEndMillis(index))
            .findFirst()
            .orElse(indexes.getLast()));
  }

  /** Returns the first window that contains the newest late record, if the query has one. */
  public LatePanes.@Nullable Window findNewestLateWindow(LatePanes panes) {
    for (int index : listDefinitionIndexes().reversed()) {
      LatePanes.Window window = panes.findNewestWindow(getWindow(index));
      if (window != null
          && window.windowEnd().toEpochMilli()
              > plan.history().lifetimes().get(index).afterEndMillis()) {
        return window;
      }
    }
    return null;
  }

  /** Returns the last definition, and before it the earlier ones that have a window. */
  public List<Integer> listDefinitionIndexes() {
    List<Integer> allIndexes = plan.listDefinitionIndexes(queryIndex);
    return allIndexes.stream()
        .filter(
            index ->
                index.equals(allIndexes.getLast())
                    || !plan.history().lifetimes().get(index).isEmpty())
        .toList();
  }

  private List<Integer> listEarlierDefinitions() {
    List<Integer> indexes = listDefinitionIndexes();
    return indexes.subList(0, indexes.size() - 1);
  }

  private WindowSpec getWindow(int index) {
    return plan.queries().get(index).window();
  }

  private long getLastEndMillis(int index) {
    return plan.history().lifetimes().get(index).lastEndMillis();
  }
}
