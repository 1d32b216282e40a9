package dev.ridethrough.core.result;

import dev.ridethrough.core.expression.CompiledExpression;
import dev.ridethrough.core.expression.ExpressionCompiler;
import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.OutputPlan;
import dev.ridethrough.core.plan.OutputPlan.Ranking;
import dev.ridethrough.core.plan.OutputPlan.SortKey;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.result.WindowResult.Group;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the merged reductions of one query into a window's result: it applies HAVING, the ranking,
 * the output expressions and the error budget. Groups are in ascending order of their key. An
 * instance holds no state between calls.
 */
public final class ResultBuilder {
  private static final String EXACT_ONLY_REASON =
      "the query has no error budget, and the exact result is being recomputed";
  private static final String UNCERTAIN_GROUPS_REASON =
      "HAVING cannot be decided for some groups until the exact result is recomputed";
  private static final String OUTSIDE_BUDGET_REASON =
      "no group is within the error budget until the exact result is recomputed";

  /** A group before the budget check; it has no rows if they are uncertain. */
  private record PendingGroup(List<@Nullable Object> key, List<InputRow> rows) {}

  private final int queryIndex;
  private final QueryPlan query;
  private final List<CompiledExpression<InputRow>> keyExpressions;
  private final List<CompiledExpression<InputRow>> sortExpressions;
  private final CompiledExpression<InputRow> having;
  private final RowProjector projector;

  public ResultBuilder(JobPlan plan, int queryIndex) {
    this(plan.queries().get(queryIndex), queryIndex);
  }

  public ResultBuilder(QueryPlan query, int queryIndex) {
    this.queryIndex = queryIndex;
    this.query = query;
    OutputPlan output = query.output();
    var compiler =
        new ExpressionCompiler<InputRow>(
            column -> InputRow.compileColumn(query, column),
            ExpressionCompiler.ErrorMode.RETURN_NULL);
    this.keyExpressions = compiler.compileExpressions(output.keyExpressions());
    this.sortExpressions =
        output.ranking() == null
            ? List.of()
            : compiler.compileExpressions(
                output.ranking().sortKeys().stream().map(SortKey::expression).toList());
    this.having =
        output.having() == null ? row -> true : compiler.compileExpression(output.having());
    this.projector = new RowProjector(query, compiler);
  }

  public ErrorBudget getErrorBudget() {
    return query.errorBudget();
  }

  /**
   * Builds the result. One that is certain to have no groups is exact.
   *
   * @param exact whether every table was computed from exact state; if not, no group is exact
   * @param tables one for each of the query's reductions, in their order
   */
  public WindowResult buildResult(
      long windowEndMillis, long closedAtMillis, boolean exact, List<ReducedTable> tables) {
    return buildResult(windowEndMillis, closedAtMillis, exact, tables, Long.MAX_VALUE);
  }

  /** Returns an unavailable result instead of building more than {@code maxGroupCount} groups. */
  public WindowResult buildResult(
      long windowEndMillis,
      long closedAtMillis,
      boolean exact,
      List<ReducedTable> tables,
      long maxGroupCount) {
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
    List<InputRow> rows = TableJoin.joinTables(windowEndMillis, tables);
    Ranking ranking = query.output().ranking();
    List<PendingGroup> pendingGroups =
        ranking == null ? filterRows(rows) : rankRows(rows, ranking, tables.getFirst());
    if (pendingGroups == null) {
      return createUnavailableResult.apply(UNCERTAIN_GROUPS_REASON);
    }
    if (pendingGroups.size() > maxGroupCount) {
      return createUnavailableResult.apply("the result exceeds maxGroupCount=" + maxGroupCount);
    }
    List<Group> groups =
        pendingGroups.stream()
            .map(group -> new SortableGroup(group.key, buildGroup(group, exact)))
            .sorted()
            .map(SortableGroup::group)
            .toList();
    ResultStatus status = summarizeStatus(groups);
    return status == ResultStatus.UNAVAILABLE
        ? createUnavailableResult.apply(OUTSIDE_BUDGET_REASON)
        : new WindowResult(queryIndex, windowEndMillis, closedAtMillis, status, null, groups);
  }

  /** Returns null if the set of groups is uncertain. */
  private @Nullable List<PendingGroup> filterRows(List<InputRow> rows) {
    List<PendingGroup> groups = new ArrayList<>();
    for (InputRow row : rows) {
      Object condition = having.evaluateRow(row);
      if (condition instanceof Uncertain) {
        return null;
      }
      if (Boolean.TRUE.equals(condition)) {
        groups.add(new PendingGroup(evaluateKey(row), List.of(row)));
      }
    }
    return groups;
  }

  /** Returns null if the set of groups is uncertain. */
  private @Nullable List<PendingGroup> rankRows(
      List<InputRow> rows, Ranking ranking, ReducedTable table) {
    Map<List<@Nullable Object>, GroupRanking> rankings = new HashMap<>();
    Function<InputRow, GroupRanking> findRanking =
        row ->
            rankings.computeIfAbsent(
                evaluateKey(row), key -> new GroupRanking(ranking, sortExpressions));
    for (InputRow row : rows) {
      Object condition = having.evaluateRow(row);
      if (condition instanceof Uncertain || Boolean.TRUE.equals(condition)) {
        findRanking.apply(row).addMember(row, !(condition instanceof Uncertain));
      }
    }
    int scale = ranking.sortKeys().getFirst().expression().type().scale();
    table
        .unlistedBounds()
        .forEach(
            (key, bound) ->
                findRanking
                    .apply(new InputRow(0, key, List.of(), null, 0))
                    .addOmittedMembers(new BigDecimal(bound, scale)));
    if (query.output().having() != null
        && !rankings.values().stream().allMatch(GroupRanking::hasCertainMember)) {
      return null;
    }
    List<PendingGroup> groups = new ArrayList<>();
    rankings.forEach((key, group) -> groups.add(new PendingGroup(key, group.listRankedRows())));
    return groups;
  }

  private Group buildGroup(PendingGroup group, boolean exact) {
    List<@Nullable Object> key = projector.projectKey(group.key);
    List<WindowResult.Row> rows = new ArrayList<>(group.rows.size());
    for (InputRow inputRow : group.rows) {
      WindowResult.Row row = projector.projectRow(inputRow, exact);
      if (row == null) {
        rows.clear();
        break;
      }
      rows.add(row);
    }
    ResultStatus servedStatus = exact ? ResultStatus.EXACT : ResultStatus.APPROXIMATE;
    return new Group(key, rows.isEmpty() ? ResultStatus.UNAVAILABLE : servedStatus, rows);
  }

  private List<@Nullable Object> evaluateKey(InputRow row) {
    @Nullable Object[] key = new Object[keyExpressions.size()];
    Arrays.setAll(key, index -> keyExpressions.get(index).evaluateRow(row));
    return Arrays.asList(key);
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
