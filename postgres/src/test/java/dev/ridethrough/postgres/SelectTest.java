package dev.ridethrough.postgres;

import static dev.ridethrough.postgres.SampleServer.queryRows;
import static dev.ridethrough.postgres.SampleServer.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The meaning of queries, through pgJDBC. */
class SelectTest {
  @AutoClose private static final SampleServer SERVER = SampleServer.startServer(null);

  @AutoClose private Connection connection;

  @BeforeEach
  void openConnection() throws SQLException {
    connection = SERVER.openConnection("");
    SERVER.source().readVersionCount.set(0);
    SERVER.source().pageFailure = null;
    SERVER.source().pendingEnd = null;
  }

  /** As a cross product, it would exceed the statement's timeout. */
  @Test
  void joinsByRangeWithComputedBound() throws SQLException {
    String series = "(SELECT to_timestamp(g * 3600) AS t FROM generate_series(1, 100000) g)";

    assertThat(
            queryRows(
                connection,
                "SELECT count(*) FROM %1$s x JOIN %1$s y ON y.t >= x.t AND y.t < x.t + interval '3 hours'"
                    .formatted(series)))
        .containsExactly("299997");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lower(g::text) = '%d'", "g <> 0 AND 1000 / g = 1000 / %d"})
  void answersDeeplyParenthesizedConditions(String template) throws SQLException {
    String condition = "false";
    for (int value = 1; value <= 25; value++) {
      condition = "(" + condition + " OR " + template.formatted(value) + ")";
    }

    assertThat(
            queryRows(
                connection, "SELECT count(*) FROM generate_series(0, 99) g WHERE " + condition))
        .containsExactly("25");
  }

  @Test
  void keepsRowOfUnavailableWindowUnderKeyCondition() throws SQLException {
    Statement statement = connection.createStatement();
    ResultSet rows =
        statement.executeQuery(
            "SELECT * FROM grid.feeder_load WHERE feeder_id = 7 AND window_start >="
                + " '2027-01-01T00:01:30Z'");

    assertThat(readRows(rows))
        .containsExactly(
            "2027-01-01 00:01:30+00|2027-01-01 00:01:40+00|7|d1|9007|exact|109|null|null",
            "2027-01-01 00:01:40+00|2027-01-01 00:01:50+00|7|d1|100|approximate|110|99|101",
            "2027-01-01 00:01:50+00|2027-01-01"
                + " 00:02:00+00|null|null|null|unavailable|111|null|null",
            "2027-01-01 00:02:00+00|2027-01-01 00:02:10+00|7|d1|12007|exact|112|null|null");
    assertThat((Object) statement.getWarnings()).isNull();
    assertThat(SERVER.source().readVersionCount).hasValue(4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          avg(energy_wh)                       | numeric | 499.5000000000000000
          round(avg(feeder_id) / 7, 2)         | numeric | 71.36
          sum(energy_wh) / count(*)            | numeric | 499.5000000000000000
          0.3 / 0.1                            | numeric | 3.0000000000000000
          avg(energy_wh::float8)               | float8  | 499.5
          7 / 2                                | int4    | 3
          NULL::int / 0                        | int4    |
          sum(CASE WHEN feeder_id > 0 THEN 1 / feeder_id END)::int | int4 | 1
          (SELECT count(*) FROM generate_series(0, 9) AS g WHERE g <> 0 AND 6 / g > 1) | int8 | 3
          """)
  void dividesAsPostgresDoes(String expression, String typeName, String expected)
      throws SQLException {
    ResultSet row =
        connection
            .createStatement()
            .executeQuery(
                "SELECT "
                    + expression
                    + ", count(*) FROM grid.feeder_load WHERE window_end = '2027-01-01 00:00:10Z'");

    assertThat(row.next()).isTrue();
    assertThat(row.getMetaData().getColumnTypeName(1)).isEqualTo(typeName);
    assertThat(row.getString(1)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 / 0",
        "1.5 / 0.0",
        "energy_wh / feeder_id",
        "1::float8 / feeder_id",
        "7 % feeder_id",
        "mod(7, feeder_id)"
      })
  void failsAtADivisionByZero(String expression) {
    assertThatThrownBy(
            () ->
                connection
                    .createStatement()
                    .executeQuery("SELECT " + expression + " FROM grid.feeder_load"))
        .hasMessageContaining("division by zero")
        .hasFieldOrPropertyWithValue("SQLState", "22012");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT \"typeof(1) --\".*",
        "SELECT \"typeof(1) --\".sum(1) OVER ()",
        "SELECT \"1; CREATE MACRO m() AS 1; SELECT 1 --\".*"
      })
  void neverRunsQuotedNameAsSql(String sql) {
    assertThatThrownBy(() -> queryRows(connection, sql))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isIn("42P01", "42883", "42000"));
  }

  @Test
  void expandsStarOfQuotedAlias() throws SQLException {
    assertThat(queryRows(connection, "SELECT \"north-x\".* FROM (SELECT 1) \"north-x\""))
        .containsExactly("1");
  }

  @Test
  void keepsTheOrderAndValuesOfColumnsThatNeedACast() throws SQLException {
    assertThat(
            SampleServer.queryRows(
                connection,
                "SELECT g::smallint, g::smallint, ARRAY[true, NULL], ARRAY['a b', 'c'],"
                    + " ARRAY[12345678901234567890.5], NULL, DATE '2027-01-02' FROM"
                    + " generate_series(1, 2) AS g ORDER BY g DESC"))
        .containsExactly(
            "2|2|{t,NULL}|{\"a b\",c}|{12345678901234567890.5}|null|2027-01-02",
            "1|1|{t,NULL}|{\"a b\",c}|{12345678901234567890.5}|null|2027-01-02");
  }

  /** An interval is cast before it is read from the engine. */
  @ParameterizedTest
  @ValueSource(strings = {"'text'", "INTERVAL '1 second'"})
  void streamsRowsUpToALateError(String column) throws SQLException {
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    statement.setFetchSize(10_000);
    ResultSet rows =
        statement.executeQuery(
            "SELECT 1 / (g - 500000), " + column + " FROM generate_series(1, 1000000000) AS g");

    assertThat(rows.next()).isTrue();
    assertThatThrownBy(() -> readRows(rows)).hasFieldOrPropertyWithValue("SQLState", "22012");
  }

  /** {@code (c) IS TRUE} selects the same rows as {@code c}, but never limits a scan. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          window_end = '2027-01-01 00:00:30+00' | 1
          window_end > '2027-01-01 00:01:30+00' | 4
          window_end >= '2027-01-01 00:01:30+00' | 5
          window_end < '2027-01-01 00:00:30+00' | 2
          window_end < '2027-01-01 00:00:30.000001+00' | 3
          '2027-01-01 01:00:30+01' >= window_start | 4
          window_start > timestamp '2027-01-01 00:01:29.9999' | 4
          t.window_start BETWEEN '2027-01-01T00:00:10Z' AND '2027-01-01T00:00:30Z' | 3
          window_end IN ('2027-01-01 00:00:20Z', '2027-01-01 00:00:40Z') | 3
          window_end > timestamptz '2027-01-01 01:01:30Z' - INTERVAL '1 hour' | 4
          window_end > now() - INTERVAL '100 years' AND window_end < date '2027-01-01' | 0
          window_end NOT BETWEEN '2027-01-01T00:00:10Z' AND '2027-01-01T00:00:30Z' | 13
          window_end < '2027-01-01 00:00:30Z' OR energy_wh > 9000 | 13
          feeder_id IN (0, 127, 128, 999, 5000) | 13
          feeder_id = 7.0 AND district = 'd1' | 13
          feeder_id = '7' | 13
          feeder_id = 7.5 OR feeder_id = 3 | 13
          feeder_id = 6 + 1 AND feeder_id IN (7, 8) | 13
          feeder_id = ANY('{1, "300"}') | 13
          feeder_id = ANY(ARRAY[1, NULL]) | 13
          feeder_id BETWEEN 5 AND 300 AND district <> 'd0' | 13
          feeder_id NOT IN (1, 2) | 13
          """)
  void limitsScanWithoutChangingRows(String condition, int expectedVersionCount)
      throws SQLException {
    String sql =
        "SELECT * FROM grid.feeder_load t WHERE feeder_id IS NOT NULL AND status <> 'unavailable'"
            + " AND ";
    List<String> rows = queryRows(connection, sql + "(" + condition + ")");

    assertThat(SERVER.source().readVersionCount).hasValue(expectedVersionCount);
    assertThat(rows).isEqualTo(queryRows(connection, sql + "(" + condition + ") IS TRUE"));
    assertThat(rows.isEmpty()).isEqualTo(expectedVersionCount == 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT sum(energy_wh) FROM feeder_load WHERE feeder_id = 7 | true
          SELECT count(*) FROM feeder_load WHERE window_end = '2027-01-01 00:02:00Z' | true
          SELECT 1 FROM feeder_load a JOIN feeder_load_latest b USING (feeder_id) WHERE a.feeder_id = 7 | true
          SELECT * FROM feeder_load WHERE energy_wh > 12998 | true
          SELECT * FROM (SELECT * FROM feeder_load) t WHERE feeder_id = 7 | true
          SELECT sum(energy_wh) FROM feeder_load WHERE window_end < '2027-01-01 00:01:50Z' | false
          SELECT sum(energy_wh) FROM feeder_load_latest | false
          SELECT * FROM feeder_load ORDER BY energy_wh DESC NULLS LAST LIMIT 1 | true
          SELECT * FROM feeder_load ORDER BY energy_wh OFFSET 1 | true
          SELECT * FROM feeder_load WHERE status = 'exact' ORDER BY energy_wh LIMIT 1 | false
          SELECT sum(energy_wh) FROM feeder_load WHERE status = 'exact' | false
          """)
  void warnsIfInexactRowsMayBeHidden(String sql, boolean expectsWarning) throws SQLException {
    Statement statement = connection.createStatement();
    statement.executeQuery(sql);

    assertThat(statement.getWarnings() != null).isEqualTo(expectsWarning);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT count(*), sum(energy_wh) FROM grid.feeder_load_latest => 1000|12499500
          SELECT district, max(energy_wh) FROM feeder_load_latest GROUP BY 1 ORDER BY 2 DESC LIMIT 1 => d0|12999
          WITH l AS (SELECT * FROM feeder_load_latest) SELECT l.energy_wh - a.energy_wh FROM l LEFT JOIN feeder_load a USING (feeder_id) WHERE a.feeder_id = 3 AND a.window_start = date '2027-01-01' => 12000
          SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY energy_wh) FROM feeder_load_latest => 12499
          SELECT floor(extract(epoch from window_start)/60)*60 AS "time", avg(energy_wh) FROM grid.feeder_load WHERE window_start BETWEEN '2027-01-01T00:00:00Z' AND '2027-01-01T00:00:59.5Z' GROUP BY 1 ORDER BY 1 => 1798761600|2999.5000000000000000
          SELECT "grid"."feeder_load_latest"."energy_wh" FROM grid.feeder_load_latest WHERE grid.feeder_load_latest.feeder_id = 5 => 12005
          SELECT timestamptz '1969-12-31 23:59:59.5Z', NULL::timestamptz => 1969-12-31 23:59:59.5+00|null
          SELECT 7 / 2, 7 / 2.0, 0.12345::numeric = 0.12345, 16777217::float => 3|3.5000000000000000|t|16777217
          SELECT 'abc' ~ 'b', 'abc' !~* 'B', 'a%' LIKE 'a_', E'a\\'b', $x$;'$x$ /* a /* b */ */ => t|f|t|a'b|;'
          SELECT x FROM (VALUES (1), (NULL)) v(x) ORDER BY x DESC LIMIT 1 => null
          SELECT date_trunc('hour', window_end), window_end - window_start, ARRAY['a b', NULL] FROM feeder_load_latest LIMIT 1 => 2027-01-01 00:00:00+00|00:00:10|{"a b",NULL}
          SELECT arg_max(feeder_id, energy_wh), arg_min(district, energy_wh), median(energy_wh), any_value(status) FROM feeder_load_latest => 999|d0|12499.5|exact
          SELECT count(*) FROM generate_series(-200000, 200000) g WHERE g % 2 <> 0 AND 600000 / (g % 2) > 1 => 100000
          SELECT current_user, current_schema, current_setting('server_version_num')::int/100 => tester|grid|1400
          """)
  void followsPostgresSemantics(String sql, String expectedRow) throws SQLException {
    assertThat(queryRows(connection, sql)).containsExactly(expectedRow);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELEC 1 | 42601
          SELECT FROM WHERE | 42601
          SELECT * FROM grid.missing | 42P01
          SELECT missing FROM grid.feeder_load | 42703
          SELECT district, count(*) FROM grid.feeder_load | 42803
          SELECT energy_wh AS wh FROM grid.feeder_load WHERE wh > 0 | 42703
          SELECT other.feeder_load.energy_wh FROM grid.feeder_load | 42P01
          SELECT count(t.*) FROM grid.feeder_load t | 0A000
          SELECT ARRAY[ARRAY[1]] | 0A000
          SELECT now()::time | 0A000
          SELECT now() AT TIME ZONE 'IST' | 22023
          SELECT regexp_replace('ab', concat('a', chr(124), 'ab'), '') | 0A000
          SELECT 0x10 | 42601
          SELECT 'x'::int | 22P02
          SELECT 2147483647 + 1 | 22003
          SELECT abs('a', 'b') | 42883
          DELETE FROM grid.feeder_load | 25006
          WITH t AS (SELECT 1) INSERT INTO grid.feeder_load SELECT * FROM t | 25006
          SET missing = 1 | 42704
          SET client_encoding = 'LATIN1' | 0A000
          BEGIN ISOLATION LEVEL SERIALIZABLE | 0A000
          SELECT 'ab' SIMILAR TO 'a' | 0A000
          SUBSCRIBE grid.feeder_load | 0A000
          SELECT * FROM read_text('pom.xml') | 42883
          SELECT * FROM 'pom.xml' | 42601
          SELECT * FROM duckdb_settings | 42P01
          SELECT * FROM ridethrough_scan(1) | 42883
          SELECT * FROM (WITH duckdb_tables AS (SELECT 1) SELECT 1) a, duckdb_tables | 42P01
          SELECT 1 ORDER BY (SELECT getenv('HOME')) | 42883
          SELECT * FROM (DESCRIBE SELECT 1) | 42601
          COPY (SELECT 1) TO 'output.csv' | 42501
          INSTALL './local.duckdb_extension' | 42601
          SET enable_external_access = true | 42704
          SET statement_timeout = 200; SELECT count(*) FROM generate_series(1, 1000000000000) | 57014
          SET statement_timeout = 500; SELECT * FROM generate_series(1, 1000000000000) i WHERE i % 1000000000000 < 200000 | 57014
          SELECT count(DISTINCT i) FROM generate_series(1, 1000000000) i | 53200
          """)
  void reportsErrorAndStaysUsable(String sql, String expectedState) throws SQLException {
    assertThatThrownBy(() -> connection.createStatement().execute(sql))
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(expectedState));
    assertThat(queryRows(connection, "SELECT count(*) FROM feeder_load_latest"))
        .containsExactly("1000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "count(*)"})
  void failsInsteadOfTruncatingIfLaterPageIsUnavailable(String columns) {
    SERVER.source().pageFailure = new ServingException(ErrorCode.UNAVAILABLE, "no log");

    assertThatThrownBy(() -> queryRows(connection, "SELECT " + columns + " FROM feeder_load"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("57P03"));
  }

  /** The driver changes to a named statement and binary values after five executions. */
  @Test
  void bindsParametersAsTextAndBinary() throws SQLException {
    PreparedStatement statement =
        connection.prepareStatement(
            "SELECT window_end, energy_wh * ?, ?::text, feeder_id FROM grid.feeder_load"
                + " WHERE feeder_id = ANY(?) AND window_end = ? AND district <> ?");
    OffsetDateTime end = OffsetDateTime.parse("2027-01-01T00:00:20Z");
    for (int feeder = 0; feeder < 8; feeder++) {
      statement.setBigDecimal(1, new BigDecimal("-0.00125"));
      statement.setString(2, "'); é\\");
      statement.setObject(3, new int[] {feeder});
      statement.setObject(4, end);
      statement.setString(5, "' OR ''='");
      ResultSet rows = statement.executeQuery();

      assertThat(rows.next()).isTrue();
      assertThat(rows.getObject(1, OffsetDateTime.class)).isEqualTo(end);
      assertThat(rows.getBigDecimal(2)).isEqualTo(BigDecimal.valueOf(-125L * (1000 + feeder), 5));
      assertThat(rows.getString(3)).isEqualTo("'); é\\");
      assertThat(rows.getObject(4)).isEqualTo(feeder);
      assertThat(rows.next()).isFalse();
    }
    assertThat(SERVER.source().readVersionCount).hasValue(8);
  }

  @Test
  void describesStatementBeforeBinding() throws SQLException {
    PreparedStatement statement =
        connection.prepareStatement(
            "SELECT sum(energy_wh), count(*), min(window_end) AS First FROM feeder_load WHERE"
                + " feeder_id = ? AND window_end > ?");

    assertThat(statement.getParameterMetaData().getParameterTypeName(1)).isEqualTo("int4");
    assertThat(statement.getParameterMetaData().getParameterTypeName(2)).isEqualTo("timestamptz");
    var columns = statement.getMetaData();
    assertThat(
            List.of(
                columns.getColumnLabel(1), columns.getColumnLabel(2), columns.getColumnLabel(3)))
        .containsExactly("sum", "count", "first");
    assertThat(
            List.of(
                columns.getColumnTypeName(1),
                columns.getColumnTypeName(2),
                columns.getColumnTypeName(3)))
        .containsExactly("numeric", "int8", "timestamptz");
  }

  @ParameterizedTest
  @CsvSource({"'<=', true", "'<', false"})
  void warnsIfRangeHasClosedWindowWithoutResult(String operator, boolean expectsWarning)
      throws SQLException {
    SERVER.source().pendingEnd = SampleResults.START.plusSeconds(35);
    Statement statement = connection.createStatement();
    statement.executeQuery(
        "SELECT sum(energy_wh) FROM feeder_load WHERE window_end "
            + operator
            + " '2027-01-01 00:00:35Z'");

    assertThat(statement.getWarnings() != null).isEqualTo(expectsWarning);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          district || ?       ; text     ; text    ; x
          energy_wh * ?       ; numeric  ; numeric ; 0.25
          energy_wh * ?::numeric ; numeric ; numeric ; 0.25
          feeder_id + ?       ; int4     ; int4    ; 1
          feeder_id = ANY(?)  ; _int4    ; bool    ; {1,2}
          window_end + ?      ; interval ; timestamptz ; 1 hour
          round(energy_wh, ?) ; int4     ; numeric ; 2
          sum(energy_wh) OVER (ROWS ? PRECEDING) ; int8 ; numeric ; 2
          """)
  void sendsTheTypeThatItHasDescribed(
      String expression, String parameterType, String columnType, String value)
      throws SQLException {
    PreparedStatement statement =
        connection.prepareStatement("SELECT " + expression + " FROM feeder_load_latest LIMIT 1");

    assertThat(statement.getParameterMetaData().getParameterTypeName(1)).isEqualTo(parameterType);
    assertThat(statement.getMetaData().getColumnTypeName(1)).isEqualTo(columnType);
    statement.setObject(1, value, Types.OTHER);
    assertThat(statement.executeQuery().getMetaData().getColumnTypeName(1)).isEqualTo(columnType);
  }

  @Test
  void refusesExpressionThatMultipliesItsSize() {
    for (String sql :
        List.of(
            "SELECT 1 ORDER BY " + "(".repeat(50) + "true" + " BETWEEN false AND true)".repeat(50),
            "SELECT "
                + "nullif(".repeat(50)
                + "feeder_id"
                + ", 1)".repeat(50)
                + " FROM feeder_load")) {
      assertThatThrownBy(() -> queryRows(connection, sql))
          .hasFieldOrPropertyWithValue("SQLState", "54000");
    }
  }

  @Test
  void suspendsPortalAndAbortsTransactionAfterError() throws SQLException {
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    statement.setFetchSize(300);
    ResultSet rows = statement.executeQuery("SELECT * FROM feeder_load");
    assertThat(queryRows(connection, "SELECT 1")).containsExactly("1");
    assertThat(readRows(rows)).hasSize(11_003).doesNotHaveDuplicates();

    assertThatThrownBy(() -> queryRows(connection, "SELECT missing"));
    assertThatThrownBy(() -> queryRows(connection, "SELECT 1")).hasMessageContaining("aborted");
    connection.rollback();
    assertThat(queryRows(connection, "SELECT 1")).containsExactly("1");
  }

  @Test
  void usesSessionTimeZone() throws SQLException {
    connection.createStatement().execute("SET TIME ZONE 'Asia/Kolkata'");

    assertThat(
            queryRows(
                connection,
                "SELECT window_end, date_trunc('day', window_end) FROM feeder_load WHERE window_end"
                    + " = '2027-01-01 05:30:10' LIMIT 1"))
        .containsExactly("2027-01-01 05:30:10+05:30|2027-01-01 00:00:00+05:30");
  }
}
