package dev.ridethrough.core.expression;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.ValueRange;
import dev.ridethrough.core.expression.ExpressionCompiler.ErrorMode;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.DerivedColumn;
import dev.ridethrough.core.plan.DerivedColumns;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes a job's derived columns. An instance may be shared between threads. */
public final class DerivedColumnEvaluator {
  private static final class RowCursor {
    final RowBatch batch;
    int row;
    boolean hasWarned;

    RowCursor(RowBatch batch) {
      this.batch = batch;
    }
  }

  private final List<DerivedColumn> derivedColumns;
  private final List<CompiledExpression<RowCursor>> expressions;

  /** For each column, the event times for which a query reads it. It is NULL at other times. */
  private final TimeRanges[] activeTimes;

  private final BitSet joinedColumns;

  public DerivedColumnEvaluator(JobPlan plan) {
    this.derivedColumns = plan.derivedColumns();
    this.activeTimes = DerivedColumns.findActiveTimes(plan);
    joinedColumns =
        DerivedColumns.findJoinedColumns(derivedColumns, plan.source().columns().size());
    int submittedCount = plan.history().epochs().getFirst().derivedColumnCount();
    this.expressions =
        IntStream.range(0, derivedColumns.size())
            .mapToObj(
                index ->
                    joinedColumns.get(index)
                        ? (CompiledExpression<RowCursor>) _ -> null
                        : index < submittedCount
                            ? compileColumn(
                                derivedColumns.get(index), ErrorMode.THROW_ARITHMETIC_EXCEPTION)
                            : compileAddedColumn(derivedColumns.get(index)))
            .toList();
  }

  /**
   * Appends the derived columns to a batch that has only the source columns. A row on which an
   * expression overflows is rejected, and so is one on which an expression of the submission fails.
   */
  public void addDerivedColumns(RowBatch batch) {
    addDerivedColumns(batch, _ -> {});
  }

  /**
   * {@code textHandler} gets the length of each computed text and error message before it is
   * stored, and may throw.
   */
  public void addDerivedColumns(RowBatch batch, LongConsumer textHandler) {
    ValueRange batchTimes =
        expressions.isEmpty() ? ValueRange.EMPTY : batch.computeEventTimeRange();
    for (int index = 0; index < expressions.size(); index++) {
      batch.addColumn(
          joinedColumns.get(index)
              ? createPlaceholder(derivedColumns.get(index).column().type(), batch.getRowCount())
              : computeColumn(
                  batch,
                  derivedColumns.get(index).column(),
                  expressions.get(index),
                  activeTimes[index],
                  batchTimes,
                  textHandler));
    }
  }

  /** Returns a column that takes no space in a block. */
  private static ColumnVector createPlaceholder(ColumnType type, int rowCount) {
    ColumnVector vector = new ColumnVector(type, 0);
    if (vector.isText()) {
      vector.appendTexts(new byte[0], new int[rowCount + 1]);
    } else {
      vector.appendIntegers(ByteBuffer.allocate(Integer.BYTES * rowCount), Integer.BYTES, rowCount);
    }
    return vector;
  }

  private static CompiledExpression<RowCursor> compileColumn(
      DerivedColumn column, ErrorMode errorMode) {
    return new ExpressionCompiler<RowCursor>(
            reference -> cursor -> readColumn(cursor, reference), errorMode)
        .compileExpression(column.expression());
  }

  /** An operation without a value is NULL, so that an update takes no row from other queries. */
  private static CompiledExpression<RowCursor> compileAddedColumn(DerivedColumn column) {
    var strict = compileColumn(column, ErrorMode.THROW_ARITHMETIC_EXCEPTION);
    var lenient = compileColumn(column, ErrorMode.RETURN_NULL);
    return cursor -> {
      if (!cursor.hasWarned) {
        try {
          return strict.evaluateRow(cursor);
        } catch (ArithmeticException error) {
          cursor.hasWarned = true;
          cursor.batch.addWarning(
              "an operation in %s is NULL, first for the record with index=%d: %s"
                  .formatted(column.column().name(), cursor.row, error.getMessage()));
        }
      }
      return lenient.evaluateRow(cursor);
    };
  }

  private static ColumnVector computeColumn(
      RowBatch batch,
      Column column,
      CompiledExpression<RowCursor> expression,
      TimeRanges times,
      ValueRange batchTimes,
      LongConsumer textHandler) {
    boolean isAlwaysActive = times.findFirstAbsent(batchTimes.minimum()) > batchTimes.maximum();
    ColumnVector vector = new ColumnVector(column.type(), batch.getRowCount());
    String cause = "";
    String message = "";
    for (RowCursor cursor = new RowCursor(batch); cursor.row < batch.getRowCount(); cursor.row++) {
      try {
        boolean isRead =
            !batch.isRejected(cursor.row)
                && (isAlwaysActive || times.containsTime(batch.getEventTimeMillis(cursor.row)));
        Object value = isRead ? expression.evaluateRow(cursor) : null;
        if (value instanceof String text) {
          textHandler.accept(text.length());
        }
        appendValue(vector, value);
      } catch (ArithmeticException error) {
        // The message quotes the expression, so it can be far longer than its record.
        if (!cause.equals(error.getMessage())) {
          cause = String.valueOf(error.getMessage());
          message = "cannot compute " + column.name() + ": " + cause;
          textHandler.accept(message.length());
        }
        batch.rejectRowByPlan(cursor.row, message);
        vector.appendNull();
      }
    }
    return vector;
  }

  private static void appendValue(ColumnVector vector, @Nullable Object value) {
    try {
      vector.appendValue(value);
    } catch (ArithmeticException overflow) {
      throw new ArithmeticException(
          "%s with scale=%d does not fit in 64 bits".formatted(value, vector.getType().scale()));
    }
  }

  private static @Nullable Object readColumn(RowCursor cursor, ColumnReference column) {
    return readValue(cursor.batch.getColumn(column.index()), cursor.row);
  }

  /** Returns one of the {@link Values}. */
  static @Nullable Object readValue(ColumnVector vector, int row) {
    return vector.isText() || vector.isNull(row)
        ? vector.getValue(row)
        : Values.decodeLong(vector.getLong(row), vector.getType());
  }
}
