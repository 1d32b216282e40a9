package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeArrowBatchTest {
  private static final Path DIRECTORY = Path.of("../formats/src/test/resources/arrow");

  @Test
  void readsRecordBatchAboveTheRowLimitOfARequest() throws IOException {
    JobPlan plan = planJob(PreparedInputTest.JOB_FILE);
    AtomicLong matchCount = new AtomicLong();
    List<Long> invalidNumbers = new ArrayList<>();
    RecordSink sink =
        (record, error, _, _) -> {
          String expectedPrefix = "{\"id\":" + (record.line() - 1) % 127 + ",";
          if (error != null) {
            invalidNumbers.add(record.line());
          } else if (new String(record.bytes(), UTF_8).startsWith(expectedPrefix)) {
            matchCount.incrementAndGet();
          }
        };

    try (InputStream input =
        new GZIPInputStream(Files.newInputStream(DIRECTORY.resolve("long-batch.arrows.gz")))) {
      new ArrowRecordReader(new RecordValidator(plan, false), 0, sink).readStream(input);
    }

    assertThat(matchCount).hasValue(8_000_000);
    assertThat(invalidNumbers).containsExactly(8_000_001L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "plain",
        "three-batches",
        "ascii",
        "dictionary-deltas",
        "polars",
        "invalid-values"
      })
  void parsesEachSliceLikeTheWholeStream(String name) throws IOException {
    JobPlan plan = planJob(PreparedInputTest.JOB_FILE.replace("note:", "name:"));
    RecordValidator validator = new RecordValidator(plan, false);
    byte[] body = Files.readAllBytes(DIRECTORY.resolve(name + ".arrows"));
    RowBatch whole = validator.checkArrow(body, 0, Integer.MAX_VALUE);

    for (int firstRow = 0; firstRow <= whole.getRowCount(); firstRow++) {
      RowBatch slice = validator.checkArrow(body, firstRow, 2);

      assertThat(slice.getRowCount()).isEqualTo(Math.min(2, whole.getRowCount() - firstRow));
      for (int row = 0; row < slice.getRowCount(); row++) {
        assertThat(slice.isRejected(row)).isEqualTo(whole.isRejected(firstRow + row));
        for (int column = 0; column < plan.source().columns().size(); column++) {
          assertThat(slice.getColumn(column).getValue(row))
              .isEqualTo(whole.getColumn(column).getValue(firstRow + row));
        }
      }
    }
  }

  private static JobPlan planJob(String jobFile) {
    return JobPlanner.planJob(jobFile, new ClusterSize(1, 1));
  }
}
