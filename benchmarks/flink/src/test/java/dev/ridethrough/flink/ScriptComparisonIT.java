package dev.ridethrough.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the same scripts on Ridethrough and on Flink. */
class ScriptComparisonIT {
  @TempDir private static Path clusterDirectory;
  private static RidethroughCluster cluster;
  private static FlinkEngine flink;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new RidethroughCluster(clusterDirectory.resolve("data"));
    flink = new FlinkEngine();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
    flink.close();
  }

  @ParameterizedTest
  @MethodSource("dev.ridethrough.flink.ScriptCase#readCases")
  void givesFlinksRowsOrNamesTheDifference(ScriptCase scriptCase, @TempDir Path directory)
      throws Exception {
    RidethroughCluster.Outcome outcome = cluster.runCase(scriptCase);
    String[] expected = scriptCase.expectedOutcome().split(":");
    if (expected[0].equals("refused")) {
      assertThat(outcome.refusal()).as("%s", scriptCase).isNotEmpty();
      return;
    }
    assertThat(outcome.refusal()).as("%s", scriptCase).isEmpty();
    List<String> actualRows = sortRows(outcome.rows());
    List<String> flinkRows = sortRows(flink.computeRows(scriptCase, directory));

    if (expected[0].equals("same")) {
      assertThat(actualRows).as("%s", scriptCase).isNotEmpty().isEqualTo(flinkRows);
    } else {
      assertThat(actualRows).as("%s", scriptCase).isNotEmpty().isNotEqualTo(flinkRows);
    }
    if (expected[0].equals("warns")) {
      assertThat(outcome.warnings())
          .as("%s", scriptCase)
          .anyMatch(warning -> warning.startsWith("query q:") && warning.contains(expected[1]));
    }
  }

  private static List<String> sortRows(List<Map<String, String>> rows) {
    return rows.stream().map(Map::toString).sorted().toList();
  }
}
