package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import org.junit.jupiter.api.Test;

class TableErrorTest {
  private static final String JOB_FILE =
      """
      name: job
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, event_time: ts}
      tables:
        meters: {columns: {meter_id: BIGINT, installed: TIMESTAMP}, primary_key: meter_id}
      queries:
        counts:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_end
      """;

  @Test
  void namesTheSettingOfTheTable() {
    var table = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1)).tables().getFirst();
    byte[] body = "meter_id,installed\n1,2027-01-06 18:00:00\n2,source.time_zone\n".getBytes(UTF_8);

    var rows = BatchParser.parseBatch(InputFormat.CSV, body, InputSchema.fromTable(table, false));

    assertThat(rows.listRejections().getFirst().message()).contains("tables.meters.time_zone");
    assertThat(rows.listRejections().getLast().message())
        .contains("'source.time_zone'", "tables.meters.timestamp_format");
  }
}
