package dev.ridethrough.sqloracle;

/** Job files for tests. In SQL, {@code $WINDOW} stands for 10-second windows of the source. */
public final class JobFileTemplate {
  /** The line of the job file on which the first query's SQL starts. */
  public static final int FIRST_SQL_LINE = 10;

  private JobFileTemplate() {}

  public static String formatJobFile(String... queries) {
    StringBuilder file =
        new StringBuilder(
            """
            name: test
            source:
              name: events
              columns: {id: BIGINT, ts: TIMESTAMP, tag: VARCHAR, amount: BIGINT, value: "DECIMAL(6,2)", order: INT}
              partition_key: id
              event_time: ts
            queries:
            """);
    for (int index = 0; index < queries.length; index++) {
      String sql =
          queries[index].replace(
              "$WINDOW", "TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))");
      file.append("  q%d:\n    sql: >\n%s".formatted(index, sql.indent(6)));
    }
    return file.toString();
  }
}
