package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.expression.Uncertain.Range;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The exact percentiles of each group's weighted values.
 *
 * <p>A percentile is monotonic in each value, and is smallest if the small values have their
 * largest weights and the large ones their smallest. So its lower bound comes from the values'
 * lower bounds under those weights, and its upper bound from the mirror image.
 */
final class GroupPercentiles {
  private final IntervalColumn values;
  private final ColumnType type;
  private final RowGroups groups;
  private final int[] groupStarts;
  private final BitSet unknownGroups = new BitSet();

  /** By row. A NULL value has the weight 0. */
  private final long[] minWeights;

  private final long[] maxWeights;
  private final SortedValues lowerValues;
  private final SortedValues upperValues;

  /** One bound of the values, sorted within each group, with the running totals of the weights. */
  private final class SortedValues {
    final boolean takesUpperBounds;
    final long[] rows;
    final long[] minTotals;
    final long[] maxTotals;

    /** {@code codes} has, by row, a number with the order of the bound. */
    SortedValues(long[] codes, boolean takesUpperBounds) {
      this.takesUpperBounds = takesUpperBounds;
      rows = Arrays.stream(groups.sortRows()).asLongStream().toArray();
      long[] sortedCodes = new long[rows.length];
      Arrays.setAll(sortedCodes, index -> codes[(int) rows[index]]);
      for (int group = 0; group < groups.groupCount(); group++) {
        LongArrays.quickSort(sortedCodes, rows, groupStarts[group], groupStarts[group + 1]);
      }
      minTotals = new long[rows.length + 1];
      maxTotals = new long[rows.length + 1];
      for (int index = 0; index < rows.length; index++) {
        minTotals[index + 1] = minTotals[index] + minWeights[(int) rows[index]];
        maxTotals[index + 1] = maxTotals[index] + maxWeights[(int) rows[index]];
      }
    }

    /**
     * Returns a bound of the value whose rank from 1 is {@code rankByCount} of the group's count.
     * The group must have a certain value.
     */
    Object findValue(int group, LongUnaryOperator rankByCount, boolean isUpperBound) {
      long[] headTotals = isUpperBound ? minTotals : maxTotals;
      long[] tailTotals = isUpperBound ? maxTotals : minTotals;
      int start = groupStarts[group];
      int end = groupStarts[group + 1];
      int low = start;
      int high = end - 1;
      while (low < high) {
        int middle = (low + high) >>> 1;
        long headWeight = headTotals[middle + 1] - headTotals[start];
        long tailWeight = tailTotals[end] - tailTotals[middle + 1];
        if (headWeight > 0 && headWeight >= rankByCount.applyAsLong(headWeight + tailWeight)) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return Objects.requireNonNull(getBound((int) rows[low], takesUpperBounds));
    }
  }

  GroupPercentiles(IntervalTable input, RowGroups groups, Expression value, Expression weight) {
    this.groups = groups;
    int rowCount = input.rowCount();
    values = input.computeColumn(value);
    type = value.type();
    groupStarts = groups.listGroupStarts();
    minWeights = new long[rowCount];
    maxWeights = new long[rowCount];
    LongColumn longs =
        type.kind() == ColumnType.Kind.VARCHAR ? null : values.readLongs(rowCount, type);
    loadWeights(input, weight, longs);
    if (longs != null && longs.unresolvedRows().isEmpty()) {
      lowerValues = new SortedValues(longs.values(), false);
      upperValues = lowerValues;
    } else {
      lowerValues = new SortedValues(rankBounds(false), false);
      upperValues = new SortedValues(rankBounds(true), true);
    }
  }

  IntervalColumn computePercentiles(AggregateCall call) {
    BigDecimal fraction = Objects.requireNonNull(call.fraction());
    @Nullable Object[] results = new Object[groups.groupCount()];
    Arrays.setAll(
        results,
        group ->
            computePercentile(group, fraction, call.kind() == AggregateCall.Kind.PERCENTILE_CONT));
    return group -> results[group];
  }

  private @Nullable Object computePercentile(int group, BigDecimal fraction, boolean interpolates) {
    long minCount =
        lowerValues.minTotals[groupStarts[group + 1]] - lowerValues.minTotals[groupStarts[group]];
    long maxCount =
        lowerValues.maxTotals[groupStarts[group + 1]] - lowerValues.maxTotals[groupStarts[group]];
    if (unknownGroups.get(group) || minCount == 0) {
      return unknownGroups.get(group) || maxCount > 0 ? Uncertain.UNKNOWN : null;
    }
    if (!interpolates) {
      LongUnaryOperator rank = count -> multiplyCount(fraction, count, RoundingMode.CEILING);
      return createInterval(
          lowerValues.findValue(group, rank, false), upperValues.findValue(group, rank, true));
    }
    LongUnaryOperator floorRank =
        count -> multiplyCount(fraction, count - 1, RoundingMode.FLOOR) + 1;
    LongUnaryOperator ceilingRank =
        count -> multiplyCount(fraction, count - 1, RoundingMode.CEILING) + 1;
    BigDecimal lower = (BigDecimal) lowerValues.findValue(group, floorRank, false);
    BigDecimal upper = (BigDecimal) upperValues.findValue(group, ceilingRank, true);
    if (minCount == maxCount) {
      BigDecimal share =
          fraction.multiply(BigDecimal.valueOf(minCount - 1)).remainder(BigDecimal.ONE);
      lower =
          interpolateValues(
              lower, (BigDecimal) lowerValues.findValue(group, ceilingRank, false), share);
      upper =
          interpolateValues(
              (BigDecimal) upperValues.findValue(group, floorRank, true), upper, share);
    }
    return Double.isFinite(lower.doubleValue()) && Double.isFinite(upper.doubleValue())
        ? createInterval(
            Values.fromDouble(lower.doubleValue()), Values.fromDouble(upper.doubleValue()))
        : lower.compareTo(upper) == 0 ? null : Uncertain.UNKNOWN;
  }

  private void loadWeights(IntervalTable input, Expression weight, @Nullable LongColumn longs) {
    IntervalColumn weights = input.computeColumn(weight);
    LongColumn exactWeights = weights.readLongs(minWeights.length, weight.type());
    for (int row = 0; row < minWeights.length; row++) {
      boolean isResolved = longs != null && !longs.unresolvedRows().get(row);
      Object value = isResolved ? null : values.getValue(row);
      if (isResolved ? longs != null && longs.nullRows().get(row) : value == null) {
        continue;
      }
      Object uncertainWeight =
          exactWeights.unresolvedRows().get(row) ? weights.getValue(row) : null;
      if (value instanceof Uncertain.Unknown || uncertainWeight instanceof Uncertain.Unknown) {
        unknownGroups.set(groups.groupOfRow()[row]);
      } else if (uncertainWeight instanceof Range range) {
        minWeights[row] = Math.max(0, range.lower().longValueExact());
        maxWeights[row] = range.upper().longValueExact();
      } else {
        minWeights[row] = exactWeights.values()[row];
        maxWeights[row] = minWeights[row];
      }
      minWeights[row] = input.uncertainRows().isSet(row) ? 0 : minWeights[row];
    }
  }

  private long[] rankBounds(boolean takesUpperBounds) {
    @Nullable Object[] bounds = new Object[minWeights.length];
    Arrays.setAll(bounds, row -> getBound(row, takesUpperBounds));
    Integer[] rows = IntStream.range(0, bounds.length).boxed().toArray(Integer[]::new);
    Arrays.sort(rows, (left, right) -> Values.compareValues(bounds[left], bounds[right]));
    long[] ranks = new long[rows.length];
    for (int rank = 0; rank < rows.length; rank++) {
      ranks[rows[rank]] = rank;
    }
    return ranks;
  }

  private @Nullable Object getBound(int row, boolean takesUpperBound) {
    return switch (values.getValue(row)) {
      case Range range -> takesUpperBound ? range.upper() : range.lower();
      case Uncertain.Unknown _ -> null;
      case null -> null;
      case Object value -> value;
    };
  }

  private static long multiplyCount(BigDecimal fraction, long count, RoundingMode rounding) {
    return fraction.multiply(BigDecimal.valueOf(count)).setScale(0, rounding).longValueExact();
  }

  private static BigDecimal interpolateValues(
      BigDecimal first, BigDecimal second, BigDecimal share) {
    return first.add(second.subtract(first).multiply(share));
  }

  private static Object createInterval(Object lower, Object upper) {
    if (lower instanceof BigDecimal lowerNumber) {
      return new Range(lowerNumber, (BigDecimal) upper).toValue();
    }
    return lower.equals(upper) ? lower : Uncertain.UNKNOWN;
  }
}
