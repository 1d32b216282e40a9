package dev.ridethrough.worker.merge;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.OutputPlan;
import dev.ridethrough.core.plan.OutputPlan.InputKind;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.worker.state.partial.PartialMerger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Estimates the peak memory of building and encoding one window's result. */
final class BuildEstimator {
  /** The objects that hold one row, with its first reduction. */
  private static final long ROW_BYTES = 400;

  /** The part of {@link #ROW_BYTES} that only a row of the result takes. */
  private static final long OUTPUT_ROW_BYTES = 200;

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

  /** Returns the part of {@link #estimateBytes} that is saved if the query drops all rows. */
  static long estimateDroppableBytes(OutputPlan output, List<PartialMerger> mergers) {
    if (mergers.isEmpty() || (output.having() == null && output.ranking() == null)) {
      return 0;
    }
    BuildEstimator estimator = new BuildEstimator(output, mergers.getFirst());
    return estimator.estimateMaxPayloadBytes() + estimator.rowCount * getDroppableRowBytes(output);
  }

  /** Returns the part of {@link #estimateDroppableBytes} that the rows of {@code result} take. */
  static long estimateKeptBytes(OutputPlan output, WindowResult result) {
    long textBytes = 0;
    for (WindowResult.Group group : result.groups()) {
      textBytes += countValueBytes(group.key());
      for (WindowResult.Row row : group.rows()) {
        textBytes += countValueBytes(row.values());
      }
    }
    return PAYLOAD_FACTOR * textBytes + result.groups().size() * getDroppableRowBytes(output);
  }

  /** A ranking has objects for each of its groups before it drops any row. */
  static long getDroppableRowBytes(OutputPlan output) {
    return output.ranking() == null ? OUTPUT_ROW_BYTES : 0;
  }

  private static long countValueBytes(List<@Nullable Object> values) {
    return values.stream()
        .mapToLong(
            value ->
                value instanceof String text ? text.getBytes(StandardCharsets.UTF_8).length : 0)
        .sum();
  }

  private long estimateMaxPayloadBytes() {
    return PAYLOAD_FACTOR * streamColumns().mapToLong(this::countTextBytes).sum();
  }

  private Stream<Expression> streamColumns() {
    return Stream.concat(output.keyExpressions().stream(), output.rowExpressions().stream());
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
    Stream<Expression> sortKeys =
        Stream.ofNullable(output.ranking())
            .flatMap(ranking -> ranking.sortKeys().stream())
            .map(OutputPlan.SortKey::expression);
    long computedBytes =
        Stream.concat(streamColumns(), sortKeys)
            .filter(Expression.Call.class::isInstance)
            .mapToLong(this::countTextBytes)
            .sum();
    return STRING_FACTOR * (reductionCount * Arrays.stream(textBytesByKey).sum() + computedBytes)
        + estimateMaxPayloadBytes();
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
