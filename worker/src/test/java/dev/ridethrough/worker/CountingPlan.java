package dev.ridethrough.worker;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;

/** A job with one partition that counts rows in 1-second windows. */
final class CountingPlan {
  static final JobPlan PLAN =
      JobPlanner.planJob(
          """
          name: job
          source:
            name: events
            columns: {item: BIGINT, ts: TIMESTAMP}
            partition_key: item
            event_time: ts
            partitions: 1
          queries:
            counts:
              sql: >
                SELECT window_start, window_end, COUNT(*) AS row_count
                FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                GROUP BY window_start, window_end
          """,
          new ClusterSize(1, 1));

  private CountingPlan() {}
}
