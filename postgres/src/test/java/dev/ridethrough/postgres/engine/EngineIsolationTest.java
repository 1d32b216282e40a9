package dev.ridethrough.postgres.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.runtime.result.RowCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The engine's own settings, which hold even for a statement that the rewriter would refuse. */
class EngineIsolationTest {
  @Test
  void refusesFilesAndExtensions(@TempDir Path directory) throws IOException, SQLException {
    Path file = Files.writeString(directory.resolve("local.duckdb_extension"), "text");
    try (Connection connection = Engine.openEngine(directory, 64 << 20, 1).root()) {
      for (String sql :
          List.of(
              "SELECT * FROM read_text('%s')",
              "COPY (SELECT 1) TO '%s'", "ATTACH '%s' AS other", "INSTALL '%s'", "LOAD '%s'")) {
        assertThatThrownBy(() -> connection.createStatement().execute(sql.formatted(file)))
            .as(sql)
            .hasMessageContaining("Permission Error");
      }
    }
    assertThat(file).hasContent("text");
  }

  @Test
  void refusesChangesOfCatalogAndSettings(@TempDir Path directory)
      throws IOException, SQLException {
    try (Connection connection = Engine.openEngine(directory, 64 << 20, 1).root()) {
      for (String sql :
          List.of(
              "CREATE MACRO abs(x) AS 7",
              "CREATE TABLE t (x INT)",
              "SET GLOBAL integer_division = false")) {
        assertThatThrownBy(() -> connection.createStatement().execute(sql))
            .as(sql)
            .hasMessageFindingMatch("read-only|locked");
      }
    }
  }

  @Test
  void hidesScanFromOtherConnections(@TempDir Path directory) throws IOException, SQLException {
    Engine engine = Engine.openEngine(directory, 64 << 20, 1);
    QueryPlan.Scan scan =
        new QueryPlan.Scan(Catalog.DESCRIPTION_COLUMNS, _ -> RowCursor.fromRows(List.of()));
    try (Connection _ = engine.root();
        EngineQuery owner = openFirstScan(engine, List.of(scan))) {
      assertThatThrownBy(() -> openFirstScan(engine, List.of()))
          .isInstanceOf(PostgresException.class);
      assertThat(owner.readRow()).isNull();
    }
  }

  private static EngineQuery openFirstScan(Engine engine, List<QueryPlan.Scan> scans) {
    String sql = "SELECT table_name FROM " + Engine.SCAN_FUNCTION_NAME + "(1)";
    return new EngineQuery(
        engine,
        new QueryPlan(
            sql,
            List.of(new Field("name", PostgresType.TEXT)),
            List.of(value -> value),
            scans,
            List.of(),
            Map.of(),
            () -> null),
        new Cancellation());
  }
}
