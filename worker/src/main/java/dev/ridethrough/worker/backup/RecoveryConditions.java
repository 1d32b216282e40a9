package dev.ridethrough.worker.backup;

/**
 * What a worker has measured about the recovery of one of its partitions after a rack loss. Rates
 * are the partition's share of its standby, which recovers other partitions at the same time.
 *
 * @param spareRowsPerSecond how fast the standby reads rows again beside its live input
 * @param peakRowsPerSecond how fast it reads them after a close, when later input waits
 * @param replayLimitRowsPerSecond the job's limit for sealed panes, or infinity
 * @param eventSpeed milliseconds of event time in a millisecond of real time; 1 in a live job
 * @param measuredDelayMillis the usual time from a window's end to its result, or 0 if unknown
 * @param live whether windows close by the clock
 * @param earlyCloseLeadMillis how long before a close the mergers usually have the early partials,
 *     after which a failure needs no takeover; 0 if they do not
 * @param maxCatchUpRows the most rows of the open pane that a takeover at a close should read, or
 *     infinity
 */
record RecoveryConditions(
    double spareRowsPerSecond,
    double peakRowsPerSecond,
    double replayLimitRowsPerSecond,
    double eventSpeed,
    long measuredDelayMillis,
    int mergeLevels,
    int fanIn,
    boolean live,
    long earlyCloseLeadMillis,
    double maxCatchUpRows) {
  double getReplayRowsPerSecond() {
    return Math.min(spareRowsPerSecond, replayLimitRowsPerSecond);
  }

  boolean isReplayLimited() {
    return replayLimitRowsPerSecond < spareRowsPerSecond;
  }

  /**
   * Returns whether a window may close long before replay could finish, at any phase. The next
   * request can close a backfill's window, whatever event time remains in it.
   */
  boolean isLimitedBackfill() {
    return !live && isReplayLimited();
  }
}
