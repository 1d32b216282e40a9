package dev.ridethrough.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A record with an undeclared key instead of "note" is invalid until that key is a column. */
class LoadIdentityTest {
  private static final String JOB_FILE =
      PreparedInputTest.JOB_FILE
          .replace("COUNT(*)", "COUNT(note)")
          .replace(
              "event_time: ts",
              "event_time: ts\n  timestamp_format: epoch_millis\n  optional_columns: []");
  private static final JobPlan SUBMITTED_PLAN = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));

  private final List<InputFile> files = new ArrayList<>();
  private String jobFile = JOB_FILE;
  private JobPlan plan = SUBMITTED_PLAN;

  @TempDir Path directory;

  @Test
  void repeatsBatchesOfLoadsFromBeforeEachAddedColumn() throws IOException {
    addFile(formatRecord(1, 15_000, "note_a") + formatRecord(3, 5, "note"));
    addFile(formatRecord(2, 5, "note") + formatRecord(4, 25_000, "note_b"));
    List<String> firstBatches = listBatches();
    addColumn("note_a", 10_000);
    List<String> secondBatches = listBatches();
    addColumn("note_b", 20_000);

    assertThat(secondBatches).containsAll(firstBatches).hasSize(2);
    assertThat(listBatches()).containsAll(secondBatches).hasSize(3);
  }

  private static String formatRecord(int id, long timeMillis, String key) {
    return "{\"id\":%d,\"ts\":%d,\"%s\":\"x\"}\n".formatted(id, timeMillis, key);
  }

  private void addFile(String text) throws IOException {
    files.add(
        InputFile.fromPath(
            Files.writeString(directory.resolve(files.size() + ".ndjson"), text), null));
  }

  private void addColumn(String name, long boundaryMillis) {
    String updatedFile =
        jobFile
            .replace("VARCHAR}", "VARCHAR, " + name + ": VARCHAR}")
            .replace("optional_columns: [", "optional_columns: [" + name + ", ");
    plan =
        UpdatePlanner.planUpdate(jobFile, plan, updatedFile, Set.of())
            .createPlan(plan, new JobUpdate.Position(boundaryMillis, 0, 0, 0));
    jobFile = updatedFile;
  }

  private PreparedInput readInput() {
    PreparedInput input = new PreparedInput(SUBMITTED_PLAN, plan, directory);
    input.readFiles(files);
    return input;
  }

  /** Returns what identifies each batch to a gateway. */
  private List<String> listBatches() throws IOException {
    List<String> batches = new ArrayList<>();
    try (PreparedInput input = readInput()) {
      input.forEachGroup(
          group -> {
            for (PreparedInput.Batch batch : group) {
              String body = new String(batch.body(), StandardCharsets.UTF_8);
              batches.add(
                  "%s %d %s".formatted(input.getIdentity().contentId(), batches.size(), body));
            }
          });
    }
    return batches;
  }
}
