package dev.ridethrough.sql;

import static dev.ridethrough.sql.JobFiles.planQueries;
import static dev.ridethrough.sqloracle.JobFileTemplate.FIRST_SQL_LINE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusedSqlTest {
  private static void assertRefused(String sql, String expectedCause) {
    assertThatThrownBy(() -> planQueries(sql))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining("query q0: ")
        .hasMessageContaining(expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          COVAR_POP(amount, id)                  | COVAR_POP is not supported
          STDDEV(tag)                            | STDDEV expects a number
          VARIANCE(DISTINCT amount)              | VARIANCE(DISTINCT ...) is not supported
          LISTAGG(tag)                           | LISTAGG is not supported
          APPROX_COUNT_DISTINCT(id)              | APPROX_COUNT_DISTINCT is not supported
          PERCENTILE_CONT(1.5) WITHIN GROUP (ORDER BY amount) | a constant from 0 to 1
          SUM(id) WITHIN GROUP (ORDER BY amount) | this use of WITHIN GROUP is not supported
          MEDIAN(tag)                            | MEDIAN expects a number
          STDDEV(CAST(amount AS DOUBLE))         | STDDEV of DOUBLE is not supported
          GROUPING(tag)                          | tag must be in GROUP BY
          COUNT(REGEXP_EXTRACT(tag, '(?=a)'))    | the syntax is RE2
          COUNT(REGEXP_EXTRACT(tag, '(a)', 2))   | no group 2
          COUNT(REGEXP_EXTRACT(tag, '((a{999}){999}){999}')) | counted repetitions
          COUNT(REGEXP_EXTRACT(tag, tag))        | must be a text constant
          COUNT(SPLIT_INDEX(tag, '', 0))         | the separator is empty
          COUNT(DATE_FORMAT(ts, 'VV'))           | needs more than a local time
          MAX(TIMESTAMPDIFF(MONTH, ts, ts))      | TIMESTAMPDIFF of MONTH is not supported
          MAX(CAST(ts AS BIGINT))                | CAST expects a number
          SUM(DISTINCT amount)                   | SUM(DISTINCT ...) is not supported
          COUNT(DISTINCT id, tag)                | COUNT with 2 arguments is not supported
          COUNT(events.*)                        | COUNT(events.*) is not supported
          COUNT(nosuch.*)                        | COUNT(nosuch.*) is not supported
          MAX(E'it\\'s value ok')                | write '' for a quote
          COUNT()                                | COUNT with 0 arguments is not supported
          SUM(tag)                               | SUM expects a number, but an operand is VARCHAR
          SUM(*)                                 | the column * does not exist
          SUM(SUM(amount))                       | not inside another aggregate
          SUM(missing)                           | the column missing does not exist
          SUM(other.amount)                      | the table of other.amount is not in FROM
          SUM(order)                             | order is a reserved word; write the name as `order`
          amount                                 | amount must be in GROUP BY
          CAST(SUM(amount) AS TINYINT)           | CAST to TINYINT is not supported
          CAST(SUM(amount) AS DECIMAL)           | CAST to DECIMAL(p,s) needs
          MAX(EXTRACT(WEEK FROM ts))             | EXTRACT of WEEK is not supported
          MAX(EXTRACT(HOUR FROM id))             | EXTRACT expects TIMESTAMP
          COUNT(SUBSTRING(id, 1))                | SUBSTRING expects VARCHAR
          COUNT(SUBSTRING(tag, 0))               | the start of SUBSTRING
          COUNT(SUBSTRING(tag, 1, id))           | the length of SUBSTRING
          MAX(FLOOR(ts TO HOUR))                 | FLOOR with 2 arguments is not supported
          MAX(id + INTERVAL '1' HOUR)            | + expects TIMESTAMP
          MAX(INTERVAL '1' HOUR)                 | INTERVAL outside a window function
          MAX(window_end)                        | a window column in MAX
          ROUND(SUM(amount), -1)                 | ROUND to a digit count
          (SELECT 1)                             | a subquery in an expression
          SUM(amount) IN (SELECT 1)              | IN with a subquery
          SUM(amount) OVER ()                    | SUM with OVER is not supported
          COUNT(*) FILTER (WHERE amount)         | a condition must be BOOLEAN
          COUNT(tag = 1)                         | = expects VARCHAR, but an operand is BIGINT
          COUNT(tag LIKE 'a' ESCAPE '!')         | LIKE with ESCAPE
          COUNT(id BETWEEN SYMMETRIC 2 AND 1)    | BETWEEN SYMMETRIC is not supported
          COUNT(tag SIMILAR TO 'a')              | SIMILAR TO is not supported
          SUM(amount * 1e-30)                    | a number has at most
          COUNT(*) AS bounds                     | 'bounds' is reserved
          COUNT(*) AS a, SUM(id) AS A            | two output columns have the name A
          ?                                      | DYNAMIC_PARAM is not supported
          """)
  void namesCauseOfRefusedSelectItem(String item, String expectedCause) {
    assertRefused("SELECT " + item + " FROM $WINDOW GROUP BY window_end", expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          events GROUP BY tag                                   | an aggregation without a window
          events GROUP BY TUMBLE(ts, INTERVAL '1' SECOND)       | outside FROM is not supported
          others GROUP BY tag                                   | the table others does not exist
          $WINDOW                                               | GROUP BY window_start, window_end
          $WINDOW GROUP BY tag                                  | GROUP BY must include window_start
          $WINDOW GROUP BY window_end, 1                        | GROUP BY a column number
          $WINDOW GROUP BY window_end, id + 1                   | must be selected
          $WINDOW GROUP BY ROLLUP(window_end, id)               | GROUP BY must include window_start
          $WINDOW GROUP BY window_end, CUBE(window_start, id)   | a window column inside ROLLUP
          $WINDOW GROUP BY window_end, GROUPING SETS((), ())    | a grouping set that occurs twice
          $WINDOW WHERE SUM(id) > 1 GROUP BY window_end         | SUM is allowed only
          $WINDOW WHERE window_end > ts GROUP BY window_end     | a window column in WHERE
          $WINDOW GROUP BY window_end ORDER BY 1 LIMIT 3        | ORDER BY or LIMIT is not supported
          $WINDOW GROUP BY window_end UNION SELECT 1            | UNION is not supported
          $WINDOW a JOIN events b ON a.id = b.id GROUP BY window_end | JOIN is not supported
          $WINDOW a, events b GROUP BY window_end               | JOIN is not supported
          (SELECT DISTINCT * FROM $WINDOW) GROUP BY window_end  | SELECT DISTINCT is not supported
          (SELECT * FROM $WINDOW LIMIT 1) GROUP BY window_end   | ORDER BY or LIMIT is not supported
          (SELECT * FROM $WINDOW UNION ALL SELECT * FROM $WINDOW) GROUP BY window_end | UNION ALL of records
          """)
  void namesCauseOfRefusedClause(String clauses, String expectedCause) {
    assertRefused("SELECT COUNT(*) FROM " + clauses, expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SESSION  | ts | INTERVAL '5' SECOND                       | SESSION is not supported
          CUMULATE | ts | INTERVAL '4' SECOND, INTERVAL '10' SECOND | the step must divide the size
          TUMBLE   | id | INTERVAL '5' SECOND                       | DESCRIPTOR must name the event time
          TUMBLE   | ts | INTERVAL '5' SECOND, INTERVAL '.5' SECOND | write a number of SECOND
          TUMBLE   | ts | INTERVAL '5' SECOND, INTERVAL '32' DAY    | seconds from -31d to 31d
          TUMBLE   | ts | INTERVAL '5' SECOND, 1, 2                 | and optionally OFFSET
          TUMBLE   | ts | INTERVAL '0.5' SECOND                     | not a whole number of seconds
          TUMBLE   | ts | INTERVAL '0' SECOND                       | not a whole number of seconds
          TUMBLE   | ts | INTERVAL '32' DAY                         | from 1s to 31d
          TUMBLE   | ts | INTERVAL '1' MONTH                        | MONTH is not supported
          TUMBLE   | ts | INTERVAL -'1' HOUR                        | write a positive number
          HOP      | ts | INTERVAL '5' SECOND                       | DATA, TIMECOL, SLIDE, SIZE
          HOP      | ts | INTERVAL '10' SECOND, INTERVAL '5' SECOND | slide=10s and then size=5s
          HOP      | ts | INTERVAL '1' SECOND, INTERVAL '1' DAY     | 1 to 3600 times the slide
          """)
  void namesCauseOfRefusedWindow(String function, String column, String sizes, String cause) {
    assertRefused(
        "SELECT COUNT(*) FROM TABLE(%s(TABLE events, DESCRIPTOR(%s), %s)) GROUP BY window_end"
            .formatted(function, column, sizes),
        cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NTILE(2) OVER (PARTITION BY window_end ORDER BY n) <= 3         | NTILE with OVER
          ROW_NUMBER() OVER (ORDER BY n) <= 3                             | PARTITION BY must include
          ROW_NUMBER() OVER (PARTITION BY window_end) <= 3                | needs ORDER BY
          ROW_NUMBER() OVER (PARTITION BY window_end, n ORDER BY n) <= 3  | not in GROUP BY
          ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY 2) <= 3     | a column number
          ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY n) = 2      | rownum <= N
          ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY n) >= 3     | rownum <= N
          ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY n) < 1      | 1 to 10000 rows, not 0
          ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY n) <= 10001 | 1 to 10000 rows
          ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY n) <= 3 AND n > 1 | rownum <= N
          """)
  void namesCauseOfRefusedRanking(String condition, String expectedCause) {
    assertRefused(
        "SELECT id, COUNT(*) AS n FROM $WINDOW GROUP BY window_end, id QUALIFY " + condition,
        expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          a.n FROM a JOIN a AS b ON a.id = b.id                 | ON must equate the window_start
          a.n FROM a JOIN hop ON a.window_end = hop.window_end  | must have the same window function
          n FROM a UNION ALL SELECT n FROM hop                  | must have the same window function
          n FROM a UNION ALL SELECT n, id FROM a                | different numbers of columns
          a.n FROM a CROSS JOIN a AS b                          | this kind of join is not supported
          MAX(a.n) FROM a FULL JOIN a b ON a.t = b.t GROUP BY a.window_end | write COALESCE
          MAX(n) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(t), INTERVAL '15' SECOND)) GROUP BY window_end | whole inner ones
          MAX(n) FROM TABLE(TUMBLE(TABLE hop, DESCRIPTOR(t), INTERVAL '1' HOUR)) GROUP BY window_end | must be TUMBLE
          MAX(n) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(window_end), INTERVAL '1' HOUR)) GROUP BY window_end | must name the window_time
          n FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(t), INTERVAL '1' HOUR)) | a query without GROUP BY
          """)
  void namesCauseOfRefusedCombination(String select, String expectedCause) {
    assertRefused(
        """
        WITH a AS (SELECT window_end, window_time AS t, id, COUNT(*) AS n FROM $WINDOW GROUP BY window_end, id),
        hop AS (SELECT window_end, window_time AS t, COUNT(*) AS n
          FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '20' SECOND)) GROUP BY window_end)
        SELECT\s\
        """
            + select,
        expectedCause);
  }

  @Test
  void refusesStatementsThatAreNotWindowedAggregations() {
    assertRefused("DELETE FROM events", "DELETE is not supported");
    assertRefused("SELECT * FROM $WINDOW", "a query without GROUP BY");
    assertRefused("-- nothing", "syntax error");
    assertRefused("SELECT 1; SELECT 2", "syntax error");
  }

  @Test
  void refusesOversizedExpressionsQuickly() {
    assertRefused("SELECT " + "(".repeat(5000), "nested more than 64");
    assertRefused(
        "SELECT SUM(id" + " + 1".repeat(500) + ") FROM $WINDOW GROUP BY window_end", "64");
    String doubling = "events";
    for (int level = 0; level < 30; level++) {
      doubling = "(SELECT id + id AS id FROM " + doubling + ")";
    }
    assertRefused("SELECT id FROM " + doubling, "more than 4000 nodes");
    String squaring = "(SELECT window_end, SUM(id) AS n FROM $WINDOW GROUP BY window_end)";
    for (int level = 0; level < 30; level++) {
      squaring = "(SELECT window_end, MAX(n * n) AS n FROM " + squaring + " GROUP BY window_end)";
    }
    assertRefused("SELECT n FROM " + squaring, "more than 4000 nodes");
  }

  @Test
  void reportsLineOfErrorInFoldedScalar() {
    assertThatThrownBy(
            () -> planQueries("SELECT COUNT(*)\nFROM $WINDOW\nGROUP BY window_end,\nbad"))
        .hasMessageStartingWith("line " + (FIRST_SQL_LINE + 3) + ": query q0: the column bad");
    assertThatThrownBy(() -> planQueries("SELECT COUNT(*)\n\nFROM $WINDOW GROUP window_end\n"))
        .hasMessageStartingWith("line " + (FIRST_SQL_LINE + 2) + ": query q0: syntax error");
  }
}
