package dev.ridethrough.verification.oracle;

import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.job.QueryKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The smallest and the largest sums of a window. Both are one table if no row is optional. */
record TableRange(WindowTable lower, WindowTable upper) {
  static TableRange copyTable(WindowTable table) {
    return new TableRange(table.copyTable(), table.copyTable());
  }

  /** Widens the range by a row that counts once or not at all. */
  void addOptionalRow(ReadingBatch batch, int row) {
    lower.lowerPresentSums(batch, row);
    upper.addRow(batch, row, Math.max(0, batch.energiesWh[row]));
  }

  ExpectedResult computeResult(
      QueryKind kind,
      ErrorBudget budget,
      Set<Long> nearZeroGroups,
      @Nullable ExpectedResult beforeFinal) {
    boolean certain = lower.equals(upper);
    Map<Long, List<ExpectedRow>> lowerRows = lower.computeRows(kind, budget);
    return new ExpectedResult(
        lowerRows,
        certain ? lowerRows : upper.computeRows(kind, budget),
        certain,
        nearZeroGroups,
        beforeFinal);
  }
}
