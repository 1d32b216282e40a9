package dev.ridethrough.core.expression;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.ValueRange;
import dev.ridethrough.core.expression.ExpressionCompiler.ErrorMode;
import dev.ridethrough.core.expression.VectorEvaluator.Cursor;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.DerivedColumns;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Computes a job's derived columns. An instance may be shared between threads. */
public final class DerivedColumnEvaluator {
  /**
   * One derived column that the gateway computes.
   *
   * @param lenient null unless it is one of {@link DerivedColumns#findLenientColumns}
   * @param activeTimes the event times for which a query reads it. It is NULL at other times.
   */
  private record CompiledColumn(
      String name,
      VectorEvaluator evaluator,
      CompiledExpression<Cursor> strict,
      @Nullable CompiledExpression<Cursor> lenient,
      TimeRanges activeTimes) {}

  /** Computes single rows of one column of one batch, and reports their errors. */
  private static final class RowEvaluator {
    final CompiledColumn column;
    final RowBatch batch;
    final LongConsumer textHandler;
    final Cursor cursor;
    boolean hasWarned;
    String cause = "";
    String message = "";

    RowEvaluator(CompiledColumn column, RowBatch batch, LongConsumer textHandler) {
      this.column = column;
      this.batch = batch;
      this.textHandler = textHandler;
      cursor = new Cursor(batch::getColumn);
    }

    @Nullable Object evaluateRow(int row) {
      cursor.row = row;
      try {
        Object value = column.evaluator.checkRange(computeValue());
        if (value instanceof String text) {
          textHandler.accept(text.length());
        }
        return value;
      } catch (ArithmeticException error) {
        // The message quotes the expression, so it can be far longer than its record.
        if (!cause.equals(error.getMessage())) {
          cause = String.valueOf(error.getMessage());
          message = "cannot compute " + column.name + ": " + cause;
          textHandler.accept(message.length());
        }
        batch.rejectRowByPlan(row, message);
        return null;
      }
    }

    private @Nullable Object computeValue() {
      if (column.lenient == null) {
        return column.strict.evaluateRow(cursor);
      }
      if (!hasWarned) {
        try {
          return column.strict.evaluateRow(cursor);
        } catch (ArithmeticException error) {
          hasWarned = true;
          batch.addWarning(
              "an operation in %s is NULL, first for the record with index=%d: %s"
                  .formatted(column.name, cursor.row, error.getMessage()));
        }
      }
      return column.lenient.evaluateRow(cursor);
    }
  }

  private final List<ColumnType> types = new ArrayList<>();

  /** Null for a column that the workers compute, because it reads a table. */
  private final List<@Nullable CompiledColumn> columns = new ArrayList<>();

  public DerivedColumnEvaluator(JobPlan plan) {
    TimeRanges[] activeTimes = DerivedColumns.findActiveTimes(plan);
    BitSet joinedColumns = DerivedColumns.findJoinedColumns(plan.derivedColumns());
    BitSet lenientColumns = DerivedColumns.findLenientColumns(plan);
    for (int index = 0; index < activeTimes.length; index++) {
      Column column = plan.derivedColumns().get(index).column();
      Expression expression = plan.derivedColumns().get(index).expression();
      types.add(column.type());
      columns.add(
          joinedColumns.get(index)
              ? null
              : new CompiledColumn(
                  column.name(),
                  new VectorEvaluator(expression),
                  VectorEvaluator.compileRows(expression, ErrorMode.THROW_ARITHMETIC_EXCEPTION),
                  lenientColumns.get(index)
                      ? VectorEvaluator.compileRows(expression, ErrorMode.RETURN_NULL)
                      : null,
                  activeTimes[index]));
    }
  }

  /**
   * Appends the derived columns to a batch that has only the source columns. A row on which an
   * expression overflows is rejected, and so is one on which a column fails that is not lenient.
   */
  public void addDerivedColumns(RowBatch batch) {
    addDerivedColumns(batch, _ -> {});
  }

  /**
   * {@code textHandler} gets the length of each computed text and error message before it is
   * stored, and may throw.
   */
  public void addDerivedColumns(RowBatch batch, LongConsumer textHandler) {
    ValueRange batchTimes = columns.isEmpty() ? ValueRange.EMPTY : batch.computeEventTimeRange();
    for (int index = 0; index < columns.size(); index++) {
      batch.addColumn(
          columns.get(index) instanceof CompiledColumn column
              ? computeColumn(batch, column, batchTimes, textHandler)
              : createPlaceholder(types.get(index), batch.getRowCount()));
    }
  }

  /** Returns a column that takes no space in a block. */
  private static ColumnVector createPlaceholder(ColumnType type, int rowCount) {
    ColumnVector vector = new ColumnVector(type, 0);
    if (vector.isText()) {
      vector.appendTexts(ByteBuffer.allocate(0), new int[rowCount + 1]);
    } else {
      vector.appendIntegers(ByteBuffer.allocate(Integer.BYTES * rowCount), Integer.BYTES, rowCount);
    }
    return vector;
  }

  private static ColumnVector computeColumn(
      RowBatch batch, CompiledColumn column, ValueRange batchTimes, LongConsumer textHandler) {
    boolean isAlwaysActive =
        column.activeTimes.findFirstAbsent(batchTimes.minimum()) > batchTimes.maximum();
    BitSet unreadRows = new BitSet();
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (batch.isRejected(row)
          || !(isAlwaysActive || column.activeTimes.containsTime(batch.getEventTimeMillis(row)))) {
        unreadRows.set(row);
      }
    }
    RowEvaluator rows = new RowEvaluator(column, batch, textHandler);
    return column.evaluator.computeVector(
        batch::getColumn,
        batch.getRowCount(),
        unreadRows,
        row -> unreadRows.get(row) ? null : rows.evaluateRow(row));
  }
}
