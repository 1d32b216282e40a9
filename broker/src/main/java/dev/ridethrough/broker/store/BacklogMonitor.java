package dev.ridethrough.broker.store;

import dev.ridethrough.core.log.LogProblem;
import java.util.Optional;

/**
 * Detects that the stores sync appends more slowly than a client makes them. A completed sync lets
 * the pending bytes drop for a moment, so it measures the share of the time with a backlog.
 */
final class BacklogMonitor {
  /** A gateway stops appending for a job at 24 MB. */
  private static final long MIN_BACKLOG_BYTES = 16 << 20;

  /** Producers with few bytes in flight show a backlog as latency instead. */
  private static final long MIN_BACKLOG_AGE_MILLIS = 500;

  /** Below this, the stores are unreachable or stalled, which is no lack of bandwidth. */
  private static final long MIN_SYNCED_BYTES = 10_000_000;

  private static final long PERIOD_MILLIS = 10_000;
  private static final long MIN_BACKLOG_MILLIS = PERIOD_MILLIS * 3 / 4;

  private long sampleMillis;
  private long periodStartMillis;
  private long backlogMillis;
  private long syncedBytes;
  private boolean hasBacklog;
  private Optional<LogProblem> problem = Optional.empty();

  BacklogMonitor(long nowMillis) {
    sampleMillis = nowMillis;
    periodStartMillis = nowMillis;
  }

  /** Describes the backlog of the latest complete period. */
  Optional<LogProblem> findProblem() {
    return problem;
  }

  void addSyncedBytes(long byteCount) {
    syncedBytes += byteCount;
  }

  /** {@code ageMillis} is that of the oldest pending frame. */
  void recordPendingFrames(long byteCount, long ageMillis, long nowMillis) {
    backlogMillis += hasBacklog ? nowMillis - sampleMillis : 0;
    hasBacklog = byteCount >= MIN_BACKLOG_BYTES || ageMillis >= MIN_BACKLOG_AGE_MILLIS;
    sampleMillis = nowMillis;
    long elapsedMillis = nowMillis - periodStartMillis;
    if (elapsedMillis >= PERIOD_MILLIS) {
      problem =
          backlogMillis < MIN_BACKLOG_MILLIS || syncedBytes < MIN_SYNCED_BYTES
              ? Optional.empty()
              : Optional.of(describeBacklog(syncedBytes / elapsedMillis / 1_000));
      periodStartMillis = nowMillis;
      backlogMillis = 0;
      syncedBytes = 0;
    }
  }

  private static LogProblem describeBacklog(long megabytesPerSecond) {
    return new LogProblem(
        LogProblem.Kind.APPEND_BACKLOG,
        "the brokers store this gateway's input at %d MB/s, which is less than it receives"
            .formatted(megabytesPerSecond),
        "check the brokers' disks and network; give each broker its own disk, or add brokers");
  }
}
