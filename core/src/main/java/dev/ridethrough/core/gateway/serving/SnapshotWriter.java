package dev.ridethrough.core.gateway.serving;

import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.Iterator;
import java.util.function.Supplier;

/**
 * Appends snapshots of the fold, and trims the topic once a snapshot is durable. Every gateway runs
 * one with a different threshold; the first to write resets the others.
 */
final class SnapshotWriter {
  /** Makes many small records, such as barriers, lead to a snapshot too. */
  private static final long RECORD_OVERHEAD_BYTES = 4 << 10;

  private static final long MIN_INTERVAL_BYTES = 4 << 20;

  /** The records between two snapshots weigh at least this many times the snapshot. */
  private static final int MIN_INTERVAL_RATIO = 8;

  private static final long MAX_INTERVAL_MILLIS = 3_600_000;

  private final NodeEnvironment environment;
  private final LogPartition partition;
  private final ResultRecordCodec codec;
  private final double thresholdFactor;
  private final long intervalMillis;
  private long bytesSinceSnapshot;
  private long snapshotBytes;
  private long snapshotTimeMillis;
  private boolean writing;

  SnapshotWriter(
      NodeEnvironment environment,
      LogPartition partition,
      ResultRecordCodec codec,
      long retentionMillis) {
    this.environment = environment;
    this.partition = partition;
    this.codec = codec;
    this.thresholdFactor = environment.random().nextDouble(1, 1.5);
    this.intervalMillis = Math.min(retentionMillis, MAX_INTERVAL_MILLIS);
    this.snapshotTimeMillis = environment.clock().getMonotonicMillis();
  }

  void observeRecord(ResultRecord record, int byteCount) {
    if (record instanceof ResultRecord.Snapshot snapshot) {
      resetInterval((long) byteCount * snapshot.state().count());
    } else {
      bytesSinceSnapshot += byteCount + RECORD_OVERHEAD_BYTES;
    }
  }

  void writeSnapshotIfDue(ResultFold fold) {
    long thresholdBytes = Math.max(MIN_INTERVAL_BYTES, MIN_INTERVAL_RATIO * snapshotBytes);
    long elapsedMillis = environment.clock().getMonotonicMillis() - snapshotTimeMillis;
    boolean due =
        bytesSinceSnapshot >= thresholdFactor * thresholdBytes
            || (bytesSinceSnapshot > 0 && elapsedMillis >= thresholdFactor * intervalMillis);
    if (due && !writing) {
      writing = true;
      resetInterval(snapshotBytes);
      long nextOffset = fold.getNextOffset();
      long trimOffset = fold.findFirstRequiredOffset();
      Supplier<byte[]> encoder = fold.captureSnapshot();
      environment
          .tasks()
          .runTask(
              () -> codec.encodeSnapshot(nextOffset, encoder.get()),
              fragments -> appendFragments(fragments.iterator(), trimOffset));
    }
  }

  private void resetInterval(long byteCount) {
    snapshotBytes = byteCount;
    bytesSinceSnapshot = 0;
    snapshotTimeMillis = environment.clock().getMonotonicMillis();
  }

  /** Appends one fragment at a time, so that a large snapshot does not delay barriers. */
  private void appendFragments(Iterator<byte[]> fragments, long trimOffset) {
    Log log = environment.log();
    if (fragments.hasNext()) {
      log.appendRecord(
          partition,
          environment.clock().getEpochMillis(),
          fragments.next(),
          Log.AppendMode.IMMEDIATE,
          Callback.of(_ -> appendFragments(fragments, trimOffset), _ -> writing = false));
    } else {
      writing = false;
      log.trimBefore(partition, trimOffset, Callback.ignoreOutcome());
    }
  }
}
