package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.sqloracle.JobFileTemplate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TableJoinTest {
  private static final String TABLES =
      """
      tables:
        items: {columns: {id: BIGINT, kind_id: INT, factor: INT}, primary_key: id}
        kinds: {columns: {kind_id: INT, label: VARCHAR}, primary_key: kind_id}
      """;
  private static final String QUERY =
      "SELECT window_start, window_end, SUM(e.amount * i.factor) AS total FROM $WINDOW AS e %s"
          + " GROUP BY window_start, window_end";
  private static final String ITEMS_JOIN = "JOIN items AS i ON e.id = i.id";

  @Test
  void partitionsOnlyTheTableThatJoinsThePartitionKey() {
    JobPlan plan =
        JobFiles.planFile(
            formatFile(
                ITEMS_JOIN
                    + " LEFT JOIN kinds AS k ON i.kind_id = k.kind_id WHERE k.label <> 'a'"));

    assertThat(plan.tables()).extracting(TablePlan::partitioned).containsExactly(true, false);
    assertThat(
            JobFiles.planFile(formatFile("JOIN items AS i ON e.amount = i.id"))
                .tables()
                .getFirst()
                .partitioned())
        .isFalse();
  }

  @Test
  void plansJoinWithoutSystemTimeLikeJoinWithIt() {
    assertThat(
            JobFiles.planFile(
                formatFile("JOIN items FOR SYSTEM_TIME AS OF e.ts AS i ON i.id = e.id")))
        .isEqualTo(JobFiles.planFile(formatFile(ITEMS_JOIN)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          JOIN items AS i ON e.amount = i.kind_id                          | primary key
          JOIN items AS i ON e.id < i.id                                   | primary key
          RIGHT JOIN items AS i ON e.id = i.id                             | write [LEFT] JOIN
          JOIN items FOR SYSTEM_TIME AS OF e.window_end AS i ON e.id = i.id | SYSTEM_TIME
          """)
  void refusesJoinWithItsReason(String join, String reason) {
    assertThatThrownBy(() -> JobFiles.planFile(formatFile(join)))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SUM(1 / e.amount) | WHERE i.kind_id = 1
          SUM(1 / e.amount) |
          SUM(1 / e.amount) | WHERE (i.kind_id = 1 AND e.amount > 0) OR (i.kind_id = 2 AND e.amount > 9)
          SUM(e.amount + 1) | WHERE i.kind_id = 1 AND CAST(e.tag AS INT) > 5
          """)
  void rejectsNoRecordThatConditionOnTableMayExclude(String aggregate, String where) {
    String sql =
        "SELECT %s AS total FROM $WINDOW AS e %s %s GROUP BY window_end"
            .formatted(aggregate, ITEMS_JOIN, where == null ? "" : where);
    JobPlan plan = JobFiles.planFile(JobFileTemplate.formatJobFile(sql) + TABLES);
    RowBatch rows =
        RowBatch.fromRows(plan, List.of(Arrays.asList(1L, 1000L, "open", 0L, null, null)));

    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);

    assertThat(rows.listRejections()).isEmpty();
    assertThat(rows.listWarnings()).singleElement().asString().contains("is NULL");
  }

  @Test
  @ExpectedToFail(
      "the gateway has no table, and a NULL would hide the overflow in a matching record")
  void rejectsNoOverflowThatConditionOnTableMayExclude() {
    JobPlan plan =
        JobFiles.planFile(formatFile(ITEMS_JOIN).replace("e.amount * i.factor", "e.amount * 2"));
    RowBatch rows =
        RowBatch.fromRows(plan, List.of(Arrays.asList(1L, 1000L, "", Long.MAX_VALUE, null, null)));

    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);

    assertThat(rows.listRejections()).isEmpty();
  }

  @Test
  void refusesUpdateOfTheColumnsOfTable() {
    String text = formatFile(ITEMS_JOIN);

    assertThatThrownBy(
            () ->
                UpdatePlanner.planUpdate(
                    text,
                    JobFiles.planFile(text),
                    text.replace("factor: INT", "factor: BIGINT"),
                    Set.of()))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining("items");
  }

  private static String formatFile(String join) {
    return JobFileTemplate.formatJobFile(QUERY.formatted(join)) + TABLES;
  }
}
