package dev.ridethrough.core.expression;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.expression.VectorEvaluator.Cursor;
import dev.ridethrough.core.plan.Expression;
import java.util.BitSet;
import java.util.List;

/** Computes one expression over columns. An operation that fails or overflows is NULL. */
public final class LenientColumnEvaluator {
  private final VectorEvaluator evaluator;
  private final CompiledExpression<Cursor> rowExpression;

  public LenientColumnEvaluator(Expression expression) {
    evaluator = new VectorEvaluator(expression);
    rowExpression =
        VectorEvaluator.compileRows(expression, ExpressionCompiler.ErrorMode.RETURN_NULL);
  }

  /** The expression's references are indexes into {@code columns}. */
  public ColumnVector evaluateColumn(List<ColumnVector> columns, int rowCount) {
    Cursor cursor = new Cursor(columns::get);
    return evaluator.computeVector(
        columns::get,
        rowCount,
        new BitSet(),
        row -> {
          cursor.row = row;
          try {
            return evaluator.checkRange(rowExpression.evaluateRow(cursor));
          } catch (ArithmeticException _) {
            return null;
          }
        });
  }
}
