package dev.ridethrough.runtime.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.SinkFormat;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TopicContentTest {
  private static final String JOB_FILE =
      """
      name: sales
      source: {name: sales, columns: {id: INT, ts: TIMESTAMP}, event_time: ts}
      results: {kafka: {format: rows, bootstrap_servers: "kafka:1", topics: {first: one, second: one}}}
      queries:
        first: {sql: "%1$s"}
        second: {sql: "%1$s"}
      """
          .formatted(
              "SELECT COUNT(*) AS n FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1'"
                  + " SECOND)) GROUP BY window_start, window_end");
  private static final SinkPosition EARLIER = new SinkPosition(5, 1, 1_000);
  private static final SinkPosition LATER = new SinkPosition(9, 0, 2_000);

  private String text = JOB_FILE;
  private JobPlan plan = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
  private final TopicContent content =
      TopicContent.createInitial("one", new UUID(1, 2), plan, EARLIER).withUntrackedEnd(0);

  @Test
  void readsAndWritesTheStoredText() {
    String storedText =
        "9.0.2000/11.1.3000/00000000-0000-0001-0000-000000000002/ROWS/3/7000/5.1.1000=2,9.0.2000=10000000000000001";
    TopicPositions positions =
        new TopicPositions(
            LATER,
            new SinkPosition(11, 1, 3_000),
            new TopicContent(
                new UUID(1, 2),
                SinkFormat.ROWS,
                Map.of(0, LATER, 1, EARLIER, 64, LATER),
                3,
                7_000));

    assertThat(PositionMetadata.parsePositions(storedText)).isEqualTo(positions);
    assertThat(PositionMetadata.formatPositions(positions)).isEqualTo(storedText);
    assertThat(PositionMetadata.parsePositions("5.1.1000/9.0.2000"))
        .isEqualTo(new TopicPositions(EARLIER, LATER));
    assertThatIllegalArgumentException().isThrownBy(() -> PositionMetadata.parsePositions("a/b/c"));
  }

  @Test
  void distrustsTheRowsOfATopicThatWasRemovedAndAddedAgain() {
    applyUpdate(JOB_FILE.replace(": one", ": two"));
    assertThat(content.applyUpdates(plan).untrackedEndMillis()).isZero();

    applyUpdate(JOB_FILE);

    assertThat(content.applyUpdates(plan).untrackedEndMillis())
        .isEqualTo(TopicContent.UNKNOWN_END_MILLIS);
  }

  @Test
  void distrustsTheRowsOfADiscardedQuery() {
    applyUpdate(JOB_FILE.replace("AS n", "AS m"), "first", "second");

    assertThat(content.applyUpdates(plan).untrackedEndMillis())
        .isEqualTo(TopicContent.UNKNOWN_END_MILLIS);
  }

  @Test
  void keepsThePositionAtWhichAQueryLeftTheTopic() {
    applyUpdate(JOB_FILE.replace("second: one", "second: two"));
    TopicContent advanced = content.advanceQueries("one", plan, LATER);
    assertThat(advanced.hasReturnedQuery("one", plan, LATER)).isFalse();

    applyUpdate(JOB_FILE);

    assertThat(advanced.selectQueryPositions("one", plan)).isEqualTo(Map.of(0, LATER, 1, EARLIER));
    assertThat(advanced.hasReturnedQuery("one", plan, LATER)).isTrue();
  }

  private void applyUpdate(String file, String... discardedNames) {
    plan =
        UpdatePlanner.planUpdate(text, plan, file, Set.of(discardedNames))
            .createPlan(plan, new JobUpdate.Position(0, 0, 0, 0));
    text = file;
  }
}
