package dev.ridethrough.core.merge;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.result.ReducedTable;
import dev.ridethrough.core.result.ResultBuilder;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** At the root, joins the merged operators of one query into candidate results. */
final class QueryAssembler {
  private static final ReducedTable EMPTY_TABLE = new ReducedTable(List.of(), Map.of(), Set.of());

  /** What one of the query's operators has delivered and the query has not yet used up. */
  private static final class Input {
    final OperatorPlan operator;
    final NavigableMap<Long, MergedBatch.Window> windows = new TreeMap<>();
    TimeRanges exactEnds = TimeRanges.EMPTY;

    Input(OperatorPlan operator) {
      this.operator = operator;
    }
  }

  private final QueryPlan query;
  private final ResultBuilder builder;
  private final Map<Integer, Input> inputsByAggregation = new TreeMap<>();
  private final Set<Long> changedApproximateEnds = new TreeSet<>();
  private final Set<Long> usableEnds = new TreeSet<>();
  private TimeRanges assembledEnds = TimeRanges.EMPTY;
  private boolean hasNewExactInput;

  /** A result, if there is one to publish, and the windows that are finished once it is durable. */
  record Candidate(@Nullable WindowResult result, TimeRanges finishedEnds) {}

  QueryAssembler(JobPlan plan, int queryIndex, List<OperatorPlan> operators) {
    query = plan.queries().get(queryIndex);
    builder = new ResultBuilder(plan, queryIndex);
    for (OperatorPlan operator : operators) {
      if (operator.queryIndexes().contains(queryIndex)) {
        inputsByAggregation.put(operator.aggregationIndex(), new Input(operator));
      }
    }
  }

  void addBatch(OperatorPlan operator, MergedBatch batch) {
    Input input = getInput(operator.aggregationIndex());
    TimeRanges newEnds = batch.ends().subtractRanges(assembledEnds);
    if (batch.exact()) {
      WindowEnds.removeWindows(input.windows, newEnds);
      input.exactEnds = input.exactEnds.addRanges(batch.ends());
      hasNewExactInput = true;
    }
    input.windows.putAll(WindowEnds.selectWindows(batch.windows(), newEnds));
    if (query.errorBudget().allowsError()) {
      for (Input other : inputsByAggregation.values()) {
        TimeRanges inexactEnds = newEnds.subtractRanges(other.exactEnds);
        changedApproximateEnds.addAll(
            WindowEnds.selectWindows(other.windows, inexactEnds).keySet());
      }
    }
  }

  /** Forgets windows that need no further candidate. */
  void dropWindows(TimeRanges ends) {
    assembledEnds = assembledEnds.addRanges(ends);
    inputsByAggregation.values().forEach(input -> WindowEnds.removeWindows(input.windows, ends));
    changedApproximateEnds.removeIf(ends::containsTime);
    usableEnds.removeIf(ends::containsTime);
  }

  /** Builds the next candidate, or returns null if there is none. */
  @Nullable Candidate pollCandidate() {
    Candidate candidate = hasNewExactInput ? pollExactCandidate() : null;
    hasNewExactInput = candidate != null;
    for (Iterator<Long> ends = changedApproximateEnds.iterator();
        candidate == null && ends.hasNext(); ) {
      long endMillis = ends.next();
      ends.remove();
      candidate = buildApproximateCandidate(endMillis);
    }
    return candidate;
  }

  /** Takes the oldest complete window that has rows, with the empty windows before it. */
  private @Nullable Candidate pollExactCandidate() {
    TimeRanges ends =
        inputsByAggregation.values().stream()
            .map(input -> input.exactEnds)
            .reduce(TimeRanges::intersectRanges)
            .orElseThrow()
            .subtractRanges(assembledEnds);
    if (!ends.hasAny()) {
      return null;
    }
    TimeRange range = ends.ranges().getFirst();
    long endMillis = range.endMillis() - 1;
    boolean hasRows = false;
    for (Input input : inputsByAggregation.values()) {
      Long firstEndMillis = input.windows.ceilingKey(range.startMillis());
      if (firstEndMillis != null && firstEndMillis <= endMillis) {
        endMillis = firstEndMillis;
        hasRows = true;
      }
    }
    WindowResult result = hasRows ? buildResult(endMillis, true) : null;
    TimeRanges finishedEnds = TimeRanges.of(range.startMillis(), endMillis + 1);
    dropWindows(finishedEnds);
    return new Candidate(result == null || result.groups().isEmpty() ? null : result, finishedEnds);
  }

  private @Nullable Candidate buildApproximateCandidate(long endMillis) {
    boolean answered =
        inputsByAggregation.values().stream()
            .allMatch(
                in -> in.exactEnds.containsTime(endMillis) || in.windows.containsKey(endMillis));
    if (!answered || usableEnds.contains(endMillis)) {
      return null;
    }
    WindowResult result = buildResult(endMillis, false);
    if (result.status() != ResultStatus.APPROXIMATE || result.groups().isEmpty()) {
      return null;
    }
    if (result.groups().stream().noneMatch(group -> group.status() == ResultStatus.UNAVAILABLE)) {
      usableEnds.add(endMillis);
    }
    return new Candidate(result, TimeRanges.EMPTY);
  }

  private WindowResult buildResult(long endMillis, boolean exact) {
    long closedAtMillis = Long.MAX_VALUE;
    List<ReducedTable> tables = new ArrayList<>();
    for (Reduction reduction : query.reductions()) {
      Input input = getInput(reduction.aggregationIndex());
      MergedBatch.Window window = input.windows.get(endMillis);
      if (window == null) {
        tables.add(EMPTY_TABLE);
      } else {
        closedAtMillis = Math.min(closedAtMillis, window.closedAtMillis());
        tables.add(
            window.reductions().get(input.operator.reductions().indexOf(reduction)).buildTable());
      }
    }
    return builder.buildResult(endMillis, closedAtMillis, exact, tables);
  }

  private Input getInput(int aggregationIndex) {
    return Objects.requireNonNull(inputsByAggregation.get(aggregationIndex));
  }
}
