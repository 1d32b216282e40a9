package dev.ridethrough.worker;

import dev.ridethrough.core.control.ControlClient;

/** Reports a job's ready partitions and lost panes to the control topic. */
final class ReportingComponent implements JobComponent {

  private final MergeComponent merges;
  private final AppliedJob applied;
  private final PartitionHost host;
  private final ReadinessReporter readinessReporter;
  private final LossReporter lossReporter;

  ReportingComponent(JobContext context, MergeComponent merges, ControlClient controlClient) {
    this.merges = merges;
    applied = context.applied();
    host = context.host();
    readinessReporter =
        new ReadinessReporter(context.environment(), controlClient, host, context.standbyStore());
    lossReporter = new LossReporter(context.environment(), controlClient);
  }

  @Override
  public void runMaintenance() {
    readinessReporter.reportPartitions(
        applied.getJob(), merges.findBacklogPauseTimeMillis(), merges.findLivePauseTimeMillis());
    lossReporter.reportChanges(
        applied.getJob(), host.getSkippedWindows().appendStates(host.listPartitions()));
  }
}
