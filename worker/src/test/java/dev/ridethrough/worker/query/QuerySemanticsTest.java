package dev.ridethrough.worker.query;

import static dev.ridethrough.sqloracle.JobFileTemplate.formatJobFile;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.result.WindowResult;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases in which SQL engines differ, which the comparison with H2 therefore leaves out. */
class QuerySemanticsTest {
  private static List<?> createRecord(long id, String tag, long amount) {
    return Arrays.asList(id, 1000 + id, tag, amount, new BigDecimal("1.25"), null);
  }

  private static InProcessJob createJob(String sql, List<?>... records) {
    return new InProcessJob(formatJobFile(sql), List.of(records));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SUM(amount) / COUNT(*)                   | -3
          AVG(amount)                              | -3.500000
          SUM(value) / 3                           | 0.833333
          SUM(value) * 0.1                         | 0.250
          ROUND(AVG(amount))                       | -4
          CAST(AVG(amount) AS INT)                 | -3
          CAST(SUM(value) AS DECIMAL(1,1))         | null
          SUM(amount) / 0                          | null
          SUM(amount) % 4                          | -3
          SUM(9223372036854775807 + 0 * id)        | 18446744073709551614
          SUM(`order`)                             | null
          IF(MAX(id) > 1, 'many', 'one')           | many
          EXTRACT(YEAR FROM TIMESTAMP '2024-03-03 23:58:59.999') | 2024
          EXTRACT(MONTH FROM TIMESTAMP '2024-03-03 23:58:59.999') | 3
          EXTRACT(DOY FROM TIMESTAMP '2024-03-03 23:58:59.999') | 63
          EXTRACT(ISODOW FROM TIMESTAMP '2024-03-03 23:58:59.999') | 7
          EXTRACT(HOUR FROM TIMESTAMP '2024-03-03 23:58:59.999') | 23
          EXTRACT(MINUTE FROM TIMESTAMP '2024-03-03 23:58:59.999') | 58
          EXTRACT(SECOND FROM TIMESTAMP '2024-03-03 23:58:59.999') | 59
          EXTRACT(DAY FROM TIMESTAMP '2024-02-29 00:00:00') | 29
          SUM(EXTRACT(SECOND FROM ts))             | 2
          EXTRACT(SECOND FROM window_end)          | 10
          SUBSTRING('a😀b😀c' FROM 3 FOR 2)          | b😀
          SUBSTRING('abc', 2)                      | bc
          SUBSTRING('abc', 2, 9)                   | bc
          SUBSTRING('abc', 9) = ''                 | true
          SUBSTRING(NULL, 1, 1)                    | null
          COUNT(*) FILTER (WHERE SUBSTRING(tag, 3, 1) = '本') | 1
          MAX(id > 1)                              | true
          LAST_VALUE(tag)                          | 日'本
          FIRST_VALUE(amount)                      | -3
          MEDIAN(amount)                           | -3.5
          PERCENTILE(amount, 0.25)                 | -3.75
          PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY amount) | -4
          PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY amount DESC) | -3
          SUM(CAST(id AS DOUBLE) / 10)             | 0.30000000000000004
          SUM(CAST(IF(id = 1, '1e300', '-1e300') AS DOUBLE)) | 0.0
          SUM(CAST('1.5e308' AS DOUBLE))           | null
          AVG(CAST(amount AS REAL))                | -3.5
          ROUND(CAST(2.675 AS DOUBLE), 2)          | 2.68
          CAST(POWER(2, 62) AS BIGINT)             | 4611686018427387904
          SQRT(SUM(value) * 10)                    | 5.0
          SQRT(SUM(amount))                        | null
          GREATEST(MAX(id), 1.5, MIN(id))          | 2.0
          LEAST(MAX(id), NULL)                     | null
          CONCAT('a', MAX(id), TRUE, SUM(value))   | a2TRUE2.50
          TRIM('  a b ') = 'a b'                   | true
          TRIM(LEADING 'xy' FROM 'yxaxy')          | axy
          SPLIT_INDEX('a--b----c', '--', 3)        | c
          SPLIT_INDEX('a-b', '-', 2)               | null
          REGEXP_EXTRACT('feeder-17/x', '-(\\d+)', 1) | 17
          REGEXP_EXTRACT('feeder', '\\d')          | null
          DATE_FORMAT(window_end, 'dd MMM yyyy HH:mm:ss') | 01 Jan 1970 00:00:10
          window_end - INTERVAL '1.5' SECOND       | 1970-01-01T00:00:08.500Z
          MAX(INTERVAL '1' DAY + ts)               | 1970-01-02T00:00:01.002Z
          TIMESTAMPDIFF(SECOND, window_end, MAX(ts)) | -8
          EXTRACT(EPOCH FROM window_time)          | 9
          CAST(MAX(ts) AS STRING)                  | 1970-01-01 00:00:01.002
          CAST('2024-03-03 23:58:59' AS TIMESTAMP) | 2024-03-03T23:58:59Z
          COUNT(DISTINCT CAST(ts AS TIMESTAMP(0))) | 1
          CAST('2024-03-03 23:58:59.987' AS TIMESTAMP(2)) | 2024-03-03T23:58:59.980Z
          CAST(window_start - INTERVAL '0.001' SECOND AS TIMESTAMP(1)) | 1969-12-31T23:59:59.900Z
          CAST(MAX(ts) AS TIMESTAMP(6))            | 1970-01-01T00:00:01.002Z
          CAST(NULL AS TIMESTAMP(0))               | null
          CAST(' 12.7 ' AS INT)                    | 12
          CAST('x' AS INT)                         | null
          CAST(SUM(value) AS VARCHAR(3))           | 2.5
          MAX(ts)                                  | 1970-01-01T00:00:01.002Z
          window_time                              | 1970-01-01T00:00:09.999Z
          COUNT(*) FILTER (WHERE ts > TIMESTAMP '1970-01-01 00:00:01.001') | 1
          COUNT(*) FILTER (WHERE tag = '日''本')   | 1
          """)
  void computesDocumentedValue(String item, String expectedValue) {
    InProcessJob job =
        createJob(
            "SELECT " + item + " FROM $WINDOW GROUP BY window_end",
            createRecord(1, "a", -3),
            createRecord(2, "日'本", -4));

    WindowResult.Row row = job.computeExactResult(0, 0).groups().getFirst().rows().getFirst();
    assertThat(String.valueOf(row.values().getFirst())).isEqualTo(expectedValue);
  }

  @Test
  void rejectsRecordOnWhichExpressionFails() {
    InProcessJob job =
        createJob(
            "SELECT SUM(100 / amount), SUM(amount * 2) FROM $WINDOW GROUP BY window_end",
            createRecord(1, "a", 0),
            createRecord(2, "a", 5),
            createRecord(3, "a", Long.MAX_VALUE));

    assertThat(job.listRejections())
        .map(Rejection::message)
        .containsExactly(
            "cannot compute 100 / amount: division by zero",
            "cannot compute amount * 2: 18446744073709551614 with scale=0 does not fit in 64 bits");
    assertThat(job.computeExactResult(0, 0).groups().getFirst().rows().getFirst().values())
        .containsExactly(BigDecimal.valueOf(20), BigDecimal.TEN);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SUM(1 / amount) FROM $WINDOW WHERE amount <> 0
          COUNT(*) FROM $WINDOW WHERE amount <> 0 AND 1 / amount > 0
          SUM(1 / amount) FILTER (WHERE amount <> 0) FROM $WINDOW
          SUM(1 / NULLIF(amount, 0)) FROM $WINDOW
          """)
  void acceptsRecordIfConditionProtectsExpression(String clauses) {
    InProcessJob job =
        createJob("SELECT " + clauses + " GROUP BY window_end", createRecord(1, "a", 0));

    assertThat(job.listRejections()).isEmpty();
  }

  @Test
  void ordersGroupsAndTiesByUtf8BytesWithNullFirst() {
    List<?>[] records = {
      createRecord(1, "😀", 1), createRecord(2, "ｚ", 1), createRecord(3, null, 1)
    };
    String sql = "SELECT tag FROM $WINDOW GROUP BY window_end, tag";
    String ranking = " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY COUNT(*)) <= 3";

    assertThat(createJob(sql, records).computeExactResult(0, 0).groups())
        .map(group -> group.key().getFirst())
        .containsExactly(null, "ｚ", "😀");
    assertThat(
            createJob(sql + ranking, records).computeExactResult(0, 0).groups().getFirst().rows())
        .map(row -> row.values().getFirst())
        .containsExactly(null, "ｚ", "😀");
  }
}
