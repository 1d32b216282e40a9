package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.PlanValidator;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One aggregation over one window specification: the unit that has its own backup policy and its
 * own stream of partials. Several queries may read one operator, and a query may read several.
 *
 * @param errorBudget the strictest {@link QueryPlan#computeMeasureBudget} of its queries
 * @param hasHiddenKey whether a query aggregates its keys further, by a percentile or over time.
 *     Each partition then has many keys for each group of the result.
 */
public record OperatorPlan(
    int index,
    int aggregationIndex,
    WindowSpec window,
    List<Reduction> reductions,
    List<Integer> queryIndexes,
    ErrorBudget errorBudget,
    boolean hasHiddenKey) {
  /** An added query has operators of its own, so the existing ones keep their partials. */
  private record Key(int aggregationIndex, WindowSpec window, int planVersion) {}

  /** Creates an operator without a hidden key. */
  public OperatorPlan(
      int index,
      int aggregationIndex,
      WindowSpec window,
      List<Reduction> reductions,
      List<Integer> queryIndexes,
      ErrorBudget errorBudget) {
    this(index, aggregationIndex, window, reductions, queryIndexes, errorBudget, false);
  }

  /** Throws UnsupportedPlanException if this version cannot execute {@code plan}. */
  public static List<OperatorPlan> listOperators(JobPlan plan) {
    PlanValidator.checkPlan(plan);
    Map<Key, Set<Integer>> queriesByKey = new LinkedHashMap<>();
    for (int queryIndex = 0; queryIndex < plan.queries().size(); queryIndex++) {
      QueryPlan query = plan.queries().get(queryIndex);
      for (Reduction reduction : query.listReductions()) {
        int planVersion = plan.history().lifetimes().get(queryIndex).planVersion();
        Key key = new Key(reduction.aggregationIndex(), query.window(), planVersion);
        queriesByKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(queryIndex);
      }
    }
    List<OperatorPlan> operators = new ArrayList<>();
    queriesByKey.forEach(
        (key, queryIndexes) ->
            operators.add(createOperator(plan, operators.size(), key, queryIndexes)));
    return operators;
  }

  private static OperatorPlan createOperator(
      JobPlan plan, int index, Key key, Set<Integer> queryIndexes) {
    List<QueryPlan> queries = queryIndexes.stream().map(plan.queries()::get).toList();
    List<Reduction> reductions =
        queries.stream()
            .flatMap(query -> query.listReductions().stream())
            .filter(reduction -> reduction.aggregationIndex() == key.aggregationIndex())
            .distinct()
            .toList();
    List<QueryPlan> currentQueries =
        plan.listCurrentQueryIndexes().stream()
            .filter(queryIndexes::contains)
            .map(plan.queries()::get)
            .toList();
    List<QueryPlan> readers = currentQueries.isEmpty() ? queries : currentQueries;
    ErrorBudget budget =
        readers.stream()
            .map(QueryPlan::computeMeasureBudget)
            .reduce(
                (left, right) ->
                    new ErrorBudget(
                        left.relative().min(right.relative()),
                        left.absolute().min(right.absolute())))
            .orElse(ErrorBudget.ZERO);
    return new OperatorPlan(
        index,
        key.aggregationIndex(),
        key.window(),
        reductions,
        List.copyOf(queryIndexes),
        budget.allowsError() ? budget : ErrorBudget.ZERO,
        queries.stream()
            .flatMap(query -> query.root().listNodes(PlanNode.Aggregate.class).stream())
            .anyMatch(aggregate -> readsHiddenKey(aggregate, key.aggregationIndex())));
  }

  private static boolean readsHiddenKey(PlanNode.Aggregate aggregate, int aggregationIndex) {
    boolean hasPercentile = aggregate.calls().stream().anyMatch(call -> call.fraction() != null);
    return aggregate.listNodes(PlanNode.Exchange.class).stream()
        .filter(exchange -> exchange.reduction().equals(new Reduction.AllKeys(aggregationIndex)))
        .flatMap(exchange -> exchange.keys().stream())
        .anyMatch(key -> hasPercentile || key.type().kind() == ColumnType.Kind.TIMESTAMP);
  }

  /** Returns whether its partials go to the shards of {@code tree}. */
  boolean isSharded(MergeTree tree) {
    return !tree.listShards().isEmpty()
        && reductions.stream()
            .allMatch(
                reduction ->
                    reduction instanceof Reduction.MergedTopMembers
                        || (reduction instanceof Reduction.AllKeys && hasHiddenKey)
                        || (reduction instanceof Reduction.DistinctCount count
                            && !count.partitionLocal()));
  }

  /** Returns the window ends that {@code round} still needs for any of this operator's queries. */
  TimeRanges findPendingEnds(RevisionRound round) {
    return queryIndexes.stream()
        .map(round::getPendingEnds)
        .reduce(TimeRanges.EMPTY, TimeRanges::addRanges);
  }

  /** Returns the oldest round that still needs a window of this operator. */
  @Nullable RevisionRound findOldestRound(JobState job) {
    for (RevisionRound round : job.getRevisions().listRounds()) {
      if (findFirstPendingEnd(round) != Long.MAX_VALUE) {
        return round;
      }
    }
    return null;
  }

  /** Returns the first of {@link #findPendingEnds}, or Long.MAX_VALUE if there is none. */
  long findFirstPendingEnd(RevisionRound round) {
    long endMillis = Long.MAX_VALUE;
    for (int queryIndex : queryIndexes) {
      TimeRanges ends = round.getPendingEnds(queryIndex);
      if (ends.hasAny()) {
        endMillis = Math.min(endMillis, WindowEnds.getFirstEnd(window, ends));
      }
    }
    return endMillis;
  }

  /**
   * Returns the window ends that have a durable exact result, or are too large for the root, in all
   * of this operator's queries.
   */
  public TimeRanges getFinishedEnds(JobState job) {
    return intersectEnds(job.getProgress()::findSkippedEnds);
  }

  /** Returns the window ends that {@code endsByQuery} has for all of this operator's queries. */
  TimeRanges intersectEnds(IntFunction<TimeRanges> endsByQuery) {
    return queryIndexes.stream()
        .map(endsByQuery::apply)
        .reduce(TimeRanges::intersectRanges)
        .orElseThrow();
  }

  /** Returns the plan's pane size, or less while a removed query's shorter windows still close. */
  public static long estimatePaneMillis(JobPlan plan, List<OperatorPlan> runningOperators) {
    List<QueryPlan> queries =
        runningOperators.stream()
            .map(each -> plan.queries().get(each.queryIndexes.getFirst()))
            .toList();
    return Math.min(plan.paneMillis(), PaneLayout.computePaneMillis(queries));
  }
}
