package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.AggregateCall.Kind;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes aggregate calls over the groups of a table. Each output has one row for each group. */
final class GroupAggregator {
  private static final ColumnType BIGINT = ColumnType.of(ColumnType.Kind.BIGINT);
  private static final ColumnType BOOLEAN = ColumnType.of(ColumnType.Kind.BOOLEAN);
  private static final int MAX_LONG_SCALE = 18;

  private final IntervalTable input;
  private final RowGroups groups;
  private final Map<List<Expression>, GroupPercentiles> percentilesByArguments = new HashMap<>();
  private BoxedAggregate.@Nullable GroupedRows groupedRows;

  GroupAggregator(IntervalTable input, RowGroups groups) {
    this.input = input;
    this.groups = groups;
  }

  IntervalColumn computeCall(AggregateCall call) {
    Expression argument = call.arguments().getFirst();
    return switch (call.kind()) {
      case SUM, MIN, MAX ->
          combineValues(call.kind(), input.computeColumn(argument), argument.type());
      case COUNT -> {
        Expression isNull = new Call(Operator.IS_NULL, List.of(argument), BOOLEAN);
        Expression term =
            new Call(
                Operator.CASE,
                List.of(isNull, new Literal("0", BIGINT), new Literal("1", BIGINT)),
                BIGINT);
        yield combineValues(Kind.SUM, input.computeColumn(term), BIGINT);
      }
      case COUNT_DISTINCT -> countDistinctValues(input.computeColumn(argument), argument.type());
      case FIRST_VALUE, LAST_VALUE -> selectValuesByTime(call);
      case PERCENTILE_DISC, PERCENTILE_CONT ->
          percentilesByArguments
              .computeIfAbsent(
                  call.arguments(),
                  _ -> new GroupPercentiles(input, groups, argument, call.arguments().getLast()))
              .computePercentiles(call);
    };
  }

  /** Finds each group's first or last time, and then the extreme of the values at that time. */
  private IntervalColumn selectValuesByTime(AggregateCall call) {
    AggregateCall timeCall = call.createTimeCall();
    Expression value = call.arguments().getFirst();
    Expression time = call.arguments().getLast();
    IntervalTable table =
        input.appendColumns(List.of(computeCall(timeCall).selectRows(groups.groupOfRow())));
    Expression hasTime =
        new Call(
            Operator.EQUAL,
            List.of(time, new Expression.ColumnReference(input.columns().size(), time.type())),
            BOOLEAN);
    Expression candidate =
        new Call(
            Operator.CASE, List.of(hasTime, value, new Literal(null, value.type())), value.type());
    return combineValues(timeCall.kind(), table.computeColumn(candidate), value.type());
  }

  /** Combines the certain longs as primitives, and only the other rows as objects. */
  private IntervalColumn combineValues(Kind kind, IntervalColumn column, ColumnType type) {
    LongColumn totals = new LongColumn(new long[groups.groupCount()]);
    totals.nullRows().set(0, groups.groupCount());
    BitSet otherRows = BitSet.valueOf(input.uncertainRows().getWords(0));
    BitSet nullRows = new BitSet();
    if (type.kind() == ColumnType.Kind.VARCHAR || type.scale() > MAX_LONG_SCALE) {
      otherRows.set(0, input.rowCount());
    } else {
      LongColumn longs = column.readLongs(input.rowCount(), type);
      otherRows.or(longs.unresolvedRows().get(0, input.rowCount()));
      nullRows = longs.nullRows().get(0, input.rowCount());
      nullRows.andNot(otherRows);
      combineLongs(kind, longs.values(), nullRows, otherRows, totals);
    }
    IntervalColumn primitiveTotals = IntervalColumn.fromLongs(totals, type, IntervalColumn.NULLS);
    if (otherRows.isEmpty()) {
      return primitiveTotals;
    }
    if (groupedRows == null) {
      groupedRows =
          new BoxedAggregate.GroupedRows(input, groups.sortRows(), groups.listGroupStarts());
    }
    return new BoxedAggregate(kind, groupedRows, column, otherRows, nullRows, primitiveTotals);
  }

  /** Adds to {@code otherRows} each row that would make its sum overflow. */
  private void combineLongs(
      Kind kind, long[] values, BitSet nullRows, BitSet otherRows, LongColumn output) {
    boolean skipsRows = !nullRows.isEmpty() || !otherRows.isEmpty();
    boolean[] hasValue = new boolean[groups.groupCount()];
    int[] groupOfRow = groups.groupOfRow();
    long[] totals = output.values();
    for (int row = 0; row < groupOfRow.length; row++) {
      if (skipsRows && (nullRows.get(row) || otherRows.get(row))) {
        continue;
      }
      int group = groupOfRow[row];
      long value = values[row];
      long total = totals[group];
      if (kind != Kind.SUM) {
        totals[group] =
            !hasValue[group]
                ? value
                : kind == Kind.MIN ? Math.min(total, value) : Math.max(total, value);
      } else if (((total ^ (total + value)) & (value ^ (total + value))) < 0) {
        otherRows.set(row);
      } else {
        totals[group] = total + value;
      }
      hasValue[group] = true;
    }
    for (int group = 0; group < hasValue.length; group++) {
      output.nullRows().set(group, !hasValue[group]);
    }
  }

  /** An uncertain value may equal another one, or differ from all. */
  private IntervalColumn countDistinctValues(IntervalColumn column, ColumnType type) {
    int rowCount = input.rowCount();
    BitSet uncertainValues = new BitSet();
    BitSet nullRows = new BitSet();
    LongColumn longs =
        type.kind() == ColumnType.Kind.VARCHAR ? null : column.readLongs(rowCount, type);
    for (int row = 0; row < rowCount; row++) {
      if (longs == null || longs.unresolvedRows().get(row)) {
        Object value = column.getValue(row);
        uncertainValues.set(row, value instanceof Uncertain);
        nullRows.set(row, value == null);
      } else if (longs.nullRows().get(row)) {
        nullRows.set(row);
      }
    }
    IntervalColumn exactValues =
        uncertainValues.isEmpty()
            ? column
            : row -> uncertainValues.get(row) ? null : column.getValue(row);
    RowGroups pairs = groups.splitGroups(RowGroups.fromColumn(exactValues, type, rowCount));
    boolean[] isPossible = new boolean[pairs.groupCount()];
    boolean[] isCertain = new boolean[pairs.groupCount()];
    long[] lowers = new long[groups.groupCount()];
    long[] uppers = new long[groups.groupCount()];
    for (int row = 0; row < rowCount; row++) {
      int group = groups.groupOfRow()[row];
      int pair = pairs.groupOfRow()[row];
      if (uncertainValues.get(row)) {
        uppers[group]++;
      } else if (!nullRows.get(row)) {
        uppers[group] += isPossible[pair] ? 0 : 1;
        isPossible[pair] = true;
        if (!isCertain[pair] && !input.uncertainRows().isSet(row)) {
          lowers[group]++;
          isCertain[pair] = true;
        }
      }
    }
    return group ->
        new Uncertain.Range(BigDecimal.valueOf(lowers[group]), BigDecimal.valueOf(uppers[group]))
            .toValue();
  }
}
