package dev.ridethrough.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.runtime.config.JsonFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadProgressFormatTest {
  @Test
  void readsVersion1() {
    Path file = Path.of("src/test/resources/stored-formats/v1/load-progress.json");
    RejectionSummary rejections =
        new RejectionSummary(
            Map.of("invalid", 1L),
            List.of(new RejectionSummary.Example(0, 12, "invalid", "ts is missing")));
    TimeRange range = new TimeRange(1_700_000_000_000L, 1_700_000_010_000L);
    assertThat(JsonFiles.readFile(file, LoadProgress.FORMAT_VERSION, LoadProgress.class))
        .hasValue(
            new LoadProgress(
                List.of("/data/readings.csv"),
                3,
                true,
                2_999,
                range,
                rejections,
                null,
                null,
                null,
                null));
  }

  @Test
  void writesVersion3AsItsSample(@TempDir Path directory) {
    Path sample = Path.of("src/test/resources/stored-formats/v3/load-progress.json");
    Path file = directory.resolve("progress.json");

    JsonFiles.writeFile(
        file,
        LoadProgress.FORMAT_VERSION,
        JsonFiles.readFile(sample, LoadProgress.FORMAT_VERSION, LoadProgress.class).orElseThrow());

    assertThat(file).hasSameTextualContentAs(sample);
  }

  @Test
  void readsVersion2() {
    Path file = Path.of("src/test/resources/stored-formats/v2/load-progress.json");
    LoadProgress expected =
        new LoadProgress(
            List.of("/data/bids.csv"),
            1,
            true,
            300,
            new TimeRange(1_735_732_800_094L, 1_735_732_829_915L),
            new RejectionSummary(
                Map.of("late", 1L),
                List.of(new RejectionSummary.Example(0, 2, "late", "its window has closed"))),
            new TimeRange(1_735_732_829_915L, 1_735_732_860_000L),
            4_000_000_000L,
            new InputFingerprint(
                List.of("fe9d4fcdba11dc4034094739e1c53a5aafac1c25041261ae2fde8788db8684d1")),
            "file-0123");
    assertThat(JsonFiles.readFile(file, LoadProgress.FORMAT_VERSION, LoadProgress.class))
        .hasValue(expected);
  }
}
