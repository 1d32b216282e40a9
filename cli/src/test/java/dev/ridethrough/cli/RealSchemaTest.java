package dev.ridethrough.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The generator's string IDs and decimals, through the parsers. */
class RealSchemaTest {
  private static final String JOB_FILE =
      """
      name: real
      source:
        name: readings
        columns: {%s}
        partition_key: meter_id
        event_time: ts
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;

  /** The sender's type of {@code reactive_varh} is DECIMAL(9, 1). */
  @ParameterizedTest
  @CsvSource({"'9, 1', false", "'9, 3', false", "'4, 1', true"})
  void givesTheSameRowsInEveryFormat(String precisionAndScale, boolean rejectsRows) {
    String columns = ReadingSchema.REAL.formatColumns().replace("9, 1", precisionAndScale);
    JobPlan plan = JobPlanner.planJob(JOB_FILE.formatted(columns), new ClusterSize(1, 1));
    Population population = new Population(1, 1_000, 20, 4, ReadingSchema.REAL, 15);
    ReadingBatch readings = new ReadingBatch();
    new ReadingSource(
            new Workload(population, RateProfile.ofConstantRate(5_000), 1, 1_800_000_000_000L, 100))
        .fillBatch(0, 1, readings);

    List<String> expectedRows = listValidRows(BatchFormat.CSV, readings, plan);

    assertThat(expectedRows).isNotEmpty();
    assertThat(expectedRows.size() < readings.rowCount).isEqualTo(rejectsRows);
    for (BatchFormat format : BatchFormat.values()) {
      assertThat(listValidRows(format, readings, plan)).isEqualTo(expectedRows);
    }
  }

  private static List<String> listValidRows(
      BatchFormat format, ReadingBatch readings, JobPlan plan) {
    byte[] body = format.encodeBatch(readings, ReadingSchema.REAL);
    RowBatch rows = BatchParser.parseBatch(format.getContentType(), body, plan);
    return IntStream.range(0, rows.getRowCount())
        .filter(row -> !rows.isRejected(row))
        .mapToObj(
            row ->
                IntStream.range(0, rows.getColumnCount())
                    .mapToObj(column -> rows.getColumn(column).getValue(row))
                    .toList()
                    .toString())
        .toList();
  }
}
