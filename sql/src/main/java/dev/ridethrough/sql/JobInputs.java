package dev.ridethrough.sql;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TablePlan;
import java.util.List;

/** What the queries of a job may read. {@code tables} includes those that updates have removed. */
record JobInputs(SourcePlan source, List<TablePlan> tables) {
  static JobInputs fromPlan(JobPlan plan) {
    return new JobInputs(plan.source(), plan.tables());
  }
}
