package dev.ridethrough.core.plan;

import org.jspecify.annotations.Nullable;

/**
 * How a job backs up and replays.
 *
 * @param backupIntervalMillis the interval of the modes FULL and FIXED_INTERVAL
 * @param maxReplayRowsPerSecond the replay limit of each worker, or null for none
 * @param delayTargetMillis the delay from a window's end to a usable result that backups aim at if
 *     a rack fails, or null for the default
 */
public record RecoveryPlan(
    BackupMode backupMode,
    long backupIntervalMillis,
    @Nullable Long maxReplayRowsPerSecond,
    @Nullable Long delayTargetMillis) {
  private static final long DEFAULT_DELAY_TARGET_MILLIS = 800;

  /** The default target exceeds a long watermark delay by this much. */
  private static final long MIN_DEFAULT_MARGIN_MILLIS = 300;

  public RecoveryPlan withDelayTarget(@Nullable Long targetMillis) {
    return new RecoveryPlan(backupMode, backupIntervalMillis, maxReplayRowsPerSecond, targetMillis);
  }

  /** Returns the delay target, which includes {@code watermarkDelayMillis}. */
  public long computeDelayTargetMillis(long watermarkDelayMillis) {
    return delayTargetMillis == null
        ? Math.max(DEFAULT_DELAY_TARGET_MILLIS, watermarkDelayMillis + MIN_DEFAULT_MARGIN_MILLIS)
        : delayTargetMillis;
  }

  /** ADAPTIVE is the default. The others are baselines; see journal/backup-controller.md. */
  public enum BackupMode {
    ADAPTIVE,
    FULL,
    NONE,
    FIXED_INTERVAL,
    FIXED_DIVERGENCE,
    /** No backups; the standby runs a second live copy of the partition. */
    DUPLICATE
  }
}
