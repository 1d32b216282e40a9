package dev.ridethrough.worker.state.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.Reduction;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Computes an aggregation from boxed rows, and checks a {@link ReducedTable} against it. */
public final class ReferenceModel {
  private final AggregationPlan aggregation;

  /** By group key, then member key: the measures, null for NULL. */
  private final Map<List<Object>, Map<List<Object>, BigInteger[]>> groups = new LinkedHashMap<>();

  public ReferenceModel(AggregationPlan aggregation) {
    this.aggregation = aggregation;
  }

  public void addRow(List<Object> row) {
    Integer filter = aggregation.filterColumnIndex();
    if (filter != null && !Long.valueOf(1).equals(row.get(filter))) {
      return;
    }
    BigInteger[] values =
        groups
            .computeIfAbsent(
                selectColumns(row, aggregation.groupColumnIndexes()), _ -> new LinkedHashMap<>())
            .computeIfAbsent(
                selectColumns(row, aggregation.memberColumnIndexes()),
                _ -> new BigInteger[aggregation.measures().size()]);
    for (int index = 0; index < values.length; index++) {
      Measure measure = aggregation.measures().get(index);
      Object cell = measure.columnIndex() == null ? 1L : row.get(measure.columnIndex());
      Object input =
          measure.kind() == Measure.Kind.COUNT ? (Object) (cell == null ? 0L : 1L) : cell;
      if (input != null) {
        BigInteger value = computeTerm(measure.kind(), BigInteger.valueOf((Long) input));
        values[index] =
            values[index] == null
                ? value
                : switch (measure.kind()) {
                  case SUM, COUNT, SQUARE_SUM_LOW, SQUARE_SUM_HIGH -> values[index].add(value);
                  case MIN -> values[index].min(value);
                  case MAX -> values[index].max(value);
                  default -> throw new AssertionError(measure);
                };
      }
    }
  }

  private static BigInteger computeTerm(Measure.Kind kind, BigInteger value) {
    BigInteger low = BigInteger.valueOf(value.pow(2).longValue());
    return switch (kind) {
      case SQUARE_SUM_LOW -> low;
      case SQUARE_SUM_HIGH -> value.pow(2).subtract(low).shiftRight(Long.SIZE);
      default -> value;
    };
  }

  public void checkTable(Reduction reduction, ReducedTable table, boolean exact) {
    if (reduction instanceof Reduction.MergedTopMembers merged) {
      checkTable(merged.createRanking(), table, exact);
      return;
    }
    int groupColumnCount = aggregation.groupColumnIndexes().size();
    Map<List<Object>, List<ReducedTable.Row>> rowsByGroup =
        table.rows().stream()
            .collect(Collectors.groupingBy(row -> row.key().subList(0, groupColumnCount)));
    assertThat(rowsByGroup.keySet()).isEqualTo(groups.keySet());
    if (exact) {

      assertThat(table.unlistedBounds()).isEmpty();
    }
    groups.forEach(
        (group, members) -> {
          List<ReducedTable.Row> rows = rowsByGroup.get(group);
          if (!(reduction instanceof Reduction.TopMembers ranking)) {
            long count = members.keySet().stream().filter(member -> !member.contains(null)).count();
            assertThat(rows).hasSize(1);
            checkValues(
                rows.getFirst(),
                reduction instanceof Reduction.AllKeys
                    ? members.get(List.of())
                    : new BigInteger[] {BigInteger.valueOf(count)},
                exact);
          } else {
            checkRanking(ranking, members, rows, table.unlistedBounds().get(group), exact);
          }
        });
  }

  private void checkRanking(
      Reduction.TopMembers ranking,
      Map<List<Object>, BigInteger[]> members,
      List<ReducedTable.Row> rows,
      BigInteger unlistedBound,
      boolean exact) {
    int measure = ranking.measureIndex();
    Comparator<BigInteger> valueOrder =
        Comparator.nullsLast(
            ranking.descending()
                ? Comparator.<BigInteger>reverseOrder()
                : Comparator.<BigInteger>naturalOrder());
    List<List<Object>> expectedOrder =
        members.keySet().stream()
            .sorted(
                Comparator.comparing(
                        (List<Object> member) -> members.get(member)[measure], valueOrder)
                    .thenComparing(ReferenceModel::compareKeys))
            .toList();
    List<List<Object>> listed =
        rows.stream()
            .map(
                row -> row.key().subList(aggregation.groupColumnIndexes().size(), row.key().size()))
            .toList();
    assertThat(listed).hasSize(Math.min(ranking.limit(), members.size())).doesNotHaveDuplicates();
    if (exact) {
      assertThat(listed).isEqualTo(expectedOrder.subList(0, listed.size()));
    }
    for (int index = 0; index < rows.size(); index++) {
      checkValues(rows.get(index), members.get(listed.get(index)), exact);
    }
    Interval last = rows.getLast().values().get(measure);
    BigInteger lastBound =
        last == null ? null : ranking.descending() ? last.lowerBound() : last.upperBound();
    BigInteger limit = valueOrder.compare(lastBound, unlistedBound) < 0 ? lastBound : unlistedBound;
    expectedOrder.stream()
        .filter(member -> !listed.contains(member))
        .findFirst()
        .ifPresent(
            best ->
                assertThat(valueOrder.compare(members.get(best)[measure], limit))
                    .as("unlisted member=%s against bound=%s", best, limit)
                    .isNotNegative());
  }

  private static void checkValues(ReducedTable.Row row, BigInteger[] expected, boolean exact) {
    assertThat(row.values()).hasSize(expected.length);
    for (int index = 0; index < expected.length; index++) {
      Interval interval = row.values().get(index);
      if (expected[index] == null || exact) {
        assertThat(interval)
            .isEqualTo(
                expected[index] == null ? null : new Interval(expected[index], expected[index]));
      } else {
        assertThat(expected[index]).isBetween(interval.lowerBound(), interval.upperBound());
      }
    }
  }

  private static int compareKeys(List<Object> left, List<Object> right) {
    Comparator<Object> order =
        Comparator.nullsFirst(
            (first, second) ->
                first instanceof Long number
                    ? number.compareTo((Long) second)
                    : Arrays.compareUnsigned(
                        ((String) first).getBytes(StandardCharsets.UTF_8),
                        ((String) second).getBytes(StandardCharsets.UTF_8)));
    return Arrays.compare(left.toArray(), right.toArray(), order);
  }

  private static List<Object> selectColumns(List<Object> row, List<Integer> columns) {
    return columns.stream().map(row::get).toList();
  }
}
