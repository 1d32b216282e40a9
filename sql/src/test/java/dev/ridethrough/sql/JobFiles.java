package dev.ridethrough.sql;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.sqloracle.JobFileTemplate;

/** Plans job files for a cluster of three workers. */
final class JobFiles {
  private JobFiles() {}

  static JobPlan planQueries(String... queries) {
    return planFile(JobFileTemplate.formatJobFile(queries));
  }

  static JobPlan planFile(String jobFile) {
    return JobPlanner.planJob(jobFile, new ClusterSize(3, 3));
  }
}
