package dev.ridethrough.worker.state.operator;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.partial.PartialMerger;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A boxed copy of the table of a merged reduction, with unscaled numbers. It lists every key of the
 * exact table, except that a ranking lists each group's first members by their pessimistic bound.
 * Key values are Long, String or null.
 *
 * @param unlistedBounds for an approximate ranking, by group key: the most favorable value that an
 *     unlisted member can have (an upper bound if descending, else a lower bound)
 */
public record ReducedTable(List<Row> rows, Map<List<@Nullable Object>, BigInteger> unlistedBounds) {
  /** A key and its measures, or its distinct count. A null value is a certain SQL NULL. */
  public record Row(List<@Nullable Object> key, List<@Nullable Interval> values) {}

  public static ReducedTable fromMerger(PartialMerger merger) {
    Reduction reduction = merger.getReduction();
    int groupCount = merger.getSchema().groupTypes().size();
    boolean isCount = reduction instanceof Reduction.DistinctCount;
    int keyCount = groupCount + (isCount ? 0 : merger.getSchema().memberTypes().size());
    IntervalTable table =
        merger.buildTable(
            new PlanNode.Exchange(
                new PlanNode.AggregateScan(reduction.aggregationIndex()),
                reduction,
                listReferences(keyCount),
                listReferences(isCount ? 1 : merger.getMeasureCount())));
    ReducedTable copy = new ReducedTable(new ArrayList<>(), new HashMap<>());
    for (int row = 0; row < table.rowCount(); row++) {
      List<@Nullable Object> values =
          table.listValues(IntMapping.createIdentity(table.columns().size()), row);
      List<@Nullable Object> key = values.subList(0, keyCount);
      key.replaceAll(
          value -> value instanceof BigDecimal number ? (Object) number.longValueExact() : value);
      copy.rows.add(
          new Row(key, values.stream().skip(keyCount).map(ReducedTable::convertValue).toList()));
      if (table.unlistedBounds().getValue(row) instanceof BigDecimal bound) {
        copy.unlistedBounds.put(key.subList(0, groupCount), bound.toBigIntegerExact());
      }
    }
    return copy;
  }

  private static List<Expression.ColumnReference> listReferences(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index -> new Expression.ColumnReference(index, ColumnType.of(ColumnType.Kind.BIGINT)))
        .toList();
  }

  private static @Nullable Interval convertValue(@Nullable Object value) {
    if (value == null) {
      return null;
    }
    Uncertain.Range range = Uncertain.Range.fromValue(value);
    return new Interval(range.lower().toBigIntegerExact(), range.upper().toBigIntegerExact());
  }
}
