package dev.ridethrough.worker.execution;

import dev.ridethrough.core.plan.AggregateCall.Kind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The SUM, MIN or MAX of groups that have texts, intervals or numbers beyond 64 bits. An object for
 * each group would take 20 times the memory of a long, so a small group is computed on each read.
 */
final class BoxedAggregate implements IntervalColumn {
  /** A cached value then takes at most about 12 bytes for each input row. */
  private static final int MIN_CACHED_ROW_COUNT = 16;

  /**
   * The rows of a table by group.
   *
   * @param starts see {@link RowGroups#listGroupStarts}
   */
  @SuppressWarnings("ArrayRecordComponent")
  record GroupedRows(IntervalTable table, int[] rows, int[] starts) {}

  private final Kind kind;
  private final GroupedRows input;
  private final IntervalColumn argument;
  private final BitSet boxedRows;
  private final BitSet nullRows;
  private final IntervalColumn primitiveTotals;
  private final Int2ObjectMap<ValueAccumulator> cachedGroups = new Int2ObjectOpenHashMap<>();

  /**
   * {@code primitiveTotals} combines each group's rows outside {@code boxedRows} and {@code
   * nullRows}.
   */
  BoxedAggregate(
      Kind kind,
      GroupedRows input,
      IntervalColumn argument,
      BitSet boxedRows,
      BitSet nullRows,
      IntervalColumn primitiveTotals) {
    this.kind = kind;
    this.input = input;
    this.argument = argument;
    this.boxedRows = boxedRows;
    this.nullRows = nullRows;
    this.primitiveTotals = primitiveTotals;
  }

  @Override
  public @Nullable Object getValue(int group) {
    BuildBudget.checkCancellation();
    boolean isCached = input.starts[group + 1] - input.starts[group] >= MIN_CACHED_ROW_COUNT;
    return (isCached
            ? cachedGroups.computeIfAbsent(group, this::accumulateGroup)
            : accumulateGroup(group))
        .computeValue();
  }

  private ValueAccumulator accumulateGroup(int group) {
    ValueAccumulator accumulator = new ValueAccumulator(kind);
    if (primitiveTotals.getValue(group) instanceof Object total) {
      accumulator.addValue(total, true);
    }
    for (int index = input.starts[group]; index < input.starts[group + 1]; index++) {
      int row = input.rows[index];
      if (boxedRows.get(row)) {
        accumulator.addValue(argument.getValue(row), !input.table.uncertainRows().isSet(row));
      } else if (nullRows.get(row)) {
        accumulator.addValue(null, true);
      }
    }
    return accumulator;
  }
}
