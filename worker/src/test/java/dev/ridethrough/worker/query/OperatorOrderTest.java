package dev.ridethrough.worker.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.sql.UpdatePlanner;
import dev.ridethrough.sqloracle.JobFileTemplate;
import dev.ridethrough.worker.merge.OperatorPlan;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OperatorOrderTest {
  private static final String SUMS =
      "SELECT window_start, window_end, tag, SUM(amount) AS total FROM $WINDOW GROUP BY"
          + " window_start, window_end, tag";
  private static final String FILTERED =
      "SELECT window_start, window_end, SUM(10 / amount) AS total FROM $WINDOW WHERE amount <> 0"
          + " GROUP BY window_start, window_end";

  @Test
  void keepsOperatorIndexesAcrossAnUpdate() {
    String text = JobFileTemplate.formatJobFile(SUMS, FILTERED);
    String updatedText =
        JobFileTemplate.formatJobFile(SUMS, FILTERED, SUMS, SUMS.replace("SUM", "MAX"));
    JobPlan submitted = TestPlans.planFile(text);

    JobPlan plan =
        UpdatePlanner.planUpdate(text, submitted, updatedText, Set.of())
            .createPlan(submitted, new JobUpdate.Position(20_000, 20_000, 0, 0));

    assertThat(OperatorPlan.listOperators(plan))
        .hasSize(4)
        .startsWith(OperatorPlan.listOperators(submitted).toArray(OperatorPlan[]::new));
  }
}
