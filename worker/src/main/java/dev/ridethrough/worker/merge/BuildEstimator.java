package dev.ridethrough.worker.merge;

import static dev.ridethrough.worker.execution.BuildBudget.PAYLOAD_FACTOR;
import static dev.ridethrough.worker.execution.BuildBudget.STRING_FACTOR;

import dev.ridethrough.core.plan.ColumnLineage;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.worker.execution.BuildBudget;
import dev.ridethrough.worker.memory.BuildMemory;
import dev.ridethrough.worker.state.partial.PartialMerger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Estimates the peak memory of building and encoding one window's result. */
final class BuildEstimator {
  /** The objects that hold one row while it is joined, sorted and served. */
  private static final long ROW_BYTES = 300;

  /** The part of {@link #ROW_BYTES} that only a row of the result takes. */
  private static final long OUTPUT_ROW_BYTES = 200;

  /** One output value, with one key or measure that it is computed from. */
  private static final long VALUE_BYTES = 200;

  /** Each key that is not served, and each sort key. Other inputs are never materialized. */
  private static final long INPUT_BYTES = 100;

  /** One of the two bounds of an approximate output value. */
  private static final long BOUND_BYTES = 70;

  /** The join index and the distinct count of a row in each reduction. */
  private static final long JOINED_ROW_BYTES = 2 * Integer.BYTES;

  private final QueryPlan query;
  private final ToLongFunction<Lookup> lookupBytes;
  private final TextBytes textBytes = new TextBytes();
  private final long rowCount;
  private final long[] textBytesByKey;

  private BuildEstimator(
      QueryPlan query, PartialMerger merger, ToLongFunction<Lookup> lookupBytes) {
    this.lookupBytes = lookupBytes;
    this.query = query;
    rowCount = merger.countTableRows();
    textBytesByKey = merger.countTextBytesByKey();
  }

  /** Omits the texts that a join after the aggregation reads. */
  static long estimateBytes(
      QueryPlan query, List<@Nullable PartialMerger> allMergers, boolean isExact) {
    return estimateBytes(query, allMergers, isExact, _ -> 0);
  }

  /**
   * @param allMergers has one element for each exchange, which is null if it has no rows
   * @param lookupBytes returns the longest text of a lookup, which every row is assumed to join
   */
  static long estimateBytes(
      QueryPlan query,
      List<@Nullable PartialMerger> allMergers,
      boolean isExact,
      ToLongFunction<Lookup> lookupBytes) {
    if (TreeEstimator.isNeeded(query)) {
      TreeEstimator tree = new TreeEstimator(query, allMergers, isExact, lookupBytes);
      return tree.getWorkBytes() + estimateOutputBytes(query, tree);
    }
    List<PartialMerger> mergers = listPresentMergers(allMergers);
    if (mergers.isEmpty()) {
      return 0;
    }
    BuildEstimator estimator = new BuildEstimator(query, mergers.getFirst(), lookupBytes);
    return estimator.rowCount * estimator.estimateRowBytes(mergers, isExact)
        + estimator.estimateTextBytes();
  }

  /** Returns the part of {@link #estimateBytes} that is saved if the query drops all rows. */
  static long estimateDroppableBytes(QueryPlan query, List<@Nullable PartialMerger> allMergers) {
    if (TreeEstimator.isNeeded(query)) {
      return estimateOutputBytes(query, new TreeEstimator(query, allMergers, true, _ -> 0));
    }
    List<PartialMerger> mergers = listPresentMergers(allMergers);
    if (mergers.isEmpty()
        || (query.root().listNodes(PlanNode.Filter.class).isEmpty()
            && query.findRanking().isEmpty())) {
      return 0;
    }
    BuildEstimator estimator = new BuildEstimator(query, mergers.getFirst(), _ -> 0);
    return estimator.estimateMaxPayloadBytes() + estimator.rowCount * getDroppableRowBytes(query);
  }

  /** Returns the part of {@link #estimateBytes} that a {@link BuildBudget} charges for. */
  static long estimateOutputBytes(
      QueryPlan query,
      List<@Nullable PartialMerger> allMergers,
      ToLongFunction<Lookup> lookupBytes) {
    if (TreeEstimator.isNeeded(query)) {
      TreeEstimator tree = new TreeEstimator(query, allMergers, true, lookupBytes);
      return estimateOutputBytes(query, tree) + tree.getDecodedTextBytes();
    }
    List<PartialMerger> mergers = listPresentMergers(allMergers);
    if (mergers.isEmpty()) {
      return 0;
    }
    BuildEstimator estimator = new BuildEstimator(query, mergers.getFirst(), lookupBytes);
    return estimator.rowCount * getDroppableRowBytes(query)
        + (STRING_FACTOR + PAYLOAD_FACTOR) * estimator.estimateOutputTextBytes();
  }

  /** {@code prepaidBytes} is the part of the reserved estimate that covers the output. */
  static BuildBudget createBudget(
      QueryPlan query,
      List<@Nullable PartialMerger> mergers,
      boolean isExact,
      BuildMemory memory,
      long prepaidBytes) {
    return new BuildBudget(
        memory,
        prepaidBytes,
        TreeEstimator.estimateJoinRowBytes(query, mergers, isExact),
        getDroppableRowBytes(query));
  }

  private static long estimateOutputBytes(QueryPlan query, TreeEstimator tree) {
    return tree.getMaxOutputRowCount() * getDroppableRowBytes(query)
        + tree.estimateOutputTextBytes(query);
  }

  private static List<PartialMerger> listPresentMergers(List<@Nullable PartialMerger> mergers) {
    return mergers.stream().filter(Objects::nonNull).map(Objects::requireNonNull).toList();
  }

  /** A ranking has objects for each of its groups before it drops any row. */
  private static long getDroppableRowBytes(QueryPlan query) {
    if (TreeEstimator.isNeeded(query)) {
      return ROW_BYTES + (VALUE_BYTES + 2 * BOUND_BYTES) * query.root().listExpressions().size();
    }
    return query.findRanking().isEmpty() ? OUTPUT_ROW_BYTES : 0;
  }

  private long estimateMaxPayloadBytes() {
    return PAYLOAD_FACTOR * estimateOutputTextBytes();
  }

  private long estimateOutputTextBytes() {
    return textBytes.describeColumns(query.root()).stream()
        .limit(countColumns())
        .mapToLong(Long::longValue)
        .sum();
  }

  private int countColumns() {
    return query.resultSchema().keyColumns().size() + query.resultSchema().rowColumns().size();
  }

  private long estimateRowBytes(List<PartialMerger> mergers, boolean isExact) {
    int columnCount = countColumns();
    int inputCount =
        Math.max(0, textBytesByKey.length - columnCount)
            + query.findRanking().map(ranking -> ranking.sortKeys().size()).orElse(0);
    return ROW_BYTES
        + VALUE_BYTES * columnCount
        + INPUT_BYTES * inputCount
        + JOINED_ROW_BYTES * mergers.size()
        + (isExact ? 0 : 2 * BOUND_BYTES * query.resultSchema().rowColumns().size());
  }

  private long estimateTextBytes() {
    long computedBytes = 0;
    for (PlanNode node : query.root().listNodes(PlanNode.class)) {
      List<Expression> calls =
          node.listExpressions().stream().filter(Expression.Call.class::isInstance).toList();
      if (!calls.isEmpty()) {
        List<Long> inputBytes = textBytes.describeColumns(node.listInputs().getFirst());
        computedBytes +=
            calls.stream().mapToLong(call -> textBytes.describeExpression(call, inputBytes)).sum();
      }
    }
    return STRING_FACTOR * (Arrays.stream(textBytesByKey).sum() + computedBytes)
        + estimateMaxPayloadBytes();
  }

  /** Computes the UTF-8 length of a column over all rows. */
  private final class TextBytes implements ColumnLineage<Long> {
    @Override
    public Long describeKey(PlanNode.Exchange exchange, int keyIndex) {
      return textBytesByKey[keyIndex];
    }

    @Override
    public Long describeValue(PlanNode.Exchange exchange, int valueIndex) {
      return 0L;
    }

    @Override
    public Long describeGeneratedColumn(String name) {
      return 0L;
    }

    @Override
    public Long describeRankedValue(Long firstSortKey) {
      return firstSortKey;
    }

    /** A call counts as the concatenation of its operands. */
    @Override
    public Long describeExpression(Expression expression, List<Long> inputColumns) {
      if (expression.type().kind() != ColumnType.Kind.VARCHAR) {
        return 0L;
      }
      return switch (expression) {
        case Expression.Literal literal ->
            literal.text() == null
                ? 0
                : rowCount * literal.text().getBytes(StandardCharsets.UTF_8).length;
        case Expression.Call call when Lookup.fromExpression(call) instanceof Lookup lookup ->
            rowCount * lookupBytes.applyAsLong(lookup);
        case Expression.Call call ->
            call.operands().stream()
                .mapToLong(operand -> describeExpression(operand, inputColumns))
                .sum();
        case Expression.ColumnReference column -> inputColumns.get(column.index());
      };
    }
  }
}
