package dev.ridethrough.postgres;

import static dev.ridethrough.postgres.SampleServer.queryRows;
import static dev.ridethrough.postgres.SampleServer.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What psql, pgJDBC, psycopg and Grafana send besides a user's queries. */
class ClientToolsTest {
  @AutoClose private static final SampleServer SERVER = SampleServer.startServer(null);

  @Test
  void listsSchemasTablesAndColumnsInPsql() throws IOException {
    assertThat(SERVER.runPsql("\\dn")).isEqualTo("grid|ridethrough\n");
    assertThat(SERVER.runPsql("\\dt"))
        .isEqualTo(
            "grid|feeder_load|table|ridethrough\ngrid|feeder_load_latest|table|ridethrough\n")
        .isEqualTo(SERVER.runPsql("\\dt grid.*"))
        .isEqualTo(SERVER.runPsql("\\d"));
    assertThat(SERVER.runPsql("\\d grid.feeder_load"))
        .startsWith("window_start|timestamp with time zone|||\n")
        .contains("feeder_id|integer|", "district|text|", "energy_wh|numeric(38,0)|")
        .hasLineCount(9)
        .isEqualTo(SERVER.runPsql("\\d feeder_load_latest"));
    assertThat(SERVER.runPsql("\\d+ grid.feeder_load")).hasLineCount(9);
    assertThat(SERVER.runPsql("\\dt+")).hasLineCount(2);
    assertThat(SERVER.runPsql("\\l")).startsWith("ridethrough|");
  }

  @Test
  void runsSeveralStatementsAndCopyInPsql() throws IOException {
    assertThat(
            SERVER.runPsql(
                "SELECT ';'; COPY (SELECT E'a\\tb' AS x, NULL, '') TO STDOUT; COPY (SELECT 'a,\"b'"
                    + " AS x, NULL AS y, '' AS z) TO STDOUT WITH (FORMAT csv, HEADER)"))
        .isEqualTo(";\na\\tb\t\\N\t\nx,y,z\n\"a,\"\"b\",,\"\"\n");
    assertThat(SERVER.runPsql("COPY grid.feeder_load_latest TO STDOUT")).hasLineCount(1_000);
    assertThat(SERVER.runPsql("-- ping")).isEmpty();
  }

  @Test
  void answersJdbcMetadata() throws SQLException {
    try (Connection connection = SERVER.openConnection("")) {
      DatabaseMetaData metadata = connection.getMetaData();

      assertThat(connection.isValid(5)).isTrue();
      assertThat(connection.getSchema()).isEqualTo("grid");
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      assertThat(readRows(metadata.getCatalogs())).containsExactly("ridethrough");
      assertThat(readRows(metadata.getSchemas())).contains("grid|ridethrough");
      assertThat(readRows(metadata.getTables(null, "grid", "%", new String[] {"TABLE"})))
          .hasSize(2)
          .first()
          .asString()
          .contains("grid|feeder_load|TABLE");
      assertThat(readRows(metadata.getColumns(null, "grid", "feeder_load", "%")))
          .hasSize(9)
          .element(4)
          .asString()
          .contains("energy_wh|2|numeric|38|");
      assertThat(readRows(metadata.getPrimaryKeys(null, "grid", "feeder_load"))).isEmpty();
      assertThat(readRows(metadata.getImportedKeys(null, "grid", "feeder_load"))).isEmpty();
      assertThat(readRows(metadata.getIndexInfo(null, "grid", "feeder_load", false, true)))
          .isEmpty();
      assertThat(readRows(metadata.getTypeInfo())).anyMatch(row -> row.startsWith("numeric|"));
      assertThat(metadata.getSQLKeywords()).isEqualTo("subscribe");
    }
  }

  /** These have the constructs of the queries in Grafana's query builder. */
  @Test
  void resolvesSearchPathWithArrays() throws SQLException {
    try (Connection connection = SERVER.openConnection("currentSchema=grid")) {
      String path = "string_to_array(current_setting('search_path'), ',')";
      String isSearched =
          ("quote_ident(table_schema) IN (SELECT CASE WHEN trim(s[i]) = '\"$user\"' THEN user ELSE"
               + " trim(s[i]) END FROM generate_series(array_lower(%1$s, 1), array_upper(%1$s, 1))"
               + " AS i, %1$s s)")
              .formatted(path);

      assertThat(
              queryRows(
                  connection, "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'"))
          .isEmpty();
      assertThat(
              queryRows(
                  connection,
                  ("SELECT CASE WHEN %1$s THEN quote_ident(table_name) ELSE"
                       + " quote_ident(table_schema) || '.' END AS \"table\" FROM"
                       + " information_schema.tables ORDER BY CASE WHEN %1$s THEN 0 ELSE 1 END, 1")
                      .formatted(isSearched)))
          .containsExactly("feeder_load", "feeder_load_latest");
      assertThat(
              queryRows(
                  connection,
                  ("SELECT quote_ident(column_name) AS \"column\", data_type AS \"type\" FROM"
                       + " information_schema.columns WHERE CASE WHEN"
                       + " array_length(parse_ident('grid.feeder_load'), 1) = 2 THEN"
                       + " quote_ident(table_name) = (parse_ident('grid.feeder_load'))[2] ELSE %s"
                       + " END")
                      .formatted(isSearched)))
          .hasSize(9)
          .contains("window_end|timestamp with time zone");
    }
  }

  /**
   * asyncpg quotes its encoding, and its pool sends these statements when it takes a session back.
   */
  @Test
  void acceptsStartupAndResetOfAsyncpg() throws IOException {
    assertThat(
            SERVER.runPsql(
                "SET client_encoding = '''utf-8'''; SELECT pg_advisory_unlock_all(); CLOSE ALL;"
                    + " UNLISTEN *; RESET ALL"))
        .contains("UNLISTEN")
        .doesNotContain("ERROR");
  }

  /** asyncpg looks up every array type but that of text. */
  @Test
  void acceptsListsAsParametersFromAsyncpg() throws IOException {
    String script =
        """
        import asyncio, asyncpg, datetime, decimal, sys
        end = datetime.datetime(2027, 1, 1, 0, 0, 20, tzinfo=datetime.timezone.utc)
        async def check_lists():
            connection = await asyncpg.connect(sys.argv[1], user="tester")
            rows = await connection.fetch(
                "SELECT feeder_id FROM grid.feeder_load WHERE feeder_id = ANY($1)"
                " AND window_end = ANY($2) AND energy_wh <> ALL($3) ORDER BY 1",
                [7, None, 3, 5], [end], [decimal.Decimal(1005)])
            print([row[0] for row in rows])
            for type_name, value in [
                    ("bool", True), ("int2", -2), ("int4", -4), ("int8", 2**40), ("float4", 0.5),
                    ("float8", 0.1), ("numeric", decimal.Decimal("-1.50")), ("varchar", 'a,"b'),
                    ("date", end.date()), ("timestamp", end.replace(tzinfo=None)),
                    ("timestamptz", end), ("interval", datetime.timedelta(days=-1, seconds=5))]:
                for values in ([value, None, value], []):
                    rows = await connection.fetch(f"SELECT * FROM unnest($1::{type_name}[])", values)
                    assert [row[0] for row in rows] == values, rows
            await connection.close()
        asyncio.run(check_lists())
        """;

    assertThat(SampleServer.runProgram("/usr/bin/python3", "-c", script, SERVER.getUrl()))
        .isEqualTo("[3, 7]\n");
  }

  /** Newer releases of asyncpg send the first statement before their lookup. */
  @Test
  void acceptsOnlySetConfigThatChangesNothing() throws IOException {
    assertThat(SERVER.runPsql("SELECT current_setting('jit'), set_config('jit', 'off', false)"))
        .isEqualTo("off|off\n");
    assertThat(SERVER.runPsql("SELECT set_config('jit', 'on', false)")).contains("0A000", "SET");
    assertThat(SERVER.runPsql("SELECT set_config('TimeZone', 'Asia/Tokyo', false)"))
        .contains("0A000", "SET");
  }

  @Test
  void servesPsycopg() throws IOException {
    String script =
        """
        import datetime, decimal, sys, psycopg
        end = datetime.datetime(2027, 1, 1, 0, 0, 20, tzinfo=datetime.timezone.utc)
        with psycopg.connect(sys.argv[1]) as connection:
            for feeder in range(8):
                for binary in (False, True):
                    rows = connection.execute(
                        "SELECT window_end, energy_wh + %s, window_end - window_start, %s FROM grid.feeder_load"
                        " WHERE feeder_id = ANY(%s) AND window_end = %s + %s AND district LIKE %s",
                        [decimal.Decimal("0.50"), 1.5, [feeder], end, datetime.timedelta(0), "d%"],
                        binary=binary).fetchall()
                    expected = (end, decimal.Decimal("1000.5") + feeder, datetime.timedelta(seconds=10), 1.5)
                    assert rows == [expected], rows
            with connection.cursor("c") as cursor:
                cursor.execute("SELECT feeder_id FROM grid.feeder_load_latest WHERE feeder_id >= %s", [10])
                cursor.scroll(5)
                print(cursor.fetchone(), sum(1 for _ in cursor))
            connection.rollback()
        """;

    assertThat(SampleServer.runProgram("/usr/bin/python3", "-c", script, SERVER.getUrl()))
        .isEqualTo("(15,) 984\n");
  }
}
