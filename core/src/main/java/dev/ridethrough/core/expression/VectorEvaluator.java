package dev.ridethrough.core.expression;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.expression.ExpressionCompiler.ErrorMode;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs {@link ColumnEvaluator} over the vectors of records. It may be shared between threads. */
final class VectorEvaluator {
  /** One row of some vectors. */
  static final class Cursor {
    final IntFunction<ColumnVector> columns;
    int row;

    Cursor(IntFunction<ColumnVector> columns) {
      this.columns = columns;
    }
  }

  private final Expression expression;
  private final Map<Expression, CompiledExpression<Cursor>> compiledSubtrees =
      new ConcurrentHashMap<>();

  VectorEvaluator(Expression expression) {
    this.expression = expression;
  }

  static CompiledExpression<Cursor> compileRows(Expression expression, ErrorMode errorMode) {
    return new ExpressionCompiler<Cursor>(
            column -> cursor -> readValue(cursor.columns.apply(column.index()), cursor.row),
            errorMode)
        .compileExpression(expression);
  }

  /**
   * Returns the column. {@code rowEvaluator} computes the rows that fail or are text, and the
   * {@code specialRows}. It returns a value that fits the column.
   */
  ColumnVector computeVector(
      IntFunction<ColumnVector> columns,
      int rowCount,
      BitSet specialRows,
      IntFunction<@Nullable Object> rowEvaluator) {
    ColumnType type = expression.type();
    if (type.kind() == ColumnType.Kind.VARCHAR || specialRows.nextClearBit(0) >= rowCount) {
      ColumnVector vector = new ColumnVector(type, rowCount);
      for (int row = 0; row < rowCount; row++) {
        vector.appendValue(rowEvaluator.apply(row));
      }
      return vector;
    }
    LongColumn column = createEvaluator(columns, rowCount).evaluateExpression(expression);
    long[] values = Arrays.copyOf(column.values(), rowCount);
    BitSet nullRows = column.nullRows().get(0, rowCount);
    BitSet singleRows = column.unresolvedRows().get(0, rowCount);
    singleRows.or(specialRows);
    singleRows.stream()
        .forEach(
            row -> {
              Object value = rowEvaluator.apply(row);
              nullRows.set(row, value == null);
              values[row] = value == null ? 0 : Values.encodeLong(value, type);
            });
    return ColumnVector.fromLongs(type, values, nullRows);
  }

  /** Returns {@code value}, or throws ArithmeticException if a vector cannot hold it. */
  @Nullable Object checkRange(@Nullable Object value) {
    try {
      if (value != null && !(value instanceof String)) {
        Values.encodeLong(value, expression.type());
      }
      return value;
    } catch (ArithmeticException _) {
      throw new ArithmeticException(
          "%s with scale=%d does not fit in 64 bits".formatted(value, expression.type().scale()));
    }
  }

  private ColumnEvaluator createEvaluator(IntFunction<ColumnVector> columns, int rowCount) {
    Map<Integer, LongColumn> inputs = new HashMap<>();
    Cursor cursor = new Cursor(columns);
    return new ColumnEvaluator(
        rowCount,
        reference ->
            inputs.computeIfAbsent(
                reference.index(),
                index ->
                    new LongColumn(
                        columns.apply(index).readLongs(),
                        columns.apply(index).getNullRows(),
                        new BitSet())),
        subtree -> {
          CompiledExpression<Cursor> compiled =
              compiledSubtrees.computeIfAbsent(
                  subtree, _ -> compileRows(subtree, ErrorMode.THROW_ARITHMETIC_EXCEPTION));
          return row -> {
            cursor.row = row;
            return compiled.evaluateRow(cursor);
          };
        });
  }

  private static @Nullable Object readValue(ColumnVector vector, int row) {
    return vector.isText() || vector.isNull(row)
        ? vector.getValue(row)
        : Values.decodeLong(vector.getLong(row), vector.getType());
  }
}
