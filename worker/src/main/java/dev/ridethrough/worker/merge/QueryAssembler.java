package dev.ridethrough.worker.merge;

import dev.ridethrough.core.expression.TableReader;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.TaskRunner;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.execution.BuildBudget;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.execution.ResultBuilder;
import dev.ridethrough.worker.execution.ResultTables;
import dev.ridethrough.worker.memory.BuildMemory;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.table.CopiedTables;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** At the root, joins the merged operators of one query into candidate results. */
final class QueryAssembler {

  /** A larger result is built off the event loop, where it would delay heartbeats. */
  private static final int MAX_INLINE_ROW_COUNT = 20_000;

  private static final long MAX_INLINE_BUILD_BYTES = 64 << 20;

  /** What one of the query's operators has delivered and the query has not yet used up. */
  private static final class Input {
    final OperatorPlan operator;
    final NavigableMap<Long, MergedBatch.Window> windows = new TreeMap<>();
    TimeRanges exactEnds = TimeRanges.EMPTY;
    long retainedBytes;

    Input(OperatorPlan operator) {
      this.operator = operator;
    }

    void putWindow(long endMillis, MergedBatch.Window window) {
      MergedBatch.Window replaced = windows.put(endMillis, window);
      retainedBytes += window.byteCount() - (replaced == null ? 0 : replaced.byteCount());
    }

    void removeWindows(TimeRanges ends) {
      WindowEnds.removeWindows(windows, ends)
          .values()
          .forEach(window -> retainedBytes -= window.byteCount());
    }
  }

  private final int queryIndex;
  private final TaskRunner tasks;
  private final JobMemory memory;
  private final CopiedTables tables;
  private final EarlyResults earlyResults;

  private final Map<Integer, Input> inputsByAggregation = new TreeMap<>();
  private final Set<Long> changedApproximateEnds = new TreeSet<>();
  private final Set<Long> usableEnds = new TreeSet<>();
  private TimeRanges assembledEnds = TimeRanges.EMPTY;
  private boolean hasNewExactInput;
  private JobPlan plan;
  private QueryPlan query;

  /** Has the budget of the latest candidate. */
  private ResultBuilder builder;

  /**
   * A window's result before it is built.
   *
   * @param isInline whether it is built in one step of the event loop
   * @param memory must be closed once the result is encoded
   * @param resultBuilder may run on any thread. It returns null if there is nothing to publish, and
   *     an unavailable result that names the required heap if the window is oversized.
   * @param finishedEnds the windows that are finished once the result is durable
   */
  record Candidate(
      boolean isInline,
      BuildMemory memory,
      Supplier<@Nullable WindowResult> resultBuilder,
      TimeRanges finishedEnds) {}

  /**
   * The mergers of a window's reductions; null stands for one without rows.
   *
   * @param uncertainBytes needed beyond {@code buildBytes} if HAVING and the ranking drop no row,
   *     and each row joins a table's longest text. The build reserves as much of it as it uses.
   * @param hasUncertainTexts whether joined texts are a part of {@code uncertainBytes}
   */
  private record WindowInput(
      QueryPlan query,
      ResultBuilder builder,
      long endMillis,
      long closedAtMillis,
      List<@Nullable PartialMerger> mergers,
      long buildBytes,
      long uncertainBytes,
      boolean hasUncertainTexts) {
    boolean isInline() {
      return QueryAssembler.isInline(query, mergers, buildBytes + uncertainBytes);
    }

    long countInputBytes() {
      return mergers.stream()
          .mapToLong(merger -> merger == null ? 0 : merger.getRetainedBytes())
          .sum();
    }
  }

  QueryAssembler(
      JobPlan plan,
      int queryIndex,
      List<OperatorPlan> operators,
      TaskRunner tasks,
      JobMemory memory,
      CopiedTables copiedTables,
      EarlyResults earlyResults) {
    this.earlyResults = earlyResults;
    this.memory = memory;
    this.queryIndex = queryIndex;
    this.tasks = tasks;
    query = plan.queries().get(queryIndex);
    this.plan = plan;
    tables =
        query.streamExpressions().anyMatch(Lookup::containsLookup)
            ? copiedTables
            : CopiedTables.NONE;
    builder = new ResultBuilder(plan, queryIndex);
    for (OperatorPlan operator : operators) {
      if (operator.queryIndexes().contains(queryIndex)) {
        inputsByAggregation.put(operator.aggregationIndex(), new Input(operator));
      }
    }
  }

  void applyPlan(JobPlan updatedPlan) {
    plan = updatedPlan;
    query = plan.queries().get(queryIndex);
  }

  void addBatch(OperatorPlan operator, MergedBatch batch) {
    Input input = getInput(operator.aggregationIndex());
    TimeRanges newEnds = batch.ends().subtractRanges(assembledEnds);
    if (batch.exact()) {
      input.removeWindows(newEnds);
      input.exactEnds = input.exactEnds.addRanges(batch.ends());
      hasNewExactInput = true;
    }
    WindowEnds.selectWindows(batch.windows(), newEnds)
        .forEach(
            (endMillis, window) -> {
              if (batch.exact() || !usableEnds.contains(endMillis)) {
                input.putWindow(endMillis, window);
              }
            });
    if (query.errorBudget().allowsError() || !plan.history().previousBudgets().isEmpty()) {
      for (Input other : inputsByAggregation.values()) {
        TimeRanges inexactEnds = newEnds.subtractRanges(other.exactEnds);
        changedApproximateEnds.addAll(
            WindowEnds.selectWindows(other.windows, inexactEnds).keySet());
      }
    }
  }

  /** Returns the memory of the merged windows that have no exact candidate yet. */
  long getRetainedBytes() {
    return inputsByAggregation.values().stream().mapToLong(input -> input.retainedBytes).sum();
  }

  /** Forgets windows that need no further candidate. */
  void dropWindows(TimeRanges ends) {
    assembledEnds = assembledEnds.addRanges(ends);
    inputsByAggregation.values().forEach(input -> input.removeWindows(ends));
    changedApproximateEnds.removeIf(ends::containsTime);
    usableEnds.removeIf(ends::containsTime);
  }

  /** Ends the approximations of a window, and frees their input, once every group is served. */
  void markUsable(long endMillis) {
    if (!assembledEnds.containsTime(endMillis)) {
      usableEnds.add(endMillis);
      TimeRanges ends = TimeRanges.of(endMillis, endMillis + 1);
      inputsByAggregation
          .values()
          .forEach(input -> input.removeWindows(ends.subtractRanges(input.exactEnds)));
    }
  }

  /** Returns the next candidate, or null if there is none. */
  @Nullable Candidate pollCandidate() {
    Candidate candidate = hasNewExactInput ? pollExactCandidate() : null;
    for (Iterator<Long> ends = changedApproximateEnds.iterator();
        candidate == null && ends.hasNext(); ) {
      long endMillis = ends.next();
      if (endMillis > tables.getCompleteUntilMillis()) {
        break;
      }
      ends.remove();
      candidate = createApproximateCandidate(endMillis);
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
      hasNewExactInput = false;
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
    if (hasRows && endMillis > tables.getCompleteUntilMillis()) {
      return null;
    }
    WindowInput window = hasRows ? collectWindow(endMillis, true) : null;
    JobMemory.BuildKey key = new JobMemory.BuildKey(queryIndex, endMillis);
    boolean isBuildable = window != null && fitsHeap(window) && !memory.takeRefusal(key);
    if (window != null
        && isBuildable
        && !memory.requestBuildRoom(key, computeUnreservedBytes(window))) {
      return null;
    }
    TimeRanges finishedEnds = TimeRanges.of(range.startMillis(), endMillis + 1);
    dropWindows(finishedEnds);
    if (window == null || !isBuildable) {
      return createBuiltCandidate(
          window == null ? null : createOversizedResult(window), finishedEnds);
    }
    return createCandidate(window, ResultStatus.EXACT, finishedEnds);
  }

  private Candidate createBuiltCandidate(@Nullable WindowResult result, TimeRanges finishedEnds) {
    return new Candidate(true, memory.createBuildMemory(0), () -> result, finishedEnds);
  }

  /** The pool has room for the window's buildBytes. */
  private Candidate createCandidate(
      WindowInput window, ResultStatus status, TimeRanges finishedEnds) {
    if (earlyResults.takeResult(queryIndex, window.endMillis, window.closedAtMillis, window.mergers)
        instanceof WindowResult result) {
      return createBuiltCandidate(result, finishedEnds);
    }
    boolean isExact = status == ResultStatus.EXACT;
    BuildMemory buildMemory = memory.createBuildMemory(computeUnreservedBytes(window));
    if (!window.isInline()) {
      // The input of an approximation stays with this assembler.
      buildMemory.startBackgroundBuild(window.buildBytes, isExact ? window.countInputBytes() : 0);
    }
    long outputBytes =
        BuildEstimator.estimateOutputBytes(query, window.mergers, tables::getMaxTextBytes);
    BuildBudget budget =
        BuildEstimator.createBudget(
            query,
            window.mergers,
            isExact,
            buildMemory,
            Math.max(0, outputBytes - window.uncertainBytes));
    TableReader reader = tables.openReader();
    return new Candidate(
        window.isInline(),
        buildMemory,
        () -> buildResult(window, isExact, budget, reader),
        finishedEnds);
  }

  private long computeUnreservedBytes(WindowInput window) {
    return Math.max(0, window.buildBytes - (window.isInline() ? memory.getStepBytes() : 0));
  }

  private @Nullable Candidate createApproximateCandidate(long endMillis) {
    boolean answered =
        inputsByAggregation.values().stream()
            .allMatch(
                in -> in.exactEnds.containsTime(endMillis) || in.windows.containsKey(endMillis));
    if (!answered
        || usableEnds.contains(endMillis)
        || !plan.getErrorBudget(queryIndex, endMillis).allowsError()) {
      return null;
    }
    WindowInput window = collectWindow(endMillis, false);
    return fitsHeap(window) && memory.hasRoom(window.buildBytes)
        ? createCandidate(window, ResultStatus.APPROXIMATE, TimeRanges.EMPTY)
        : null;
  }

  private WindowInput collectWindow(long endMillis, boolean isExact) {
    long closedAtMillis = Long.MAX_VALUE;
    List<@Nullable PartialMerger> mergers = new ArrayList<>();
    for (Reduction reduction : query.listReductions()) {
      Input input = getInput(reduction.aggregationIndex());
      MergedBatch.Window window = input.windows.get(endMillis);
      if (window == null) {
        mergers.add(null);
      } else {
        closedAtMillis = Math.min(closedAtMillis, window.closedAtMillis());
        mergers.add(window.reductions().get(input.operator.reductions().indexOf(reduction)));
      }
    }
    ErrorBudget budget = plan.getErrorBudget(queryIndex, endMillis);
    if (!budget.equals(builder.getErrorBudget())) {
      builder = new ResultBuilder(query.withErrorBudget(budget), queryIndex);
    }

    long buildBytes =
        BuildEstimator.estimateBytes(query, mergers, isExact, tables::getMaxTextBytes);
    WindowInput window =
        new WindowInput(query, builder, endMillis, closedAtMillis, mergers, buildBytes, 0, false);
    if (fitsHeap(window)) {
      return window;
    }
    long joinedBytes = buildBytes - BuildEstimator.estimateBytes(query, mergers, isExact);
    long uncertainBytes = joinedBytes + BuildEstimator.estimateDroppableBytes(query, mergers);
    WindowInput reduced =
        new WindowInput(
            query,
            builder,
            endMillis,
            closedAtMillis,
            mergers,
            buildBytes - uncertainBytes,
            uncertainBytes,
            joinedBytes > 0);
    // An attempt that may fail must not suspend any job, so it takes only memory that is free.
    return memory.hasRoom(computeUnreservedBytes(reduced)) || memory.isBuildingResult()
        ? reduced
        : window;
  }

  /** Returns null if an approximation is unavailable. */
  private @Nullable WindowResult buildResult(
      WindowInput window, boolean isExact, BuildBudget budget, TableReader reader) {
    Supplier<WindowResult> builder =
        () ->
            window.builder.buildResult(
                window.endMillis,
                window.closedAtMillis,
                isExact,
                buildTables(window.query, window.mergers));
    TableReader meteredReader = window.hasUncertainTexts ? budget.meterLookups(reader) : reader;
    try {
      WindowResult result =
          budget.runBuild(() -> ResultTables.buildWithTables(meteredReader, builder));
      return !isExact && result.status() == ResultStatus.UNAVAILABLE ? null : result;
    } catch (BuildBudget.LimitExceededException _) {
      return isExact ? createOversizedResult(window) : null;
    }
  }

  /** Returns whether a result is small enough to be built in one step of the event loop. */
  static boolean isInline(QueryPlan query, List<@Nullable PartialMerger> mergers, long buildBytes) {
    return countRows(mergers) <= MAX_INLINE_ROW_COUNT
        && buildBytes <= MAX_INLINE_BUILD_BYTES
        && (query.root().listNodes(PlanNode.Join.class).isEmpty()
            || countCombinations(mergers) <= MAX_INLINE_ROW_COUNT);
  }

  /** Returns a limit on the combinations of rows that joins test. */
  private static double countCombinations(List<@Nullable PartialMerger> mergers) {
    return mergers.stream()
        .mapToDouble(merger -> merger == null ? 1 : merger.countTableRows() + 1)
        .reduce(1, (left, right) -> left * right);
  }

  private static int countRows(List<@Nullable PartialMerger> mergers) {
    return mergers.stream()
        .mapToInt(merger -> merger == null ? 0 : merger.countTableRows())
        .max()
        .orElse(0);
  }

  static List<IntervalTable> buildTables(QueryPlan query, List<@Nullable PartialMerger> mergers) {
    List<IntervalTable> tables = new ArrayList<>();
    for (PlanNode.Exchange exchange : query.listExchanges()) {
      PartialMerger merger = mergers.get(tables.size());
      tables.add(
          merger == null ? IntervalTable.createEmpty(exchange) : merger.buildTable(exchange));
    }
    return tables;
  }

  /** A root that ran out of memory would move to the next worker, and end that one too. */
  private boolean fitsHeap(WindowInput window) {
    return computeRequiredHeapBytes(window, 0) <= tasks.getHeapBytes();
  }

  /** The build and its merged input must both fit the memory pool. */
  private long computeRequiredHeapBytes(WindowInput window, long addedBytes) {
    return MemoryPool.computeHeapBytes(window.buildBytes + addedBytes + window.countInputBytes());
  }

  private WindowResult createOversizedResult(WindowInput window) {
    long requiredBytes = computeRequiredHeapBytes(window, window.uncertainBytes);
    String shortage =
        requiredBytes > tasks.getHeapBytes()
            ? "which need a worker heap of %d MiB".formatted(Math.ceilDiv(requiredBytes, 1 << 20))
            : "whose result does not fit beside the jobs' state";
    String reason =
        ("the window has %d rows, %s, and the worker has %d MiB;"
                + " the exact result follows once the workers have restarted with a larger -Xmx")
            .formatted(countRows(window.mergers), shortage, tasks.getHeapBytes() >> 20);
    return new WindowResult(
        queryIndex,
        window.endMillis,
        window.closedAtMillis,
        ResultStatus.UNAVAILABLE,
        reason,
        List.of());
  }

  private Input getInput(int aggregationIndex) {
    return Objects.requireNonNull(inputsByAggregation.get(aggregationIndex));
  }
}
