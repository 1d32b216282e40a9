package dev.ridethrough.core.expression;

import dev.ridethrough.core.plan.ColumnType;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A column in the stored form of its {@link ColumnType}, which is not VARCHAR. It is never
 * modified.
 *
 * @param values has an arbitrary element for a row that is NULL or unresolved, and may be longer
 *     than the column
 * @param unresolvedRows the rows that must be evaluated singly, because they are uncertain, exceed
 *     64 bits or may fail. Their bit in {@code nullRows} has no meaning.
 */
@SuppressWarnings("ArrayRecordComponent")
public record LongColumn(long[] values, BitSet nullRows, BitSet unresolvedRows) {
  /** Beyond this scale, no value that a query computes fits a long. */
  static final int MAX_SCALE = 36;

  public LongColumn(long[] values) {
    this(values, new BitSet(), new BitSet());
  }

  /** {@code reader} returns {@link Values}, and may throw ArithmeticException. */
  public static LongColumn fromValues(
      int rowCount, ColumnType type, IntFunction<@Nullable Object> reader) {
    LongColumn column = new LongColumn(new long[rowCount]);
    for (int row = 0; row < rowCount; row++) {
      try {
        switch (reader.apply(row)) {
          case null -> column.nullRows.set(row);
          case Uncertain _ -> column.unresolvedRows.set(row);
          case Object _ when type.scale() > MAX_SCALE -> column.unresolvedRows.set(row);
          case Object value -> column.values[row] = Values.encodeLong(value, type);
        }
      } catch (ArithmeticException _) {
        column.unresolvedRows.set(row);
      }
    }
    return column;
  }

  /** Returns the value of a row that is not unresolved. */
  public @Nullable Object decodeValue(int row, ColumnType type) {
    return nullRows.get(row) ? null : Values.decodeLong(values[row], type);
  }

  /** Returns the column whose row {@code i} is {@code rows[i]}, or NULL if that is negative. */
  public LongColumn selectRows(int[] rows) {
    LongColumn selection = new LongColumn(new long[rows.length]);
    boolean hasFlags = !nullRows.isEmpty() || !unresolvedRows.isEmpty();
    for (int index = 0; index < rows.length; index++) {
      int row = rows[index];
      if (row >= 0) {
        selection.values[index] = values[row];
      }
      if (row < 0 || (hasFlags && nullRows.get(row))) {
        selection.nullRows.set(index);
      }
      if (row >= 0 && hasFlags && unresolvedRows.get(row)) {
        selection.unresolvedRows.set(index);
      }
    }
    return selection;
  }
}
