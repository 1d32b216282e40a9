package dev.ridethrough.core.worker.merge;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.OutputPlan;
import dev.ridethrough.core.plan.OutputPlan.InputKind;
import dev.ridethrough.core.state.operator.PartialMerger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Estimates the peak memory of building and encoding one window's result. */
final class BuildEstimator {
  /** The objects that hold one row, with its first reduction. */
  private static final long ROW_BYTES = 400;

  /** One output value, with one key or measure that it is computed from. */
  private static final long VALUE_BYTES = 200;

  /** Each further key or measure. */
  private static final long INPUT_BYTES = 100;

  /** The upper bound of an approximate measure. An output value has two bounds. */
  private static final long BOUND_BYTES = 70;

  /** A row of each further reduction, with its entry in the join's hash table. */
  private static final long JOINED_ROW_BYTES = 160;

  private static final long REFERENCE_BYTES = 4;

  /** A string with any character beyond Latin-1 takes two bytes for each ASCII character too. */
  private static final long STRING_FACTOR = 2;

  /** The payload's buffer has up to twice its length, and is then copied. */
  private static final long PAYLOAD_FACTOR = 3;

  private final OutputPlan output;
  private final long rowCount;
  private final long[] textBytesByKey;

  private BuildEstimator(OutputPlan output, PartialMerger merger) {
    this.output = output;
    rowCount = merger.countTableRows();
    textBytesByKey = merger.countTextBytesByKey();
  }

  /** {@code mergers} has the query's reductions, which all have the same keys. */
  static long estimateBytes(OutputPlan output, List<PartialMerger> mergers, boolean isExact) {
    if (mergers.isEmpty()) {
      return 0;
    }
    BuildEstimator estimator = new BuildEstimator(output, mergers.getFirst());
    return estimator.rowCount * estimator.estimateRowBytes(mergers, isExact)
        + estimator.estimateTextBytes(mergers.size());
  }

  private long estimateRowBytes(List<PartialMerger> mergers, boolean isExact) {
    int columnCount = output.keyColumns().size() + output.rowColumns().size();
    long measureCount =
        output.inputs().stream().filter(input -> input.kind() == InputKind.VALUE).count();
    long inputCount = measureCount + (long) mergers.size() * textBytesByKey.length;
    return ROW_BYTES
        + VALUE_BYTES * columnCount
        + INPUT_BYTES * Math.max(0, inputCount - columnCount)
        + JOINED_ROW_BYTES * (mergers.size() - 1)
        + REFERENCE_BYTES
            * Math.max(
                0, mergers.stream().mapToInt(PartialMerger::getMeasureCount).sum() - measureCount)
        + (isExact ? 0 : BOUND_BYTES * (measureCount + 2L * output.rowColumns().size()));
  }

  private long estimateTextBytes(int reductionCount) {
    List<Expression> columns =
        Stream.concat(output.keyExpressions().stream(), output.rowExpressions().stream()).toList();
    Stream<Expression> sortKeys =
        Stream.ofNullable(output.ranking())
            .flatMap(ranking -> ranking.sortKeys().stream())
            .map(OutputPlan.SortKey::expression);
    long computedBytes =
        Stream.concat(columns.stream(), sortKeys)
            .filter(Expression.Call.class::isInstance)
            .mapToLong(this::countTextBytes)
            .sum();
    return STRING_FACTOR * (reductionCount * Arrays.stream(textBytesByKey).sum() + computedBytes)
        + PAYLOAD_FACTOR * columns.stream().mapToLong(this::countTextBytes).sum();
  }

  /** Returns the UTF-8 length over all rows. A call counts as the concatenation of its operands. */
  private long countTextBytes(Expression expression) {
    if (expression.type().kind() != ColumnType.Kind.VARCHAR) {
      return 0;
    }
    return switch (expression) {
      case Expression.Literal literal ->
          literal.text() == null
              ? 0
              : rowCount * literal.text().getBytes(StandardCharsets.UTF_8).length;
      case Expression.Call call -> call.operands().stream().mapToLong(this::countTextBytes).sum();
      case Expression.ColumnReference column -> {
        OutputPlan.Input input = output.inputs().get(column.index());
        yield input.kind() == InputKind.KEY
            ? textBytesByKey[input.index()]
            : Arrays.stream(textBytesByKey).sum();
      }
    };
  }
}
