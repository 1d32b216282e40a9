package dev.ridethrough.worker.query;

import static dev.ridethrough.sqloracle.JobFileTemplate.formatJobFile;
import static dev.ridethrough.worker.query.TestPlans.planFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.sql.JobFileException;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query means what its text says, or is refused. */
class QueryTextTest {
  private static String formatFilter(String condition) {
    return formatJobFile(
        "SELECT COUNT(*) AS n FROM $WINDOW WHERE "
            + condition
            + "\nGROUP BY window_start, window_end");
  }

  private static String formatSelect(String item) {
    return formatJobFile("SELECT " + item + "\nFROM $WINDOW GROUP BY window_start, window_end")
        .replace("order: INT", "unknown: INT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sql: >", "sql: >-", "sql:", "sql: &query >"})
  void foldsALiteralThatYamlWraps(String header) {
    String file =
        formatFilter("tag = 'New\nYork' OR tag = 'it''s  a\nlong\nname'").replace("sql: >", header);
    String expected = formatFilter("tag = 'New York' OR tag = 'it''s  a long name'");

    assertThat(planFile(file)).isEqualTo(planFile(expected));
    assertThat(planFile(file.replace("\n", "\r\n"))).isEqualTo(planFile(expected));
  }

  @Test
  void removesTheIndentationFromALiteralWithALineBreak() {
    String file = formatFilter("tag = 'New\nYork'").replace("sql: >", "sql: |");

    assertThat(planFile(file).derivedColumns().getFirst().expression().toString())
        .contains("New\nYork");
  }

  @Test
  void refusesACommentThatYamlMayHaveWrapped() {
    String file =
        formatJobFile(
            "SELECT COUNT(*) AS n FROM $WINDOW GROUP BY window_start, window_end -- without\n"
                + "HAVING n > 5");

    assertThatThrownBy(() -> planFile(file)).hasMessageContaining("write 'sql: |'");
    assertThatThrownBy(() -> planFile(file.replace('\n', '\r')))
        .hasMessageContaining("write 'sql: |'");
    assertThatThrownBy(() -> planFile(file.replace("sql: >", "sql: &query # a > b\n     >")))
        .hasMessageContaining("write 'sql: |'");
    assertThat(planFile(formatFilter("id > 1 -- it's a comment")))
        .isEqualTo(planFile(formatFilter("id > 1")));
  }

  @ParameterizedTest
  @CsvSource({
    "SUM(unknown) AS n, `unknown`",
    "SUM(amount) // 1000 AS n, //",
    "SUM(amount) / 1_000, 1_000",
    "SUM(amount) * 0x10, 0x10",
    "100. * SUM(amount) / COUNT(*) AS n, 100.0",
    "COUNT(*) FILTER (WHERE ts >= TIMESTAMP '2027-01-01 10:20:30.5001') AS n, millisecond",
    "COUNT(*) FILTER (WHERE tag NOT LIKE 'a\\_b') AS n, escape character",
    "COUNT(*) FILTER (WHERE tag LIKE /* note */ 'a\\_b') AS n, escape character",
    "COUNT(*) FILTER (WHERE tag LIKE 'it''s\\%') AS n, escape character",
    "SUM(amount) / 1.5k, 5k",
    "SUM(amount) / 1e, 1e"
  })
  void refusesATokenThatCalciteReadsDifferently(String item, String expected) {
    assertThatThrownBy(() -> planFile(formatSelect(item)))
        .isInstanceOf(JobFileException.class)
        .hasMessageContainingAll("not supported", expected);
  }

  @Test
  void acceptsUnambiguousFormsOfRefusedTokens() {
    String condition =
        "tag LIKE 'C:\\' || '%' AND ts < TIMESTAMP '2027-01-01 10:20:30.500000' AND amount > 1.e3";
    assertThat(planFile(formatFilter(condition)).queries()).hasSize(1);
  }

  @Test
  void updatesAStoredJobWithABackslashPatternAsTheErrorSuggests() {
    String stored = formatFilter("tag LIKE 'C:\\%'");
    String corrected = formatFilter("tag LIKE ('C:\\%')");

    assertThatThrownBy(() -> planFile(stored)).hasMessageContaining("in parentheses");
    assertThat(UpdatePlanner.planUpdate(stored, planFile(corrected), corrected, Set.of()).changes())
        .isEmpty();
  }

  @Test
  void updatesAStoredJobWhoseTextIsNowRefused() {
    String stored = formatSelect("SUM(`unknown`) / 1.5e+3 AS n // comment");
    String corrected = stored.replace("//", "--");

    assertThat(UpdatePlanner.planUpdate(stored, planFile(corrected), corrected, Set.of()).changes())
        .isEmpty();
    assertThatThrownBy(
            () -> UpdatePlanner.planUpdate(corrected, planFile(corrected), stored, Set.of()))
        .hasMessageContaining("'//'");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '~',
      value = {
        "tag = 'on' AND id / amount > 1, 0",
        "id > 0 AND (tag = 'on' AND id / amount > 1 OR id = 1), 0",
        "tag = 'on' OR id / amount > 1, 1",
        "id / amount > 1 AND tag = 'on', 1"
      })
  void protectsAnExpressionByANullLeftSideOfAnd(String condition, int expectedRejectionCount) {
    InProcessJob job =
        new InProcessJob(
            formatFilter(condition), List.of(Arrays.asList(1L, 1000L, null, 0L, null, null)));

    assertThat(job.listRejections()).hasSize(expectedRejectionCount);
  }

  @Test
  void readsASupplementaryCharacterAtAnyOffset() {
    String file = formatFilter("id > 1");
    String comment = Character.toString(0x1F50C).repeat(2_000) + "\n";

    assertThat(planFile("#" + comment + file).queries()).isEqualTo(planFile(file).queries());
    assertThat(planFile("# " + comment + file).queries()).isEqualTo(planFile(file).queries());
  }

  @Test
  void refusesAnOverlongTimestampPattern() {
    String file =
        formatFilter("id > 1")
            .replace(
                "  event_time:",
                "  timestamp_format: yyyy" + "+0".repeat(3_000) + "\n  event_time:");

    assertThatThrownBy(() -> planFile(file)).hasMessageContaining("exceeds 1000 characters");
  }
}
