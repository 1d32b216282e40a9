package dev.ridethrough.postgres.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.runtime.result.RowCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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
    try (Connection _ = engine.root();
        EngineConnection owner = new EngineConnection(engine, new Cancellation());
        EngineConnection other = new EngineConnection(engine, new Cancellation())) {
      String sql =
          "SELECT * FROM %s(%d)"
              .formatted(
                  ScanFunction.NAME,
                  owner.addScan(Catalog.DESCRIPTION_COLUMNS, () -> RowCursor.fromRows(List.of())));

      assertThat(owner.prepareQuery(sql).getMetaData().getColumnCount())
          .isEqualTo(Catalog.DESCRIPTION_COLUMNS.size());
      assertThatThrownBy(() -> other.prepareQuery(sql)).isInstanceOf(PostgresException.class);
    }
  }
}
