package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.expression.Uncertain.Range;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.core.time.TimeRange;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drops the rows that certainly follow {@code limit} certain rows of their group. A <em>score</em>
 * is the stored sort key, complemented if it is ascending, so that larger is always better.
 */
record TopCandidatesOperator(
    List<Expression> partitionKeys, SortKey sortKey, boolean countsDistinctValues, int limit)
    implements TableOperator {
  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    IntervalTable input = inputs.getFirst();
    ColumnType type = sortKey.expression().type();
    if (type.kind() == ColumnType.Kind.VARCHAR) {
      return input;
    }
    IntervalColumn column = input.computeColumn(sortKey.expression());
    LongColumn longs = column.readLongs(input.rowCount(), type);
    long complement = sortKey.descending() ? 0 : -1;
    long[] minScores = new long[input.rowCount()];
    Arrays.setAll(minScores, row -> longs.values()[row] ^ complement);
    long[] maxScores = longs.unresolvedRows().isEmpty() ? minScores : minScores.clone();
    BitSet ignoredRows = BitSet.valueOf(input.uncertainRows().getWords(0));
    longs.nullRows().get(0, input.rowCount()).stream()
        .forEach(
            row -> {
              ignoredRows.set(row);
              maxScores[row] = sortKey.nullsFirst() ? Long.MAX_VALUE : Long.MIN_VALUE;
            });
    longs.unresolvedRows().get(0, input.rowCount()).stream()
        .forEach(
            row -> {
              long[] scores = encodeScores(column.getValue(row), complement);
              // Intervals with different bounds may hold the same value.
              ignoredRows.set(
                  row,
                  input.uncertainRows().isSet(row) || countsDistinctValues || scores.length == 0);
              minScores[row] = scores.length == 0 ? 0 : scores[0];
              maxScores[row] = scores.length == 0 ? Long.MAX_VALUE : scores[1];
            });
    RowGroups groups = RowGroups.fromKeys(input, partitionKeys);
    long[] thresholds = findThresholds(groups, minScores, ignoredRows);
    return input.keepRows(
        IntStream.range(0, input.rowCount())
            .filter(row -> maxScores[row] >= thresholds[groups.groupOfRow()[row]])
            .toArray());
  }

  /** Returns each group's score at the rank {@code limit}, or Long.MIN_VALUE if it has none. */
  private long[] findThresholds(RowGroups groups, long[] scores, BitSet ignoredRows) {
    int[] rows = groups.sortRows();
    int[] starts = groups.listGroupStarts();
    long[] thresholds = new long[groups.groupCount()];
    LongHeapPriorityQueue bestScores = new LongHeapPriorityQueue();
    for (int group = 0; group < thresholds.length; group++) {
      LongOpenHashSet addedScores = countsDistinctValues ? new LongOpenHashSet() : null;
      bestScores.clear();
      for (int index = starts[group]; index < starts[group + 1]; index++) {
        long score = scores[rows[index]];
        if ((bestScores.size() < limit || score > bestScores.firstLong())
            && !ignoredRows.get(rows[index])
            && (addedScores == null || addedScores.add(score))) {
          bestScores.enqueue(score);
          if (bestScores.size() > limit) {
            bestScores.dequeueLong();
          }
        }
      }
      thresholds[group] = bestScores.size() < limit ? Long.MIN_VALUE : bestScores.firstLong();
    }
    return thresholds;
  }

  /** Returns the lowest and highest score of an interval, or nothing if it has none in longs. */
  private long[] encodeScores(@Nullable Object value, long complement) {
    try {
      if (value instanceof Range range) {
        long first = Values.encodeLong(range.lower(), sortKey.expression().type()) ^ complement;
        long second = Values.encodeLong(range.upper(), sortKey.expression().type()) ^ complement;
        return new long[] {Math.min(first, second), Math.max(first, second)};
      }
    } catch (ArithmeticException _) {
      // A bound beyond 64 bits keeps its row.
    }
    return new long[0];
  }
}
