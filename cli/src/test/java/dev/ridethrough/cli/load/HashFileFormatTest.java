package dev.ridethrough.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.cli.load.RecordHashes.HashedRecord;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sample also fixes the hash of a record of each column type, which ledgers store too. */
class HashFileFormatTest {
  private static final Path SAMPLE = Path.of("src/test/resources/stored-formats/v1/load.hashes");
  private static final long FINAL_MILLIS = 1_700_000_010_000L;
  private static final String FINAL_RECORD = "1,a,1.25,0.5,true,1700000009000";
  private static final List<String> OPEN_RECORDS =
      List.of("2,Zoë,-7.50,229.9,false,1700000010000", "3,,,,,1700000011000");
  private static final JobPlan PLAN =
      TestPlans.planJob(
          """
          name: sales
          source:
            name: sales
            columns: {id: BIGINT, shop: VARCHAR, price: "DECIMAL(9,2)", weight: DOUBLE, paid: BOOLEAN, ts: TIMESTAMP}
            partition_key: id
            event_time: ts
          queries:
            totals:
              sql: >
                SELECT window_start, window_end, COUNT(*) AS row_count
                FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '10' SECOND))
                GROUP BY window_start, window_end
          """);

  @TempDir Path directory;

  @Test
  void readsVersion1() throws IOException {
    assertThat(new HashFile(SAMPLE).isCompleteFrom(FINAL_MILLIS)).isTrue();
    assertThat(new HashFile(SAMPLE).isCompleteFrom(FINAL_MILLIS - 1)).isFalse();
    for (String record : OPEN_RECORDS) {
      assertThat(findInSample(record)).as(record).isPresent();
    }
    assertThat(findInSample(FINAL_RECORD)).isEmpty();
    assertThat(findInSample("3,,0,,,1700000011000")).isEmpty();
  }

  @Test
  void writesVersion1AsItsSample() throws IOException {
    Path file = directory.resolve("load.hashes");

    try (PreparedInput input = readRecords(FINAL_RECORD + "\n" + String.join("\n", OPEN_RECORDS))) {
      new HashFile(file)
          .writeHashes(input.getHashes(), new TimeRange(0, Long.MAX_VALUE), FINAL_MILLIS);
    }

    assertThat(file).hasSameBinaryContentAs(SAMPLE);
  }

  private Optional<HashedRecord> findInSample(String record) throws IOException {
    try (PreparedInput input = readRecords(record)) {
      assertThat(input.getEventTimes().getCount()).isEqualTo(1);
      return new HashFile(SAMPLE).findSharedRecord(input.getHashes(), 0);
    }
  }

  private PreparedInput readRecords(String lines) throws IOException {
    Path file =
        Files.writeString(directory.resolve("input.csv"), "id,shop,price,weight,paid,ts\n" + lines);
    PreparedInput input = new PreparedInput(PLAN, PLAN, directory);
    input.readFiles(List.of(InputFile.fromPath(file, null)));
    return input;
  }
}
