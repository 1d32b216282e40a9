package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A discarded query stops at once. */
final class DiscardedQueryTest {
  @Test
  @ExpectedToFail(
      value = "a discarded query closes its windows up to the update's boundary",
      withExceptions = AssertionError.class)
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
}
