package dev.ridethrough.worker.backup.policy;

/**
 * What selects the kinds of backup that only a large state needs. The simulation lowers the
 * thresholds, so that its few keys get those kinds too.
 *
 * @param maxUnheldKeyCount a backup waits for the key dictionary, or is self-contained, while the
 *     standby lacks more keys than this
 * @param forcesOmission whether light members are omitted even if that may make groups unavailable
 */
public record BackupThresholds(int maxUnheldKeyCount, boolean forcesOmission) {
  public static final BackupThresholds DEFAULT = new BackupThresholds(16_384, false);
}
