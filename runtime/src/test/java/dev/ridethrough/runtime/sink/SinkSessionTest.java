package dev.ridethrough.runtime.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A sink that has had its topic for less than Kafka keeps a position has not written it. */
class SinkSessionTest {
  private static final String JOB_FILE =
      """
      name: job
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, event_time: ts}
      results: {kafka: {topic: first}}
      queries:
        counts:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_end
      """;
  private static final JobPlan UNTIMED_PLAN = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
  private static final JobPlan PLAN =
      UNTIMED_PLAN.withHistory(UNTIMED_PLAN.history().withSubmissionTime(1_000));

  @Test
  void datesATopicByTheSubmission() {
    assertThat(isTopicNamedAfter(PLAN, "first", 999)).isTrue();
    assertThat(isTopicNamedAfter(PLAN, "first", 1_000)).isFalse();
    assertThat(isTopicNamedAfter(UNTIMED_PLAN, "first", 0)).isFalse();
  }

  @Test
  void datesATopicByTheUpdateThatHasNamedIt() {
    JobPlan updated =
        UpdatePlanner.planUpdate(JOB_FILE, PLAN, JOB_FILE.replace("first", "second"), Set.of())
            .createPlan(PLAN, new JobUpdate.Position(0, 0, 0, 5_000));

    assertThat(updated.history().submittedAtMillis()).isEqualTo(1_000);
    assertThat(isTopicNamedAfter(updated, "second", 4_999)).isTrue();
    assertThat(isTopicNamedAfter(updated, "second", 5_000)).isFalse();
    assertThat(isTopicNamedAfter(updated, "first", 4_999)).isFalse();
  }

  private static boolean isTopicNamedAfter(JobPlan plan, String topic, long timeMillis) {
    return new SinkSession.JobContext(plan, List.of(), plan).isTopicNamedAfter(topic, timeMillis);
  }
}
