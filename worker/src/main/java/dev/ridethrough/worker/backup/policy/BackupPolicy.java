package dev.ridethrough.worker.backup.policy;

import dev.ridethrough.core.plan.JobPlan;

/**
 * What a job's {@code backup.mode} means to a worker. Every mode but {@code adaptive} is a baseline
 * for benchmarks; see {@code journal/backup-controller.md}.
 *
 * @param resendsKeys whether every backup starts a session, and so has the whole dictionary
 * @param duplicatesPartitions whether a standby always runs its partitions too
 */
public record BackupPolicy(
    Trigger trigger, Precision precision, boolean resendsKeys, boolean duplicatesPartitions) {
  /** What makes a backup due. Only the controller's backups are capped. */
  public enum Trigger {
    CONTROLLER,
    INTERVAL,
    ROW_COUNT,
    NEVER
  }

  /** The least that a backup may keep. */
  public enum Precision {
    EXACT,
    ROUNDED,
    HEAVY_KEYS
  }

  public static BackupPolicy fromPlan(JobPlan plan) {
    return switch (plan.recovery().backupMode()) {
      case ADAPTIVE -> new BackupPolicy(Trigger.CONTROLLER, Precision.HEAVY_KEYS, false, false);
      case FULL -> new BackupPolicy(Trigger.INTERVAL, Precision.EXACT, true, false);
      case FIXED_INTERVAL -> new BackupPolicy(Trigger.INTERVAL, Precision.ROUNDED, false, false);
      case FIXED_DIVERGENCE -> new BackupPolicy(Trigger.ROW_COUNT, Precision.ROUNDED, false, false);
      case NONE -> new BackupPolicy(Trigger.NEVER, Precision.EXACT, false, false);
      case DUPLICATE -> new BackupPolicy(Trigger.NEVER, Precision.EXACT, false, true);
    };
  }

  public boolean sendsBackups() {
    return trigger != Trigger.NEVER;
  }

  public boolean usesController() {
    return trigger == Trigger.CONTROLLER;
  }

  public boolean allowsRounding() {
    return precision != Precision.EXACT;
  }

  public boolean allowsOmission() {
    return precision == Precision.HEAVY_KEYS;
  }
}
