package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.expression.Uncertain.Range;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.WindowResult.Bounds;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the served values and bounds of a row, and checks them against the error budget. */
final class RowBuilder {
  private final ResultSchema schema;
  private final ErrorBudget budget;

  /** The types of the root node's columns, including those that are not served. */
  private final List<ColumnType> columnTypes;

  /** For each row column, whether an approximate row reports its bounds. */
  private final List<Boolean> boundedColumns;

  RowBuilder(QueryPlan query) {
    schema = query.resultSchema();
    budget = query.errorBudget();
    columnTypes = query.root().listExpressions().stream().map(Expression::type).toList();
    List<Integer> aggregatedColumns = query.listAggregatedRowColumns();
    // A relative error has no meaning for a timestamp or a key.
    boundedColumns =
        IntStream.range(0, schema.rowColumns().size())
            .mapToObj(
                index ->
                    aggregatedColumns.contains(index)
                        && schema.rowColumns().get(index).type().holdsNumbers())
            .toList();
  }

  /** Returns null if a value is outside the budget, even one that is not served. */
  WindowResult.@Nullable Row buildRow(IntervalTable table, int row, boolean exact) {
    int keyCount = schema.keyColumns().size();
    @Nullable Object[] values = new Object[schema.rowColumns().size()];
    for (int index = keyCount + values.length; index < columnTypes.size(); index++) {
      ColumnType type = columnTypes.get(index);
      if (table.getValue(index, row) instanceof Uncertain value
          && !(type.holdsNumbers() && fitsBudget(value, type))) {
        return null;
      }
    }
    @Nullable Bounds[] bounds = new Bounds[exact ? 0 : values.length];
    for (int index = 0; index < values.length; index++) {
      Object value = table.getValue(keyCount + index, row);
      ColumnType type = schema.rowColumns().get(index).type();
      if (value instanceof Uncertain
          && (exact || !boundedColumns.get(index) || !fitsBudget(value, type))) {
        return null;
      }
      values[index] =
          value instanceof Range range ? computeMidpoint(range, type) : convertValue(value, type);
      if (!exact && value != null && boundedColumns.get(index)) {
        Range range = Range.fromValue(value);
        bounds[index] =
            new Bounds(convertNumber(range.lower(), type), convertNumber(range.upper(), type));
      }
    }
    return new WindowResult.Row(Arrays.asList(values), exact ? List.of() : Arrays.asList(bounds));
  }

  List<@Nullable Object> convertKey(List<@Nullable Object> key) {
    List<Column> columns = schema.keyColumns();
    @Nullable Object[] values = new Object[columns.size()];
    Arrays.setAll(values, index -> convertValue(key.get(index), columns.get(index).type()));
    return Arrays.asList(values);
  }

  private boolean fitsBudget(Object value, ColumnType type) {
    if (!(value instanceof Range range)) {
      return false;
    }
    BigDecimal midpoint = computeMidpoint(range, type);
    BigDecimal error = range.upper().subtract(midpoint).max(midpoint.subtract(range.lower()));
    BigDecimal relativeLimit = budget.relative().multiply(range.getSmallestMagnitude());
    return error.compareTo(budget.absolute().max(relativeLimit)) <= 0;
  }

  private static BigDecimal computeMidpoint(Range range, ColumnType type) {
    BigDecimal sum = range.lower().add(range.upper());
    return type.kind() == ColumnType.Kind.DOUBLE
        ? Values.fromDouble(sum.divide(BigDecimal.TWO).doubleValue())
        : sum.divide(BigDecimal.TWO, type.scale(), RoundingMode.FLOOR);
  }

  static @Nullable Object convertValue(@Nullable Object value, ColumnType type) {
    if (!(value instanceof BigDecimal number)) {
      return value;
    }
    return type.kind() == ColumnType.Kind.TIMESTAMP
        ? Instant.ofEpochMilli(number.longValueExact())
        : convertNumber(number, type);
  }

  private static BigDecimal convertNumber(BigDecimal number, ColumnType type) {
    return type.kind() == ColumnType.Kind.DOUBLE ? number : number.setScale(type.scale());
  }
}
