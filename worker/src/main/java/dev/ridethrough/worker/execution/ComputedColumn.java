package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.ColumnEvaluator;
import dev.ridethrough.core.expression.CompiledExpression;
import dev.ridethrough.core.expression.ExpressionCompiler;
import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** An expression over the columns of a table. An arithmetic error gives NULL. */
final class ComputedColumn implements IntervalColumn {

  private final IntervalTable input;
  private final Expression expression;
  private final CompiledExpression<Integer> compiled;
  private @Nullable LongColumn longs;

  ComputedColumn(IntervalTable input, Expression expression) {
    this.input = input;
    this.expression = expression;
    compiled = compileExpression(expression);
  }

  @Override
  public @Nullable Object getValue(int row) {
    BuildBudget.checkCancellation();
    return longs == null || longs.unresolvedRows().get(row)
        ? compiled.evaluateRow(row)
        : longs.decodeValue(row, expression.type());
  }

  @Override
  public LongColumn readLongs(int rowCount, ColumnType type) {
    if (longs == null) {
      ColumnEvaluator evaluator =
          new ColumnEvaluator(
              input.rowCount(),
              column ->
                  input.columns().get(column.index()).readLongs(input.rowCount(), column.type()),
              subtree -> compileExpression(subtree)::evaluateRow);
      longs = resolveRows(evaluator.evaluateExpression(expression));
    }
    return longs;
  }

  private LongColumn resolveRows(LongColumn column) {
    int[] rows = column.unresolvedRows().get(0, input.rowCount()).stream().toArray();
    if (rows.length == 0) {
      return column;
    }
    LongColumn values =
        LongColumn.fromValues(
            rows.length, expression.type(), index -> compiled.evaluateRow(rows[index]));
    LongColumn resolved =
        new LongColumn(column.values().clone(), (BitSet) column.nullRows().clone(), new BitSet());
    for (int index = 0; index < rows.length; index++) {
      resolved.values()[rows[index]] = values.values()[index];
      resolved.nullRows().set(rows[index], values.nullRows().get(index));
      resolved.unresolvedRows().set(rows[index], values.unresolvedRows().get(index));
    }
    return resolved;
  }

  private CompiledExpression<Integer> compileExpression(Expression subtree) {
    return new ExpressionCompiler<Integer>(
            column -> input.columns().get(column.index())::getValue,
            ExpressionCompiler.ErrorMode.RETURN_NULL,
            ResultTables::getReader)
        .compileExpression(subtree);
  }
}
