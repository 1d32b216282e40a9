package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SyncedRangeFileTest {
  private static final Path SAMPLE_DIRECTORY = Path.of("src/test/resources/stored-formats/v1");
  private static final Map<String, SyncedRange> SAMPLE_RANGES =
      Map.of("topic-0", new SyncedRange(new Uuid(7, 8), 3, 2, 9));

  @TempDir private Path logDirectory;

  @Test
  void readsVersion1() throws IOException {
    assertThat(SyncedRangeFile.readRanges(SAMPLE_DIRECTORY)).isEqualTo(SAMPLE_RANGES);
  }

  /** Each index is in the start offset of one copy. */
  @ParameterizedTest
  @ValueSource(ints = {280, 408})
  void readsOtherCopyWhenOneIsCorrupt(int byteIndex) throws IOException {
    byte[] bytes = Files.readAllBytes(SAMPLE_DIRECTORY.resolve(SyncedRangeFile.FILE_NAME));
    bytes[byteIndex] ^= 1;
    Files.write(logDirectory.resolve(SyncedRangeFile.FILE_NAME), bytes);

    assertThat(SyncedRangeFile.readRanges(logDirectory)).isEqualTo(SAMPLE_RANGES);
  }

  @Test
  void keepsAllRangesWhenFileGrowsAndSlotsAreReused() throws IOException {
    Map<String, SyncedRange> expectedRanges = new HashMap<>();
    for (String topic : new String[] {"a", "b".repeat(249)}) {
      SyncedRangeFile file = new SyncedRangeFile(logDirectory);
      file.removeRange("a-5");
      expectedRanges.remove("a-5");
      for (int index = 0; index < 1_500; index++) {
        SyncedRange range = new SyncedRange(Uuid.ONE_UUID, 0, 0, index);
        file.putRange(topic + "-" + index, range);
        expectedRanges.put(topic + "-" + index, range);
      }
    }

    assertThat(SyncedRangeFile.readRanges(logDirectory)).isEqualTo(expectedRanges);
  }
}
