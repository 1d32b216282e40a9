package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.sqloracle.JobFileTemplate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobDefinitionTest {
  private static final String WINDOW =
      "TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))";
  private static final String SUMS = "SELECT SUM(id) FROM " + WINDOW + " GROUP BY window_end";
  private static final ClusterSize CLUSTER_SIZE = new ClusterSize(3, 3);
  private static final int LINE_NUMBER = 42;

  /** A definition without a syntax: {@code content} is a Map or a String. */
  private record MapValue(Object content) implements DefinitionValue {
    @Override
    public SourceLocation getLocation() {
      return new SourceLocation("", LINE_NUMBER);
    }

    @Override
    public boolean isMapping() {
      return content instanceof Map;
    }

    @Override
    public boolean isList() {
      return false;
    }

    @Override
    public boolean isEmptyText() {
      return content.equals("");
    }

    @Override
    public Map<String, DefinitionValue> readEntries() {
      Map<String, DefinitionValue> entries = new TreeMap<>();
      ((Map<?, ?>) content).forEach((key, value) -> entries.put((String) key, new MapValue(value)));
      return entries;
    }

    @Override
    public List<DefinitionValue> readElements() {
      throw createError("expected a list");
    }

    @Override
    public String readText() {
      return (String) content;
    }

    @Override
    public DefinitionValue.SqlText readSql() {
      return new DefinitionValue.SqlText(readText(), LINE_NUMBER, null);
    }
  }

  private static JobDefinition createDefinition(String sql, String errorBudget) {
    Map<String, Object> source =
        Map.of(
            "name",
            "events",
            "columns",
            Map.of("id", "BIGINT", "ts", "TIMESTAMP"),
            "partition_key",
            "id",
            "event_time",
            "ts");
    return new JobDefinition(
        "script",
        new MapValue(
            Map.of(
                "name",
                "test",
                "source",
                source,
                "error_budget",
                errorBudget,
                "queries",
                Map.of("q0", Map.of("sql", sql)))),
        List.of());
  }

  @Test
  void plansAndUpdatesJobWithoutYaml() {
    JobDefinition definition = createDefinition(SUMS, "0");

    JobPlan plan = JobPlanner.planJob(definition, CLUSTER_SIZE);
    JobUpdate update =
        UpdatePlanner.planUpdate(definition, plan, createDefinition(SUMS, "1%"), Set.of());

    assertThat(plan.queries()).isEqualTo(JobFiles.planQueries(SUMS).queries());
    assertThat(update.sourceText()).isEqualTo("script");
    assertThat(update.changes())
        .containsExactly(new JobChange(JobChange.Kind.ERROR_BUDGET, "q0", "0", "1%", 0));
  }

  @Test
  void locatesSqlErrorInSourceText() {
    JobDefinition definition = createDefinition(SUMS + "\nHAVING MAX(price) > 0", "0");

    assertThatThrownBy(() -> JobPlanner.planJob(definition, CLUSTER_SIZE))
        .hasMessageStartingWith("line 43: query q0: the column price does not exist");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SUM(id)      | SUM(id                     | SYNTAX_ERROR     | 42601
          SUM(id)      | SUM(price)                 | COLUMN_NOT_FOUND | 42703
          SUM(id)      | SUM(tag)                   | TYPE_MISMATCH    | 42804
          SUM(id)      | id                         | INVALID_GROUPING | 42803
          SUM(id)      | SUM(id) AS a, MAX(id) AS a | DUPLICATE_COLUMN | 42701
          SUM(id)      | SUM(DISTINCT id)           | NOT_SUPPORTED    | 0A000
          TABLE events | TABLE orders               | TABLE_NOT_FOUND  | 42P01
          (ts)         | (id)                       | INVALID_WINDOW   | 42P20
          name: test   | title: test                | INVALID_SETTING  | 22023
          """)
  void reportsErrorCode(
      String text, String newText, SqlErrorCode expectedCode, String expectedSqlState) {
    String file = JobFileTemplate.formatJobFile(SUMS).replace(text, newText);

    assertThatThrownBy(() -> JobFiles.planFile(file))
        .isInstanceOfSatisfying(
            JobFileException.class,
            error ->
                assertThat(error.getErrorCode())
                    .isEqualTo(expectedCode)
                    .returns(expectedSqlState, SqlErrorCode::getSqlState));
  }
}
