package dev.ridethrough.postgres.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    try (Connection connection = Engine.openEngine(64 << 20, 1).root()) {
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
}
