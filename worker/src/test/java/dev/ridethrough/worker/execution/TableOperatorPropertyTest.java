package dev.ridethrough.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Widening an operator's input never excludes the exact output. */
class TableOperatorPropertyTest extends RandomTables {
  @Test
  void filterContainsExactOutput() {
    checkSeeds(() -> checkUnaryOperator(new FilterOperator(generateCondition(2))));
  }

  @Test
  void projectionContainsExactOutput() {
    checkSeeds(
        () ->
            checkUnaryOperator(
                new ProjectOperator(
                    List.of(referToColumn(ID), generateNumber(3), generateCondition(2)))));
  }

  @Test
  void windowBoundsContainExactOutput() {
    checkSeeds(() -> checkUnaryOperator(new WindowBoundsOperator()));
  }

  @Test
  void oneToOneJoinContainsExactOutput() {
    checkSeeds(
        () -> {
          List<List<Object>> left = generateRows();
          List<List<Object>> right = new ArrayList<>();
          List<List<Object>> expectedRows = new ArrayList<>();
          for (List<Object> row : left) {
            right.add(Arrays.asList(row.get(ID), row.get(GROUP), generateMeasure()));
            expectedRows.add(new ArrayList<>(row));
            expectedRows.getLast().add(right.getLast().get(MEASURE));
          }
          Collections.shuffle(right, random);
          List<IntervalTable> inputs =
              List.of(createTable(widenMeasures(left)), createTable(widenMeasures(right)));

          checkContainsRows(new OneToOneJoinOperator(2).computeTable(inputs, WINDOW), expectedRows);
        });
  }

  @Test
  void topNContainsExactValueOfEachRank() {
    checkSeeds(
        () -> {
          SortKey key =
              new SortKey(referToColumn(MEASURE), random.nextBoolean(), random.nextBoolean());
          int limit = random.nextInt(1, 4);
          List<List<Object>> rows = generateRows();
          TableOperator operator =
              new TopNOperator(
                  List.of(GROUP), List.of(key, new SortKey(referToColumn(ID), false, true)), limit);
          Comparator<BigDecimal> order =
              key.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
          Map<Object, List<List<Object>>> rankings =
              rows.stream()
                  .sorted(
                      Comparator.comparing(
                          row -> (BigDecimal) row.get(MEASURE),
                          key.nullsFirst()
                              ? Comparator.nullsFirst(order)
                              : Comparator.nullsLast(order)))
                  .collect(Collectors.groupingBy(row -> row.get(GROUP)));

          assertThat(listRows(operator.computeTable(List.of(createTable(rows)), WINDOW)))
              .map(row -> row.subList(0, COLUMN_COUNT))
              .containsExactlyInAnyOrderElementsOf(
                  rankings.values().stream()
                      .flatMap(ranking -> ranking.stream().limit(limit))
                      .toList());
          checkRankings(operator.computeTable(List.of(widenTable(rows)), WINDOW), rankings, limit);
        });
  }

  private void checkRankings(
      IntervalTable output, Map<Object, List<List<Object>>> rankings, int limit) {
    Map<Object, List<List<Object>>> groups =
        listRows(output).stream().collect(Collectors.groupingBy(row -> row.get(GROUP)));
    for (int row = 0; row < output.rowCount(); row++) {
      assertThat(
              output.uncertainRows().isSet(row)
                  || rankings.containsKey(output.getValue(GROUP, row)))
          .isTrue();
    }
    rankings.forEach(
        (group, ranking) -> {
          List<List<Object>> rows = groups.get(group);
          if (Uncertain.UNKNOWN.equals(rows.getFirst().get(RANKED_VALUE))) {
            return;
          }
          assertThat(rows).hasSize(Math.min(limit, ranking.size()));
          for (int index = 0; index < rows.size(); index++) {
            List<Object> row = rows.get(index);
            List<Object> member = findRow(ranking, row.get(ID)).orElseThrow();
            checkContainsValues(row.subList(0, COLUMN_COUNT), member);
            checkContainsValue(row.get(RANKED_VALUE), member.get(MEASURE));
            checkContainsValue(row.get(RANKED_VALUE), ranking.get(index).get(MEASURE));
          }
        });
  }
}
