package dev.ridethrough.core.worker.backup;

/**
 * What a worker has measured about the recovery of any one of its partitions after a rack loss.
 *
 * @param catchUpRowsPerSecond how fast the standby would read the open panes again
 * @param replayRowsPerSecond how fast it would read sealed panes again, within the replay limit
 * @param eventSpeed milliseconds of event time in a millisecond of real time; 1 in a live job
 * @param backupBytesPerSecond the partition's share of the cap on backup traffic
 * @param live whether windows close by the clock
 */
public record RecoveryConditions(
    double catchUpRowsPerSecond,
    double replayRowsPerSecond,
    double eventSpeed,
    double backupBytesPerSecond,
    int mergeLevels,
    int fanIn,
    boolean live) {
  boolean isReplayLimited() {
    return replayRowsPerSecond < catchUpRowsPerSecond;
  }

  /**
   * Returns whether a window may close long before replay could finish, at any phase. The next
   * request can close a backfill's window, whatever event time remains in it.
   */
  boolean isLimitedBackfill() {
    return !live && isReplayLimited();
  }
}
