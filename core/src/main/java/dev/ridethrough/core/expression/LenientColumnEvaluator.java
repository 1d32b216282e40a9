package dev.ridethrough.core.expression;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import java.util.List;

/** Computes one expression over columns. An operation that fails or overflows is NULL. */
public final class LenientColumnEvaluator {
  private static final class RowCursor {
    final List<ColumnVector> columns;
    int row;

    RowCursor(List<ColumnVector> columns) {
      this.columns = columns;
    }
  }

  private final ColumnType type;
  private final CompiledExpression<RowCursor> expression;

  public LenientColumnEvaluator(Expression expression) {
    type = expression.type();
    this.expression =
        new ExpressionCompiler<RowCursor>(
                reference ->
                    cursor ->
                        DerivedColumnEvaluator.readValue(
                            cursor.columns.get(reference.index()), cursor.row),
                ExpressionCompiler.ErrorMode.RETURN_NULL)
            .compileExpression(expression);
  }

  /** The expression's references are indexes into {@code columns}. */
  public ColumnVector evaluateColumn(List<ColumnVector> columns, int rowCount) {
    ColumnVector vector = new ColumnVector(type, rowCount);
    for (RowCursor cursor = new RowCursor(columns); cursor.row < rowCount; cursor.row++) {
      try {
        vector.appendValue(expression.evaluateRow(cursor));
      } catch (ArithmeticException _) {
        vector.appendNull();
      }
    }
    return vector;
  }
}
