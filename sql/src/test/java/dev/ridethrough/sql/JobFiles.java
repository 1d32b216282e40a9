package dev.ridethrough.sql;

import dev.ridethrough.core.plan.JobPlan;

/** Job files for tests. In SQL, {@code $WINDOW} stands for 10-second windows of the source. */
final class JobFiles {
  /** The line of the job file on which the first query's SQL starts. */
  static final int FIRST_SQL_LINE = 10;

  private JobFiles() {}

  static String formatJobFile(String... queries) {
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

  static JobPlan planQueries(String... queries) {
    return planFile(formatJobFile(queries));
  }

  static JobPlan planFile(String jobFile) {
    return JobPlanner.planJob(jobFile, new ClusterSize(3, 3));
  }
}
