package dev.ridethrough.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.worker.AggregationWarmUp;
import dev.ridethrough.worker.WarmUp;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class NodeWarmUpTest {
  @Test
  void gatewayEncodesTheRowsOfEveryFormat() {
    // Nine batches of 10,000 rows take at least 10 bytes a row.
    assertThat(GatewayWarmUp.runWarmUp()).isGreaterThan(900_000);
  }

  @Test
  void workerProducesResultsFromTheStoredPlan() {
    assertThat(new WarmUp(WorkerWarmUp.readPlan()).runQueries()).isGreaterThan(1_000);
    assertThat(new AggregationWarmUp(WorkerWarmUp.readPlan()).runPanes()).isGreaterThan(100_000);
  }

  @Test
  void storedPlanMatchesTheJobFile() {
    JobPlan expectedPlan = GatewayWarmUp.planJob();
    assertThat(WorkerWarmUp.readPlan())
        .as("warm-up-plan.json must hold %s", JsonMapper.shared().writeValueAsString(expectedPlan))
        .isEqualTo(expectedPlan);
  }
}
