package dev.ridethrough.core.result;

import static java.util.Objects.requireNonNull;

import dev.ridethrough.core.expression.CompiledExpression;
import dev.ridethrough.core.expression.ExpressionCompiler;
import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.expression.Uncertain.Range;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.OutputPlan;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.result.WindowResult.Bounds;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the served values and bounds of a row, and checks them against the error budget. */
final class RowProjector {
  private final OutputPlan output;
  private final ErrorBudget budget;
  private final List<CompiledExpression<InputRow>> expressions;

  /** For each row column, whether an approximate row reports its bounds. */
  private final List<Boolean> boundedColumns;

  RowProjector(QueryPlan query, ExpressionCompiler<InputRow> compiler) {
    this.output = query.output();
    this.budget = query.errorBudget();
    this.expressions = compiler.compileExpressions(output.rowExpressions());
    this.boundedColumns = output.rowExpressions().stream().map(this::allowsApproximation).toList();
  }

  /** Returns null if a value, or the value that the row is ranked by, is outside the budget. */
  WindowResult.@Nullable Row projectRow(InputRow row, boolean exact) {
    if (row.rankedValue() instanceof Range range && !fitsRankingBudget(range)) {
      return null;
    }
    @Nullable Object[] values = new Object[expressions.size()];
    @Nullable Bounds[] bounds = new Bounds[exact ? 0 : values.length];
    for (int index = 0; index < values.length; index++) {
      Object value = expressions.get(index).evaluateRow(row);
      ColumnType type = output.rowColumns().get(index).type();
      if (value instanceof Uncertain
          && (exact || !boundedColumns.get(index) || !fitsBudget(value, type))) {
        return null;
      }
      values[index] =
          value instanceof Range range ? computeMidpoint(range, type) : convertValue(value, type);
      if (!exact && value != null && boundedColumns.get(index)) {
        Range range = Range.fromValue(value);
        bounds[index] =
            new Bounds(range.lower().setScale(type.scale()), range.upper().setScale(type.scale()));
      }
    }
    return new WindowResult.Row(Arrays.asList(values), exact ? List.of() : Arrays.asList(bounds));
  }

  List<@Nullable Object> projectKey(List<@Nullable Object> key) {
    List<Column> columns = output.keyColumns();
    @Nullable Object[] values = new Object[columns.size()];
    Arrays.setAll(values, index -> convertValue(key.get(index), columns.get(index).type()));
    return Arrays.asList(values);
  }

  /** A relative error has no meaning for a timestamp or a key. */
  private boolean allowsApproximation(Expression expression) {
    return expression.type().holdsNumbers() && output.dependsOnAggregate(expression);
  }

  private boolean fitsRankingBudget(Range rankedValue) {
    Expression expression = requireNonNull(output.ranking()).sortKeys().getFirst().expression();
    return allowsApproximation(expression) && fitsBudget(rankedValue, expression.type());
  }

  private boolean fitsBudget(Object value, ColumnType type) {
    if (!(value instanceof Range range)) {
      return false;
    }
    BigDecimal error = range.upper().subtract(computeMidpoint(range, type));
    BigDecimal relativeLimit = budget.relative().multiply(range.getSmallestMagnitude());
    return error.compareTo(budget.absolute().max(relativeLimit)) <= 0;
  }

  /** Rounds down, so the upper bound is the more distant one. */
  private static BigDecimal computeMidpoint(Range range, ColumnType type) {
    BigDecimal sum = range.lower().add(range.upper());
    return sum.divide(BigDecimal.TWO, type.scale(), RoundingMode.FLOOR);
  }

  private static @Nullable Object convertValue(@Nullable Object value, ColumnType type) {
    if (!(value instanceof BigDecimal number)) {
      return value;
    }
    return type.kind() == ColumnType.Kind.TIMESTAMP
        ? Instant.ofEpochMilli(number.longValueExact())
        : number.setScale(type.scale());
  }
}
