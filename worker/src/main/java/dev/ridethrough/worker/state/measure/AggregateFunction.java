package dev.ridethrough.worker.state.measure;

import dev.ridethrough.core.block.ColumnQueue;
import dev.ridethrough.core.expression.DoubleBins;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.worker.state.vector.LongVector;
import dev.ridethrough.worker.state.vector.QueuedRows;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The behavior of one {@link Measure.Kind}. Each row gives an integer term, and a key's terms are
 * combined into one 128-bit integer. Every {@link Combiner} is commutative, associative and
 * monotonic. So rows, panes and partitions merge in any order with the same result, and the lower
 * and upper bounds of a measure are accumulated independently.
 */
public sealed interface AggregateFunction {
  /** How two terms, or two partial values, become one. */
  enum Combiner {
    ADD,
    MIN,
    MAX,
    /** The minimum of pairs of an event time and a value. */
    FIRST,
    /** Their maximum. */
    LAST;

    boolean comparesTimes() {
      return this == FIRST || this == LAST;
    }
  }

  static AggregateFunction fromKind(Measure.Kind kind) {
    return switch (kind) {
      case SUM -> new ColumnValue(Combiner.ADD);
      case MIN -> new ColumnValue(Combiner.MIN);
      case MAX -> new ColumnValue(Combiner.MAX);
      case COUNT -> new Count();
      case SQUARE_SUM_LOW -> new SquareSum(false);
      case SQUARE_SUM_HIGH -> new SquareSum(true);
      case FIRST_VALUE -> new ColumnValue(Combiner.FIRST);
      case LAST_VALUE -> new ColumnValue(Combiner.LAST);
      case DOUBLE_SUM_LOW -> new DoubleSum(false);
      case DOUBLE_SUM_HIGH -> new DoubleSum(true);
    };
  }

  Combiner getCombiner();

  /**
   * Replaces {@code terms} with those of a batch. A NULL term is skipped.
   *
   * @param argument null for a function without an argument
   */
  void loadTerms(LongVector terms, @Nullable ColumnQueue argument, QueuedRows rows);

  /** Returns the type in whose unit an absolute error budget applies. */
  default ColumnType getResultType(@Nullable ColumnType argumentType) {
    return Objects.requireNonNull(argumentType);
  }

  /** SUM, MIN, MAX, FIRST_VALUE and LAST_VALUE, whose term is the argument. */
  record ColumnValue(Combiner combiner) implements AggregateFunction {
    @Override
    public Combiner getCombiner() {
      return combiner;
    }

    @Override
    public void loadTerms(LongVector terms, @Nullable ColumnQueue argument, QueuedRows rows) {
      terms.loadRows(Objects.requireNonNull(argument), rows);
    }
  }

  /** The term is 0 for a NULL argument, and otherwise 1. */
  record Count() implements AggregateFunction {
    @Override
    public Combiner getCombiner() {
      return Combiner.ADD;
    }

    @Override
    public void loadTerms(LongVector terms, @Nullable ColumnQueue argument, QueuedRows rows) {
      terms.loadCounts(argument, rows);
    }

    @Override
    public ColumnType getResultType(@Nullable ColumnType argumentType) {
      return ColumnType.of(ColumnType.Kind.BIGINT);
    }
  }

  /** The term is the low or the high 64 bits of the argument's square. */
  record SquareSum(boolean takesHighBits) implements AggregateFunction {
    @Override
    public Combiner getCombiner() {
      return Combiner.ADD;
    }

    @Override
    public void loadTerms(LongVector terms, @Nullable ColumnQueue argument, QueuedRows rows) {
      terms.loadRows(Objects.requireNonNull(argument), rows);
      terms.squareValues(takesHighBits, rows.rowCount);
    }
  }

  /** The term is one of those of {@link DoubleBins}. */
  record DoubleSum(boolean takesHighBits) implements AggregateFunction {
    @Override
    public Combiner getCombiner() {
      return Combiner.ADD;
    }

    @Override
    public void loadTerms(LongVector terms, @Nullable ColumnQueue argument, QueuedRows rows) {
      terms.loadRows(Objects.requireNonNull(argument), rows);
      long[] values = terms.getValues();
      for (int row = 0; row < rows.rowCount; row++) {
        values[row] = DoubleBins.computeTerm(values[row], takesHighBits);
      }
    }

    @Override
    public ColumnType getResultType(@Nullable ColumnType argumentType) {
      return ColumnType.of(ColumnType.Kind.BIGINT);
    }
  }
}
