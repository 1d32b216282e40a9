package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.PlanValidator;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.WindowResult.Group;
import dev.ridethrough.core.result.codec.EncodedGroups;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.IntMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  /** If true, the last column of the computed table is the rank. */
  private final boolean isRanked;

  public ResultBuilder(JobPlan plan, int queryIndex) {
    this(plan.queries().get(queryIndex), queryIndex);
  }

  public ResultBuilder(QueryPlan query, int queryIndex) {
    this.queryIndex = queryIndex;
    this.query = query;
    PlanValidator.checkQuery(query);
    this.rowBuilder = new RowBuilder(query);
    isRanked = query.findRanking().isPresent();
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
    List<Group> groups;
    try {
      IntervalTable table = meterOutput(computeTable(tables, window));
      if (exact
          && ExactResultEncoder.encodeGroups(query, table, hasRowNumbers())
              instanceof EncodedGroups encoded) {
        return new WindowResult(
            queryIndex, windowEndMillis, closedAtMillis, ResultStatus.EXACT, null, encoded);
      }
      groups = buildGroups(table, exact);
    } catch (UnavailableTableException error) {
      return createUnavailableResult.apply(Objects.requireNonNull(error.getMessage()));
    }
    ResultStatus status = summarizeStatus(groups);
    return status == ResultStatus.UNAVAILABLE
        ? createUnavailableResult.apply(OUTSIDE_BUDGET_REASON)
        : new WindowResult(queryIndex, windowEndMillis, closedAtMillis, status, null, groups);
  }

  private IntervalTable computeTable(List<IntervalTable> exchangeTables, TimeRange window) {
    PlanNode.TopN ranking = query.findRanking().orElse(null);
    if (ranking == null) {
      return TableOperator.executeTree(query.root(), exchangeTables.iterator(), window);
    }
    IntervalTable input =
        TableOperator.executeTree(ranking.input(), exchangeTables.iterator(), window);
    IntervalTable ranked =
        TableOperator.createFinalRanking(ranking).computeTable(List.of(input), window);
    // The rank is served even if it is not selected, as the position of the row.
    int rankIndex = ranked.columns().size() - 1;
    return TableOperator.createOperator(query.root())
        .computeTable(List.of(ranked), window)
        .appendColumns(List.of(ranked.columns().get(rankIndex)));
  }

  private IntervalTable meterOutput(IntervalTable table) {
    BuildBudget.chargeOutputRows(table.rowCount());
    List<IntervalColumn> columns = new ArrayList<>(table.columns());
    List<Expression> expressions = query.root().listExpressions();
    for (int index = 0; index < expressions.size(); index++) {
      if (expressions.get(index).type().kind() == ColumnType.Kind.VARCHAR) {
        columns.set(index, BuildBudget.meterOutputTexts(columns.get(index)));
      }
    }
    return new IntervalTable(
        table.rowCount(), columns, table.uncertainRows(), table.unlistedBounds());
  }

  private List<Group> buildGroups(IntervalTable table, boolean exact) {
    int[] keyIndexes = IntMapping.createIdentity(query.resultSchema().keyColumns().size());
    List<SortableRow> rows =
        IntStream.range(0, table.rowCount())
            .mapToObj(row -> new SortableRow(checkKey(table.listValues(keyIndexes, row)), row))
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

  private static List<@Nullable Object> checkKey(List<@Nullable Object> key) {
    for (Object value : key) {
      if (value instanceof Uncertain) {
        throw UnavailableTableException.forUncertainKey();
      }
    }
    return key;
  }

  /** A group with an uncertain row is unavailable, and the window is if it has no other. */
  private Group buildGroup(IntervalTable table, List<SortableRow> tableRows, boolean exact) {
    if (!exact && tableRows.stream().allMatch(row -> table.uncertainRows().isSet(row.row()))) {
      throw new UnavailableTableException(UNCERTAIN_GROUPS_REASON);
    }
    List<@Nullable Object> key = rowBuilder.convertKey(tableRows.getFirst().key());
    List<Integer> rowIndexes = new ArrayList<>(tableRows.size());
    for (SortableRow tableRow : tableRows) {
      if (!isListed(table, tableRow.row())) {
        return new Group(key, ResultStatus.UNAVAILABLE, List.of());
      }
      rowIndexes.add(tableRow.row());
    }
    List<WindowResult.Row> rows = buildRows(table, rowIndexes, exact);
    ResultStatus servedStatus = exact ? ResultStatus.EXACT : ResultStatus.APPROXIMATE;
    return new Group(key, rows.isEmpty() ? ResultStatus.UNAVAILABLE : servedStatus, rows);
  }

  private boolean hasRowNumbers() {
    return query
        .findRanking()
        .filter(ranking -> ranking.function() == PlanNode.TopN.RankFunction.ROW_NUMBER)
        .isPresent();
  }

  private boolean isListed(IntervalTable table, int row) {
    return !table.uncertainRows().isSet(row)
        && !(isRanked && table.columns().getLast().getValue(row) instanceof Uncertain);
  }

  /**
   * Orders a group's rows by rank and then by value, because the order of the table depends on that
   * in which partials arrived. Row numbers are distinct, and already in order. Returns no row if
   * one is outside the budget.
   */
  private List<WindowResult.Row> buildRows(
      IntervalTable table, List<Integer> rowIndexes, boolean exact) {
    boolean isOrdered = rowIndexes.size() == 1 || hasRowNumbers();
    IntervalTable ordered =
        isOrdered ? table : GroupOrder.sortRows(table, rowIndexes, listSortColumns(table));
    List<WindowResult.Row> rows = new ArrayList<>(rowIndexes.size());
    for (int position = 0; position < rowIndexes.size(); position++) {
      WindowResult.Row row =
          rowBuilder.buildRow(ordered, isOrdered ? rowIndexes.get(position) : position, exact);
      if (row == null) {
        return List.of();
      }
      rows.add(row);
    }
    return rows;
  }

  private int[] listSortColumns(IntervalTable table) {
    int columnCount = table.columns().size();
    return IntStream.concat(
            isRanked ? IntStream.of(columnCount - 1) : IntStream.empty(),
            IntStream.range(0, columnCount))
        .toArray();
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
