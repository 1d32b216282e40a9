package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskHistoryFormatTest {
  @ParameterizedTest
  @ValueSource(strings = {"history.json", "history-with-checksum.json"})
  void readsVersion1(String fileName) {
    assertThat(DiskHistory.readHistory(Path.of("src/test/resources/stored-formats/v1", fileName)))
        .isEqualTo(new DiskHistory(17, 5L, Map.of(1, 16L, 2, 18L)));
  }

  @Test
  void readsCorruptFileAsEmptyDisk(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history.json");
    DiskHistory history = new DiskHistory(17, 5L, Map.of(1, 108L));
    history.writeHistory(file);
    assertThat(DiskHistory.readHistory(file)).isEqualTo(history);

    String content = Files.readString(file);
    for (String replacement : List.of(": 508", ": q08")) {
      Files.writeString(file, content.replace(": 108", replacement));
      assertThat(DiskHistory.readHistory(file)).isEqualTo(new DiskHistory(0, null, Map.of()));
    }
  }
}
