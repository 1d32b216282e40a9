package dev.ridethrough.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares input with the fingerprint of an earlier load. */
class InputOverlapTest {
  private static final JobPlan PLAN =
      JobPlanner.planJob(PreparedInputTest.JOB_FILE, new ClusterSize(1, 1));

  @TempDir Path directory;

  /** The earlier file has the times 1,000 to 1,399. Each file lists the newest record first. */
  @ParameterizedTest
  @CsvSource({
    "1000, 9000, true",
    "0, 9000, true",
    "1100, 1300, true",
    "1399, 9000, true",
    "0, 1001, true",
    "1400, 9000, false",
    "0, 1000, false"
  })
  void detectsSharedRecordsAtAnyPosition(int startMillis, int endMillis, boolean isShared)
      throws IOException {
    for (int id = 0; id < 10; id++) {
      var state = new ProgressDirectory(directory.resolve("state-" + id));
      InputFingerprint earlier = readFingerprint(state, id, 1_000, 1_400);
      state.writeProgress("earlier", LoadProgress.createInitial(List.of(), earlier, "earlier"));

      assertThat(earlier.sharesRecord(readFingerprint(state, id, startMillis, endMillis)))
          .as("id=%d", id)
          .isEqualTo(isShared);
    }
  }

  private InputFingerprint readFingerprint(
      ProgressDirectory state, int id, int startMillis, int endMillis) throws IOException {
    String text =
        IntStream.rangeClosed(1, endMillis - startMillis)
            .mapToObj(offset -> "%d,%d,a\n".formatted(id, endMillis - offset))
            .collect(Collectors.joining("", "id,ts,note\n", ""));
    Path file = Files.writeString(directory.resolve("input.csv"), text);
    try (PreparedInput input = new PreparedInput(PLAN, PLAN, directory)) {
      input.readFiles(List.of(InputFile.fromPath(file, null)), state);
      return input.getFingerprint();
    }
  }
}
