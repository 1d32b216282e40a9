package dev.ridethrough.simulation.check;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.serving.Revision;
import dev.ridethrough.simulation.workload.JobSpec;
import dev.ridethrough.simulation.workload.Row;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * P2 and P3 for the revisions of one query. Revision 0 counts the late rows that arrived before the
 * window's close, a later one those before some later position, and a final one all.
 */
record RevisionChecker(JobSpec job, QueryScope scope, CountedRows rows) {
  /** The lowest and the highest position with whose earlier rows a version agrees. */
  record Match(LatePosition minPosition, LatePosition maxPosition) {}

  Match checkVersion(String name, WindowResult result, Revision revision) {
    long endMillis = result.windowEndMillis();
    LatePosition closePosition = LatePosition.fromTime(endMillis);
    if (revision.number() == 0) {
      checkValues(name, result, closePosition);
      return new Match(closePosition, closePosition);
    }
    checkPromise(result.status() == ResultStatus.EXACT, "P2: the revision %s is not exact", name);
    List<LatePosition> positions =
        listRows(endMillis).stream()
            .map(row -> rows.getPosition(row).getSuccessor())
            .filter(closePosition::isBefore)
            .distinct()
            .filter(position -> matchesRows(result, position))
            .sorted()
            .toList();
    if (positions.isEmpty()) {
      // A commit with many panes names a superset of them, whose other windows stay as they were.
      checkValues(name, result, closePosition);
      return new Match(closePosition, closePosition);
    }
    return new Match(
        matchesRows(result, closePosition) ? closePosition : positions.getFirst(),
        positions.getLast());
  }

  /** Checks {@code result} against the rows before {@code position}. */
  void checkValues(String name, WindowResult result, LatePosition position) {
    new ValueChecker(scope.getBudget(result.windowEndMillis()), scope.getQuery(), name)
        .checkResult(result, evaluateWindow(result.windowEndMillis(), position));
  }

  boolean matchesRows(WindowResult result, LatePosition position) {
    try {
      checkValues("", result, position);
      return true;
    } catch (ViolationException _) {
      return false;
    }
  }

  boolean hasRowsAfterClose(long endMillis) {
    return listRows(endMillis).stream()
        .anyMatch(row -> rows.getPosition(row).timeMillis() >= endMillis);
  }

  Map<List<@Nullable Object>, List<Oracle.ExpectedRow>> evaluateWindow(
      long endMillis, LatePosition position) {
    return Oracle.evaluateQuery(
        scope.getQuery(),
        job.amountScale(),
        rows.getTables()
            .joinRows(
                scope.getQuery(),
                endMillis,
                listRows(endMillis).stream()
                    .filter(row -> rows.getPosition(row).isBefore(position))
                    .toList()));
  }

  private List<Row> listRows(long endMillis) {
    return rows.listRows(scope.getQuery().window().getStart(endMillis), endMillis);
  }
}
