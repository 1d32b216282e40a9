package dev.ridethrough.core.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a job backs up and replays.
 *
 * @param backupIntervalMillis the interval of the modes FULL and FIXED_INTERVAL
 * @param maxReplayRowsPerSecond the replay limit of each worker, or null for none
 * @param ignoredInputs controller inputs that are replaced by constants, to measure their gain
 */
public record RecoveryPlan(
    BackupMode backupMode,
    long backupIntervalMillis,
    @Nullable Long maxReplayRowsPerSecond,
    List<ControllerInput> ignoredInputs) {
  /** ADAPTIVE is the default. The others are baselines; see journal/backup-controller.md. */
  public enum BackupMode {
    ADAPTIVE,
    FULL,
    NONE,
    FIXED_INTERVAL,
    FIXED_DIVERGENCE
  }

  /** An input of the backup controller. */
  public enum ControllerInput {
    RATE_RATIO,
    POSITION,
    FAN_IN,
    ERROR_BUDGET,
    WINDOW_PHASE,
    REPLAY_SPEED
  }
}
