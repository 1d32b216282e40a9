package dev.ridethrough.simulation.check;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.gateway.serving.Revision;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.simulation.workload.JobSpec;
import dev.ridethrough.simulation.workload.Row;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * P2 and P3 for the revisions of one query. Revision 0 counts the late rows that arrived before the
 * window's close, a later one those before some later position, and a final one all.
 */
record RevisionChecker(JobSpec job, QueryScope scope, CountedRows rows) {
  /** The lowest and the highest position with whose earlier rows a version agrees. */
  record Match(long minPosition, long maxPosition) {}

  Match checkVersion(String name, WindowResult result, Revision revision) {
    long endMillis = result.windowEndMillis();
    if (revision.number() == 0) {
      checkValues(name, result, endMillis);
      return new Match(endMillis, endMillis);
    }
    checkPromise(result.status() == ResultStatus.EXACT, "P2: the revision %s is not exact", name);
    LongSummaryStatistics positions =
        listRows(endMillis).stream()
            .mapToLong(row -> rows.getPosition(row) + 1)
            .filter(position -> position > endMillis)
            .distinct()
            .filter(position -> matchesRows(result, position))
            .summaryStatistics();
    if (positions.getCount() == 0) {
      // A commit with many panes names a superset of them, whose other windows stay as they were.
      checkValues(name, result, endMillis);
      return new Match(endMillis, endMillis);
    }
    return new Match(
        matchesRows(result, endMillis) ? endMillis : positions.getMin(), positions.getMax());
  }

  /** Checks {@code result} against the rows before {@code position}. */
  void checkValues(String name, WindowResult result, long position) {
    new ValueChecker(scope.getBudget(result.windowEndMillis()), scope.getQuery(), name)
        .checkResult(result, evaluateWindow(result.windowEndMillis(), position));
  }

  boolean matchesRows(WindowResult result, long position) {
    try {
      checkValues("", result, position);
      return true;
    } catch (ViolationException _) {
      return false;
    }
  }

  boolean hasRowsAfterClose(long endMillis) {
    return listRows(endMillis).stream().anyMatch(row -> rows.getPosition(row) >= endMillis);
  }

  Map<List<@Nullable Object>, List<Oracle.ExpectedRow>> evaluateWindow(
      long endMillis, long position) {
    return Oracle.evaluateQuery(
        scope.getQuery(),
        job.amountScale(),
        listRows(endMillis).stream().filter(row -> rows.getPosition(row) < position).toList());
  }

  private List<Row> listRows(long endMillis) {
    return rows.listRows(scope.getQuery().window().getStart(endMillis), endMillis);
  }
}
