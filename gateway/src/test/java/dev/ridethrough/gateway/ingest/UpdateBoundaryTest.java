package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which open input makes the ledger refuse an added query. */
class UpdateBoundaryTest {
  private static final String JOB_TEMPLATE =
      """
      name: events
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        watermark_delay: %s
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;

  /** A producer holds the watermark a day before the first row, which is no gap between rows. */
  @ParameterizedTest
  @CsvSource({"1s, 85, false", "1s, 95, true", "1h, 1805, false", "1h, 7205, true"})
  void refusesUpdateOnlyAfterLongGapBetweenRows(String delay, long lastSeconds, boolean isRefused) {
    String text = JOB_TEMPLATE.formatted(delay);
    IngestFixture fixture = new IngestFixture(1, JobPlanner.planJob(text, new ClusterSize(1, 1)));
    fixture.postHeartbeat("slow", HISTORY_MILLIS - 86_400_000);
    fixture.postHistory(null, 1, lastSeconds);
    JobUpdate update =
        UpdatePlanner.planUpdate(text, fixture.plan, text.replace("totals", "renamed"), Set.of());

    UpdateOutcome outcome =
        fixture.awaitResult(
            fixture.callGateway(
                0,
                (gateway, callback) ->
                    gateway.service().updatePlan(IngestFixture.JOB_ID, update, 0, 0, callback)));

    long boundaryMillis = HISTORY_MILLIS + (lastSeconds + 5) * 1_000;
    assertThat(outcome)
        .isEqualTo(
            isRefused
                ? new UpdateOutcome.BoundaryRefused(boundaryMillis)
                : new UpdateOutcome.Applied());
  }
}
