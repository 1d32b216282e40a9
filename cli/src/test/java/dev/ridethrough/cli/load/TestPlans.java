package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.Set;

final class TestPlans {
  private TestPlans() {}

  static JobPlan planJob(String yaml) {
    return JobPlanner.planJob(yaml, new ClusterSize(1, 1));
  }

  static JobPlan planVersion1Job(String yaml) {
    String stored = new String(JsonCodec.encodeValue(1, planJob(yaml)), UTF_8);
    return JsonCodec.decodeValue(
        1,
        stored
            .replace(
                "\"parserVersion\":" + InputEpoch.CURRENT_PARSER_VERSION, "\"parserVersion\":1")
            .getBytes(UTF_8),
        JobPlan.class);
  }

  static JobPlan updateJob(JobPlan plan, String yaml, String updatedYaml, long boundaryMillis) {
    return UpdatePlanner.planUpdate(yaml, plan, updatedYaml, Set.of())
        .createPlan(plan, new JobUpdate.Position(boundaryMillis, 0, 0, 0));
  }
}
