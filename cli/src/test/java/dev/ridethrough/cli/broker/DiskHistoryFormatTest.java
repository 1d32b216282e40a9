package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskHistoryFormatTest {
  @Test
  void readsVersion1() {
    assertThat(
            DiskHistory.readHistory(Path.of("src/test/resources/stored-formats/v1/history.json")))
        .isEqualTo(new DiskHistory(17, 5L, Map.of(1, 16L, 2, 18L)));
  }
}
