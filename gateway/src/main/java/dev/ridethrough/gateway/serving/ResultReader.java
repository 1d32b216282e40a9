package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.follower.LogFollower;
import dev.ridethrough.core.follower.LogFollower.RestorePoint;
import dev.ridethrough.core.follower.SnapshotFragment;
import dev.ridethrough.core.follower.StateMachine;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies one results topic to a {@link ResultIndex}. */
final class ResultReader implements StateMachine<ResultIndex> {
  private static final int MAX_RECORDS_PER_CYCLE = 256;
  private static final long FALLBACK_TRIM_INTERVAL_MILLIS = 10_000;

  private final NodeEnvironment environment;
  private final LogPartition partition;
  private final JobPlan plan;
  private final FragmentStore fragmentStore;
  private final ResultRecordCodec codec;
  private final SnapshotSchedule snapshotSchedule;
  private final LogFollower<ResultIndex> follower;
  private ResultIndex resultIndex;

  /** The highest base offset of a snapshot whose last fragment has been applied. */
  private long snapshotBaseOffset;

  private long nextFallbackTrimMillis = Long.MIN_VALUE;

  ResultReader(
      NodeEnvironment environment,
      LogPartition partition,
      JobPlan plan,
      FragmentStore fragmentStore) {
    this.environment = environment;
    this.partition = partition;
    this.plan = plan;
    this.fragmentStore = fragmentStore;
    this.codec = new ResultRecordCodec(plan);
    this.snapshotSchedule = new SnapshotSchedule(environment, plan.resultRetentionMillis());
    this.resultIndex = new ResultIndex(plan);
    this.follower = new LogFollower<>(environment, partition, RestorePoint.NEWEST_SNAPSHOT, this);
  }

  /** The instance changes when a snapshot is restored, but its offset never decreases. */
  ResultIndex getIndex() {
    return resultIndex;
  }

  void setRetentionMillis(long retentionMillis) {
    snapshotSchedule.setRetentionMillis(retentionMillis);
  }

  int doWork() {
    return follower.applyRecords(MAX_RECORDS_PER_CYCLE);
  }

  void close() {
    follower.close();
  }

  @Override
  public void applyRecord(LogRecord logRecord) {
    ResultRecord record = codec.decodeRecord(logRecord.value());
    if (record instanceof ResultRecord.Candidate
        || record instanceof ResultRecord.UnavailableWindows) {
      fragmentStore.cacheRecord(partition, logRecord);
    }
    resultIndex.applyRecord(logRecord.timestampMillis(), record);
    snapshotSchedule.observeRecord(record, logRecord.byteCount());
    if (snapshotSchedule.isDue() && !follower.isWritingSnapshot()) {
      snapshotSchedule.restartInterval();
      follower.writeSnapshot(resultIndex.findFirstRequiredOffset());
    }
    if (record instanceof ResultRecord.Snapshot(long baseOffset, ResultRecord.Fragment part)
        && part.index() == part.count() - 1) {
      // A writer appends a fragment only once the previous one is durable.
      snapshotBaseOffset = Math.max(snapshotBaseOffset, baseOffset);
    } else if (record instanceof ResultRecord.Barrier && follower.hasSnapshotFailed()) {
      trimToEarlierSnapshot();
    }
  }

  /** A full disk refuses new snapshots, so only an existing one lets expired results free it. */
  private void trimToEarlierSnapshot() {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (snapshotBaseOffset > 0 && nowMillis >= nextFallbackTrimMillis) {
      nextFallbackTrimMillis = nowMillis + FALLBACK_TRIM_INTERVAL_MILLIS;
      long trimOffset = Math.min(snapshotBaseOffset, resultIndex.findFirstRequiredOffset());
      environment.log().trimBefore(partition, trimOffset, Callback.ignoreOutcome());
    }
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    return resultIndex.captureSnapshot();
  }

  @Override
  public ResultIndex decodeSnapshot(byte[] bytes) {
    return ResultIndex.decodeSnapshot(plan, bytes);
  }

  @Override
  public void restoreSnapshot(ResultIndex snapshot) {
    resultIndex = snapshot;
  }

  @Override
  public byte[] encodeFragment(SnapshotFragment fragment) {
    return codec.encodeSnapshotFragment(fragment);
  }

  @Override
  public @Nullable SnapshotFragment decodeFragment(LogRecord record) {
    // Snapshots of one offset are equal, so fragments of different writers can be combined.
    return codec.decodeRecord(record.value())
            instanceof ResultRecord.Snapshot(long baseOffset, ResultRecord.Fragment part)
        ? new SnapshotFragment(baseOffset, 0, part.index(), part.count(), part.bytes())
        : null;
  }
}
