package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.result.codec.ResultRecord;

/**
 * Decides when a gateway snapshots a results topic. Every gateway has a different threshold, and
 * the first snapshot restarts the intervals of the others.
 */
final class SnapshotSchedule {
  /** Makes many small records, such as barriers, lead to a snapshot too. */
  private static final long RECORD_OVERHEAD_BYTES = 4 << 10;

  private static final long MIN_INTERVAL_BYTES = 4 << 20;

  /** The records between two snapshots weigh at least this many times the snapshot. */
  private static final int MIN_INTERVAL_RATIO = 8;

  private static final long MAX_INTERVAL_MILLIS = 3_600_000;

  private final Clock clock;
  private final double thresholdFactor;
  private long retentionMillis;
  private long bytesSinceSnapshot;
  private long snapshotBytes;
  private long snapshotTimeMillis;

  SnapshotSchedule(NodeEnvironment environment, long retentionMillis) {
    clock = environment.clock();
    thresholdFactor = environment.random().nextDouble(1, 1.5);
    this.retentionMillis = retentionMillis;
    snapshotTimeMillis = clock.getMonotonicMillis();
  }

  void setRetentionMillis(long millis) {
    retentionMillis = millis;
  }

  void observeRecord(ResultRecord record, int byteCount) {
    if (record instanceof ResultRecord.Snapshot snapshot) {
      snapshotBytes = (long) byteCount * snapshot.state().count();
      restartInterval();
    } else {
      bytesSinceSnapshot += byteCount + RECORD_OVERHEAD_BYTES;
    }
  }

  boolean isDue() {
    long intervalMillis = Math.min(retentionMillis, MAX_INTERVAL_MILLIS);
    long thresholdBytes = Math.max(MIN_INTERVAL_BYTES, MIN_INTERVAL_RATIO * snapshotBytes);
    long elapsedMillis = clock.getMonotonicMillis() - snapshotTimeMillis;
    return bytesSinceSnapshot >= thresholdFactor * thresholdBytes
        || (bytesSinceSnapshot > 0 && elapsedMillis >= thresholdFactor * intervalMillis);
  }

  void restartInterval() {
    bytesSinceSnapshot = 0;
    snapshotTimeMillis = clock.getMonotonicMillis();
  }
}
