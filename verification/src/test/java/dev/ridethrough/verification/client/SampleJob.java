package dev.ridethrough.verification.client;

/** A job that sums amounts by site over 10-second windows. */
final class SampleJob {
  static final String QUERY = "totals";
  static final long START_MILLIS = 1_700_000_000_000L;

  private SampleJob() {}

  static String formatJobFile(String name) {
    return """
    name: %s
    source:
      name: sales
      columns: {id: BIGINT, site: VARCHAR, ts: TIMESTAMP, amount: "DECIMAL(10,2)"}
      partition_key: id
      event_time: ts
      partitions: 4
    queries:
      totals:
        sql: >
          SELECT window_start, window_end, site, SUM(amount) AS amount
          FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '10' SECOND))
          GROUP BY window_start, window_end, site
    """
        .formatted(name);
  }
}
