package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A discarded query stops at once. */
final class DiscardedQueryTest {
  @Test
  void makesNoRowOfAnotherQuerysOpenWindowLate() {
    String hourly = CheckpointFixture.formatJobFile(CheckpointFixture.formatWindow("TUMBLE", 60));
    String both = hourly + CheckpointFixture.MINUTE_QUERY;
    JobPlan submitted = JobPlanner.planJob(both, new ClusterSize(1, 1));
    long closingMillis = CheckpointFixture.getMillis(0);
    var position = new JobUpdate.Position(CheckpointFixture.getMillis(51), closingMillis, 0, 0);

    JobPlan plan =
        UpdatePlanner.planUpdate(both, submitted, hourly, Set.of("minutes"))
            .createPlan(submitted, position);

    long closeMillis = plan.getLastCloseTime(CheckpointFixture.getMillis(20));
    assertThat(plan.findLateLimitMillis(closeMillis)).isEqualTo(closingMillis);
  }

  /** With a window of 5 minutes, no pane is split. */
  @ParameterizedTest
  @CsvSource({"5, 0s", "5, 1m", "1440, 0s", "1440, 1m"})
  void countsTheRowsBehindTheWatermarkAfterTheDiscard(int windowMinutes, String lateness) {
    CheckpointFixture fixture =
        new CheckpointFixture(
            CheckpointFixture.EAGER_POLICY,
            CheckpointFixture.formatWindow("TUMBLE", windowMinutes),
            "partitions: 2",
            "allowed_lateness: " + lateness);
    fixture.runUntilMinute(1, 10);
    fixture.postRows(4, 0, 10);

    fixture.updateJob(CheckpointFixture.MINUTE_QUERY, "", Set.of("minutes"));
    fixture.closeUntilMinute(3);
    fixture.postRows(1, 100, 2);
    fixture.closeUntilMinute(4);
    fixture.killWorkers();
    fixture.startWorkers();
    fixture.postRows(lateness.equals("0s") ? 2 : 0, 101, 2);
    fixture.closeUntilMinute(windowMinutes);

    fixture.assertCounts(windowMinutes, 13, 24);
  }

  /** A ledger applies its stored updates again at each start. */
  @Test
  void keepsTheClosesOfAnUpdateOfAnEarlierRelease() {
    String hourly = CheckpointFixture.formatJobFile(CheckpointFixture.formatWindow("TUMBLE", 60));
    String both = hourly + CheckpointFixture.MINUTE_QUERY;
    JobPlan submitted = JobPlanner.planJob(both, new ClusterSize(1, 1));
    byte[] stored =
        UpdatePlanner.planUpdate(both, submitted, hourly, Set.of("minutes")).encodeUpdate();
    stored[0] = 3;

    JobPlan plan =
        JobUpdate.decodeUpdate(stored)
            .createPlan(
                submitted, new JobUpdate.Position(CheckpointFixture.getMillis(51), 0, 0, 0));

    long timeMillis = CheckpointFixture.getMillis(20);
    assertThat(plan.findLateLimitMillis(plan.getLastCloseTime(timeMillis))).isEqualTo(timeMillis);
  }
}
