package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.http.ApiClient;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A backfill that counts rows, to show that a deployment works from ingest to results. */
final class CountingJob {
  static final String NAME = "counting";
  static final String QUERY = "row_count";
  static final String YAML =
      """
      name: counting
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        partitions: 6
      error_budget: 0
      queries:
        row_count:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;

  private static final long WINDOW_MILLIS = 10_000;
  private static final long START_MILLIS = Instant.parse("2024-01-01T00:00:00Z").toEpochMilli();
  private static final int ROWS_PER_BATCH = 100;

  private int batchCount;

  /** Sends one more batch into the same window, and repeats it until it is acknowledged. */
  void sendBatch(ApiClient client) {
    String body =
        IntStream.range(0, ROWS_PER_BATCH)
            .mapToObj(id -> id + "," + START_MILLIS + "\n")
            .collect(Collectors.joining("", "id,ts\n", ""));
    String[] headers = {"Producer-Id", "test", "Producer-Sequence", Integer.toString(batchCount++)};
    Waits.waitUntil(
        "an acknowledgement",
        Duration.ofSeconds(60),
        () -> client.postRecords(NAME, "text/csv", body, headers).status() == 200);
  }

  /** Counts a batch that the cluster already holds. */
  void skipBatch() {
    batchCount++;
  }

  void closeWindow(ApiClient client) {
    client.postWatermark(NAME, START_MILLIS + WINDOW_MILLIS);
  }

  void assertCountedOnce(ApiClient client) {
    var result = client.waitForExactResult(NAME, QUERY, START_MILLIS);
    assertThat(result.at("/groups/0/rows/0/row_count").asInt())
        .isEqualTo(batchCount * ROWS_PER_BATCH);
  }
}
