package dev.ridethrough.core.plan;

import java.util.List;

/** One query. Its reductions are joined on their key, and then {@code output} is applied. */
public record QueryPlan(
    String name,
    WindowSpec window,
    ErrorBudget errorBudget,
    List<Reduction> reductions,
    OutputPlan output) {

  public QueryPlan withErrorBudget(ErrorBudget budget) {
    return new QueryPlan(name, window, budget, reductions, output);
  }

  public boolean readsAggregation(int aggregationIndex) {
    return reductions.stream().anyMatch(each -> each.aggregationIndex() == aggregationIndex);
  }
}
