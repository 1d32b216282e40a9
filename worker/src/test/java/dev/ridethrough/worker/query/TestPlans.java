package dev.ridethrough.worker.query;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sqloracle.JobFileTemplate;

/** Plans job files for a cluster of three workers. */
final class TestPlans {
  private TestPlans() {}

  static JobPlan planQueries(String... queries) {
    return planFile(JobFileTemplate.formatJobFile(queries));
  }

  static JobPlan planFile(String jobFile) {
    return JobPlanner.planJob(jobFile, new ClusterSize(3, 3));
  }
}
