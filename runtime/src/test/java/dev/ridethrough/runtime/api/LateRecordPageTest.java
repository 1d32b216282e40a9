package dev.ridethrough.runtime.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.batch.LatePanes;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LateRecordPageTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final String SOURCE =
      """
      name: job
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts}
      queries:
      """;
  private static final String QUERY =
      """
        %1$s_totals:
          sql: >
            SELECT COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' %1$s))
            GROUP BY window_start, window_end
      """;

  @Test
  void listsNoWindowBeforeTheFirstOneOfAnAddedQuery() {
    String text = SOURCE + QUERY.formatted("hour");
    JobPlan submitted = JobPlanner.planJob(text, new ClusterSize(1, 1));
    JobPlan plan =
        UpdatePlanner.planUpdate(text, submitted, text + QUERY.formatted("minute"), Set.of())
            .createPlan(submitted, new JobUpdate.Position(2 * HOUR_MILLIS, 2 * HOUR_MILLIS, 0, 0));
    // No evicted pane, and one pane with its start and its count.
    ByteWriter writer = new ByteWriter().writeVarLong(0).writeVarLong(1);
    LatePanes panes =
        LatePanes.readFrom(
            new ByteReader(writer.writeVarLong(HOUR_MILLIS).writeVarLong(5).toByteArray()));
    var selection =
        new WindowSelection(Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, 10);
    QueryHandle hourly = QueryHandle.findQuery(new UUID(1, 2), plan, "hour_totals");
    QueryHandle added = QueryHandle.findQuery(new UUID(1, 2), plan, "minute_totals");

    assertThat(StatusApi.selectLateRecords(panes, hourly, selection).windows())
        .containsExactly(hourly.findNewestLateWindow(panes));
    assertThat(StatusApi.selectLateRecords(panes, added, selection).windows()).isEmpty();
    assertThat(added.findNewestLateWindow(panes)).isNull();
  }
}
