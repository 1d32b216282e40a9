package dev.ridethrough.core.plan;

import java.math.BigDecimal;
import java.util.ArrayList;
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

  /**
   * Returns the budget that backups may spend on each measure. The absolute part is in the unit of
   * an output column, so it says nothing about the operands of an expression such as an average.
   */
  public ErrorBudget computeMeasureBudget() {
    return output.usesAggregatesUnchanged()
        ? errorBudget
        : new ErrorBudget(errorBudget.relative(), BigDecimal.ZERO);
  }

  /** Returns the log columns that the query reads, without those of other queries' measures. */
  public List<Integer> listColumnIndexes(List<AggregationPlan> aggregations) {
    List<Integer> columns = new ArrayList<>();
    for (int index = 0; index < reductions.size(); index++) {
      int reductionIndex = index;
      columns.addAll(
          aggregations
              .get(reductions.get(index).aggregationIndex())
              .listColumnIndexes(measure -> readsMeasure(reductionIndex, measure)));
    }
    return columns;
  }

  public boolean readsMeasure(int reductionIndex, int measureIndex) {
    return output
        .inputs()
        .contains(new OutputPlan.Input(OutputPlan.InputKind.VALUE, reductionIndex, measureIndex));
  }

  public boolean readsAggregation(int aggregationIndex) {
    return reductions.stream().anyMatch(each -> each.aggregationIndex() == aggregationIndex);
  }
}
