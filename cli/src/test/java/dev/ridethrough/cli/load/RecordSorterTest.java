package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordSorterTest {
  @ParameterizedTest
  @ValueSource(longs = {200, 20_000, 100_000_000})
  void sortsStablyWhateverTheMemoryLimit(long memoryBytes, @TempDir Path directory)
      throws Exception {
    Random random = new Random(1);
    List<FileRecord> records =
        LongStream.range(0, 3000)
            .mapToObj(
                line -> new FileRecord(random.nextInt(100), 0, line, ("r" + line).getBytes(UTF_8)))
            .toList();
    List<String> sortedTexts = new ArrayList<>();
    try (RecordSorter sorter = new RecordSorter(directory, memoryBytes)) {
      for (FileRecord record : records) {
        sorter.addRecord(record);
      }
      sorter
          .iterateSorted()
          .forEachRemaining(
              record ->
                  sortedTexts.add(
                      new String(record.bytes(), record.textOffset(), record.textLength(), UTF_8)));
    }
    assertThat(sortedTexts)
        .isEqualTo(
            records.stream()
                .sorted(Comparator.comparingLong(FileRecord::timeMillis))
                .map(record -> "r" + record.line())
                .toList());
    assertThat(directory).isEmptyDirectory();
  }
}
