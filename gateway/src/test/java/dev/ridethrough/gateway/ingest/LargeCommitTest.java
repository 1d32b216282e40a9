package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LargeCommitTest {
  private static final String JOB_FILE =
      """
      name: events
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        partitions: 4096
        log_partitions: 4096
        max_log_size: 1TiB
      error_budget: 0
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;

  @Test
  void commitsBatchWithManySeriesInThousandsOfLogPartitions() {
    IngestFixture fixture =
        new IngestFixture(1, JobPlanner.planJob(JOB_FILE, new ClusterSize(3, 3)));
    // Each of these 46 panes is in another aligned power-of-two range.
    long[] times =
        LongStream.range(0, 23)
            .flatMap(bit -> LongStream.of(1L << bit, (1L << 24) - 1 - (1L << bit)))
            .sorted()
            .flatMap(pane -> LongStream.generate(() -> ((8L << 24) + pane) * 10_000).limit(14_000))
            .toArray();

    assertThat(fixture.postRows(createHeaders("a", 0), times)).isEmpty();
    assertThat(fixture.listCountedKeys().size()).isEqualTo(times.length);
  }
}
