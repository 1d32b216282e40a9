package dev.ridethrough.worker.execution;

import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.PlanValidator;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.WindowResult.Group;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.IntMapping;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the merged reductions of one query into a window's result: it runs the plan nodes above the
 * exchanges, and applies the error budget. Groups are in ascending order of their key. An instance
 * holds no state between calls.
 */
public final class ResultBuilder {
  private static final String EXACT_ONLY_REASON =
      "the query has no error budget, and the exact result is being recomputed";
  private static final String UNCERTAIN_GROUPS_REASON =
      "HAVING cannot be decided for some groups until the exact result is recomputed";
  private static final String OUTSIDE_BUDGET_REASON =
      "no group is within the error budget until the exact result is recomputed";

  private final int queryIndex;
  private final QueryPlan query;

  private final RowBuilder rowBuilder;

  public ResultBuilder(JobPlan plan, int queryIndex) {
    this(plan.queries().get(queryIndex), queryIndex);
  }

  public ResultBuilder(QueryPlan query, int queryIndex) {
    this.queryIndex = queryIndex;
    this.query = query;
    PlanValidator.checkQuery(query);
    this.rowBuilder = new RowBuilder(query);
  }

  public ErrorBudget getErrorBudget() {
    return query.errorBudget();
  }

  /**
   * Builds the result. One that is certain to have no groups is exact.
   *
   * @param exact whether every table was computed from exact state; if not, no group is exact
   * @param tables the output of each of the query's exchanges, in their order
   */
  public WindowResult buildResult(
      long windowEndMillis, long closedAtMillis, boolean exact, List<IntervalTable> tables) {
    return buildResult(windowEndMillis, closedAtMillis, exact, tables, Long.MAX_VALUE);
  }

  /** Returns an unavailable result instead of building more than {@code maxRowCount} rows. */
  public WindowResult buildResult(
      long windowEndMillis,
      long closedAtMillis,
      boolean exact,
      List<IntervalTable> tables,
      long maxRowCount) {
    Function<String, WindowResult> createUnavailableResult =
        reason ->
            new WindowResult(
                queryIndex,
                windowEndMillis,
                closedAtMillis,
                ResultStatus.UNAVAILABLE,
                reason,
                List.of());
    if (!exact && !query.errorBudget().allowsError()) {
      return createUnavailableResult.apply(EXACT_ONLY_REASON);
    }
    TimeRange window = new TimeRange(query.window().getStart(windowEndMillis), windowEndMillis);
    IntervalTable table = computeTable(query.root(), tables.iterator(), window);
    if (table.uncertainRows().countBits() > 0) {
      return createUnavailableResult.apply(UNCERTAIN_GROUPS_REASON);
    }
    if (table.rowCount() > maxRowCount) {
      return createUnavailableResult.apply("the result exceeds maxRowCount=" + maxRowCount);
    }
    List<Group> groups = buildGroups(table, exact);
    ResultStatus status = summarizeStatus(groups);
    return status == ResultStatus.UNAVAILABLE
        ? createUnavailableResult.apply(OUTSIDE_BUDGET_REASON)
        : new WindowResult(queryIndex, windowEndMillis, closedAtMillis, status, null, groups);
  }

  private static IntervalTable computeTable(
      PlanNode node, Iterator<IntervalTable> exchangeTables, TimeRange window) {
    if (node instanceof PlanNode.Exchange) {
      return exchangeTables.next();
    }
    List<IntervalTable> inputs = new ArrayList<>();
    for (PlanNode input : node.listInputs()) {
      inputs.add(computeTable(input, exchangeTables, window));
    }
    return TableOperator.createOperator(node).computeTable(inputs, window);
  }

  /** The sort is stable, so the rows of a group keep the order of the table. */
  private List<Group> buildGroups(IntervalTable table, boolean exact) {
    int[] keyIndexes = IntMapping.createIdentity(query.resultSchema().keyColumns().size());
    List<SortableRow> rows =
        IntStream.range(0, table.rowCount())
            .mapToObj(row -> new SortableRow(table.listValues(keyIndexes, row), row))
            .sorted()
            .toList();
    List<Group> groups = new ArrayList<>();
    int startIndex = 0;
    for (int endIndex = 1; endIndex <= rows.size(); endIndex++) {
      if (endIndex == rows.size() || rows.get(endIndex).compareTo(rows.get(startIndex)) != 0) {
        groups.add(buildGroup(table, rows.subList(startIndex, endIndex), exact));
        startIndex = endIndex;
      }
    }
    return groups;
  }

  private Group buildGroup(IntervalTable table, List<SortableRow> tableRows, boolean exact) {
    List<@Nullable Object> key = rowBuilder.convertKey(tableRows.getFirst().key());
    List<WindowResult.Row> rows = new ArrayList<>(tableRows.size());
    for (SortableRow tableRow : tableRows) {
      WindowResult.Row row = rowBuilder.buildRow(table, tableRow.row(), exact);
      if (row == null) {
        rows.clear();
        break;
      }
      rows.add(row);
    }
    ResultStatus servedStatus = exact ? ResultStatus.EXACT : ResultStatus.APPROXIMATE;
    return new Group(key, rows.isEmpty() ? ResultStatus.UNAVAILABLE : servedStatus, rows);
  }

  private static ResultStatus summarizeStatus(List<Group> groups) {
    if (groups.stream().allMatch(group -> group.status() == ResultStatus.EXACT)) {
      return ResultStatus.EXACT;
    }
    return groups.stream().allMatch(group -> group.status() == ResultStatus.UNAVAILABLE)
        ? ResultStatus.UNAVAILABLE
        : ResultStatus.APPROXIMATE;
  }
}
