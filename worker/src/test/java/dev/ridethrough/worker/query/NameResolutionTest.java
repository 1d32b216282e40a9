package dev.ridethrough.worker.query;

import static dev.ridethrough.sqloracle.JobFileTemplate.formatJobFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.sql.JobFileException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries in which flattening makes two different names or constants equal expressions. */
class NameResolutionTest {
  private static final List<List<?>> RECORDS =
      List.of(
          createRecord(1, "/view/a", 500),
          createRecord(2, "/view/a", 503),
          createRecord(3, "/view/a", 503),
          createRecord(1, "/order/a", 503),
          createRecord(2, "/refund/a", 200));

  private static final String COUNTS =
      """
      WITH counts AS (SELECT window_start, window_end, id, tag, COUNT(*) AS n FROM $WINDOW
                      GROUP BY window_start, window_end, id, tag),
           v AS (SELECT * FROM counts WHERE tag = '/view/a'),
           o AS (SELECT * FROM counts WHERE tag = '/order/a'),
           f AS (SELECT * FROM counts WHERE tag = '/refund/a')
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          IF(amount >= 500, 1, 0) | HAVING errors > 2    | [503]=[3]
          amount                  | HAVING errors > 600  | [503]=[1509]
          IF(amount >= 500, 1, 0) | QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY errors DESC) <= 1 | []=[503, 3]
          """)
  void resolvesNameToAliasUnlessGroupByNamesTheColumn(
      String column, String clause, String expectedGroups) {
    String sql =
        """
        SELECT amount, SUM(errors) AS errors FROM (SELECT *, %s AS errors FROM $WINDOW)
        GROUP BY window_end, amount %s
        """
            .formatted(column, clause);

    assertThat(formatResult(sql)).isEqualTo(expectedGroups);
  }

  @Test
  void resolvesNameToColumnThatGroupByNames() {
    assertThat(
            formatResult(
                "SELECT MOD(amount, 2) AS amount, COUNT(*) AS n FROM $WINDOW"
                    + " GROUP BY window_end, MOD(amount, 2) HAVING MOD(amount, 2) = 1"))
        .isEqualTo("[1]=[3]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT 1 AS k, tag, SPLIT_INDEX(tag, '/', 1) AS s FROM $WINDOW WHERE id = 3 GROUP BY window_end, k, tag | [1, /view/a]=[view]
          SELECT 0 AS k, -SUM(id) AS s FROM $WINDOW GROUP BY window_end, ROLLUP(k) | [null, 1]=[-9] [0, 0]=[-9]
          SELECT 1 AS k, 1 AS c FROM $WINDOW GROUP BY window_end, ROLLUP(k) | [null, 1]=[1] [1, 0]=[1]
          SELECT 1 AS k, GROUPING(k) AS g FROM $WINDOW GROUP BY window_end, ROLLUP(k) HAVING k IS NULL | [null, 1]=[1]
          SELECT k, k + 1 AS s FROM (SELECT *, 1 AS k FROM $WINDOW) GROUP BY window_end, ROLLUP(k) | [null, 1]=[null] [1, 0]=[2]
          SELECT CAST(1 AS BIGINT) AS k, SUM(id) * CAST(1 AS BIGINT) AS s FROM $WINDOW GROUP BY window_end, ROLLUP(k) | [null, 1]=[9] [1, 0]=[9]
          SELECT a, b FROM (SELECT *, id AS a, id AS b FROM $WINDOW WHERE id = 3) GROUP BY window_end, ROLLUP(a, b) | [null, null, 3]=[] [3, null, 1]=[] [3, 3, 0]=[]
          SELECT k, id, id + 1 AS s FROM (SELECT *, id + 1 AS k FROM $WINDOW WHERE id = 3) GROUP BY window_end, ROLLUP(k, id) | [null, null, 3]=[null] [4, null, 1]=[null] [4, 3, 0]=[4]
          SELECT k AS j, ROUND(AVG(id), k) AS s FROM (SELECT *, 1 AS k FROM $WINDOW) GROUP BY window_end, k | [1]=[1.8]
          SELECT n FROM (SELECT CAST(window_end AS TIMESTAMP(0)) AS e, COUNT(*) AS n FROM $WINDOW GROUP BY window_end) QUALIFY RANK() OVER (PARTITION BY e ORDER BY n) <= 1 | []=[5]
          SELECT 'a' AS k, COUNT(*) AS n FROM $WINDOW GROUP BY window_end, 'a' | [a]=[5]
          SELECT 1 AS k, window_time AS t FROM $WINDOW GROUP BY window_end, ROLLUP(k) HAVING k IS NULL | [null, 1]=[1970-01-01T00:00:09.999Z]
          SELECT 1 AS k, tag, SPLIT_INDEX(tag, '/', 1) AS s FROM $WINDOW GROUP BY window_end, tag QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, k ORDER BY COUNT(*) DESC) <= 1 | [1]=[/view/a, view]
          SELECT 1 AS k, tag, SPLIT_INDEX(tag, '/', 1) AS s FROM $WINDOW GROUP BY window_end, tag QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY k, tag) <= 1 | []=[1, /order/a, order]
          """)
  void keepsConstantKeyApartFromEqualConstants(String sql, String expectedGroups) {
    assertThat(formatResult(sql)).isEqualTo(expectedGroups);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LEFT | LEFT | COALESCE(o.window_end, f.window_end) IS NULL               | [3]=[1]
          LEFT | LEFT | COALESCE(o.window_end, v.window_end) IS NULL               |
          FULL | FULL | COALESCE(o.window_end, f.window_end) IS NULL               | [3]=[1]
          FULL | FULL | COALESCE(o.window_end, f.window_end, v.window_end) IS NULL |
          """)
  void keepsCoalescedWindowNullIfNoSideHasRow(
      String firstJoin, String secondJoin, String condition, String expectedGroups) {
    String sql =
        COUNTS
            + """
            SELECT v.id, v.n FROM v %s JOIN o ON v.window_end = o.window_end AND v.id = o.id
            %s JOIN f ON COALESCE(v.window_end, o.window_end) = f.window_end AND v.id = f.id
            WHERE %s
            """
                .formatted(firstJoin, secondJoin, condition);

    assertThat(formatResult(sql)).isEqualTo(expectedGroups == null ? "" : expectedGroups);
  }

  @Test
  void joinsNoRowOnCoalescedWindowOfUnmatchedSides() {
    String sql =
        COUNTS
            + """
            SELECT v.id, w.n FROM v LEFT JOIN o ON v.window_end = o.window_end AND v.id = o.id
            LEFT JOIN f ON v.window_end = f.window_end AND v.id = f.id
            JOIN v AS w ON COALESCE(o.window_end, f.window_end) = w.window_end AND v.id = w.id
            """;

    assertThat(formatResult(sql)).isEqualTo("[1]=[1] [2]=[1]");
  }

  @Test
  void groupsByCoalescedWindowOnlyIfItCoversEverySide() {
    String sql =
        COUNTS
            + """
            , j AS (SELECT v.window_end AS ve, o.window_end AS oe, f.window_end AS fe
              FROM v FULL JOIN o ON v.window_end = o.window_end AND v.id = o.id
              FULL JOIN f ON COALESCE(v.window_end, o.window_end) = f.window_end AND v.id = f.id)
            SELECT COUNT(*) AS n FROM j GROUP BY %s
            """;

    assertThat(formatResult(sql.formatted("COALESCE(COALESCE(fe, oe), ve)"))).isEqualTo("[]=[3]");
    assertThatThrownBy(() -> formatResult(sql.formatted("COALESCE(fe, oe)")))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining("COALESCE");
  }

  @Test
  void ranksNullLastInChosenPartitionKey() {
    String jobFile =
        formatJobFile(
                "SELECT tag FROM $WINDOW GROUP BY window_end, tag QUALIFY ROW_NUMBER() OVER"
                    + " (PARTITION BY window_end ORDER BY COUNT(*) DESC, tag NULLS LAST) <= 2")
            .replace("  partition_key: id\n", "");
    List<List<?>> records =
        List.of(createRecord(1, "a", 0), createRecord(2, null, 0), createRecord(3, "c", 0));

    assertThat(formatResult(jobFile, records)).isEqualTo("[]=[a][c]");
  }

  private static List<?> createRecord(long id, String tag, long amount) {
    return Arrays.asList(id, 1000 + id, tag, amount, BigDecimal.ONE, null);
  }

  private static String formatResult(String sql) {
    return formatResult(formatJobFile(sql), RECORDS);
  }

  private static String formatResult(String jobFile, List<List<?>> records) {
    return new InProcessJob(jobFile, records)
        .computeExactResult(0, 0).groups().stream()
            .map(
                group ->
                    group.rows().stream()
                        .map(row -> row.values().toString())
                        .collect(Collectors.joining("", group.key() + "=", "")))
            .collect(Collectors.joining(" "));
  }
}
