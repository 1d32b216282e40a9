package dev.ridethrough.worker.backup;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.worker.backup.policy.BackupPolicy;
import dev.ridethrough.worker.state.partition.PartitionState;

/** Decides when one partition's backup is due under a baseline {@link BackupPolicy}. */
final class FixedBackupSchedule {
  private final Clock clock;
  private final PartitionState state;
  private final BackupPolicy.Trigger trigger;
  private final long intervalMillis;
  private long nextBackupMillis;
  private long rowCountAtBackup;
  private double rowCountLimit;

  FixedBackupSchedule(NodeEnvironment environment, JobPlan plan, PartitionState state) {
    clock = environment.clock();
    this.state = state;
    trigger = BackupPolicy.fromPlan(plan).trigger();
    intervalMillis = plan.recovery().backupIntervalMillis();
    nextBackupMillis =
        clock.getMonotonicMillis() + environment.random().nextLong(intervalMillis + 1);
  }

  boolean isDue() {
    if (trigger != BackupPolicy.Trigger.ROW_COUNT) {
      return clock.getMonotonicMillis() >= nextBackupMillis;
    }
    // The limit is fixed once, at the rows of one interval when the first whole pane is measured.
    if (rowCountLimit == 0 && state.getInputRate().getSampleCount() >= 2) {
      rowCountLimit = state.getInputRate().getRowsPerMilli() * intervalMillis;
    }
    return rowCountLimit > 0 && state.countLiveRows() - rowCountAtBackup >= rowCountLimit;
  }

  void recordBackup() {
    nextBackupMillis = clock.getMonotonicMillis() + intervalMillis;
    rowCountAtBackup = state.countLiveRows();
  }
}
