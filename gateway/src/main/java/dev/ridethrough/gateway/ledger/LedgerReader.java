package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.follower.LogFollower;
import dev.ridethrough.core.follower.LogFollower.RestorePoint;
import dev.ridethrough.core.follower.SnapshotAssembler;
import dev.ridethrough.core.follower.SnapshotFragment;
import dev.ridethrough.core.follower.StateMachine;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.deduplication.BatchTable;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerRecord.Entry;
import dev.ridethrough.gateway.entry.LedgerRecord.Snapshot;
import dev.ridethrough.gateway.watermark.WatermarkPolicy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies a job's ledger to a {@link LedgerReplica}, and decides when to snapshot it. The ledger is
 * trimmed to a snapshot that is older than the batch table's retention, so the entries from there
 * on rebuild every retained answer.
 */
public final class LedgerReader implements StateMachine<LedgerReplica> {
  private static final int MAX_RECORDS_PER_STEP = 64;
  private static final long SNAPSHOT_INTERVAL_MILLIS = 60_000;
  private static final int SNAPSHOTS_PER_LATENESS = 8;
  private static final long TRIM_AGE_MILLIS = BatchTable.RETENTION_MILLIS + 60_000;

  /** Observes the changes of the state. */
  public interface Listener {
    /** Follows each entry that is not a duplicate; panes had closed up to the given time before. */
    void handleEntry(
        Entry entry,
        long appendTimeMillis,
        long previousClosedMillis,
        LatePosition previousSealedPosition);

    /** Reports that a snapshot has replaced records that were trimmed unread. */
    void handleGap();
  }

  /**
   * The base of a snapshot, the active time by which all its fragments were durable, and the final
   * time until which the batch table needs earlier entries.
   */
  private record TrimPoint(long offset, long activeMillis, long requiredUntilMillis) {}

  private final JobPlan plan;
  private final Listener listener;
  private final LogFollower<LedgerReplica> follower;
  private final SnapshotAssembler assembler = new SnapshotAssembler(0);
  private final Deque<TrimPoint> trimPoints = new ArrayDeque<>();

  private LedgerReplica replica;
  private long snapshotActiveMillis;
  private long trimOffset;

  public LedgerReader(NodeEnvironment environment, UUID jobId, JobPlan plan, Listener listener) {
    this.plan = plan;
    this.listener = listener;
    replica = new LedgerReplica(plan);
    follower =
        new LogFollower<>(environment, Topics.getLedger(jobId), RestorePoint.OLDEST_SNAPSHOT, this);
  }

  /** Returns the state after a prefix of the ledger. The object changes after a gap. */
  public LedgerState getState() {
    return replica.getState();
  }

  public WatermarkPolicy getPolicy() {
    return replica.getPolicy();
  }

  public LedgerReplica getReplica() {
    return replica;
  }

  public long getNextOffset() {
    return follower.getNextOffset();
  }

  public void setDelayTolerant(boolean isTolerant) {
    follower.setDelayTolerant(isTolerant);
  }

  public int applyRecords() {
    return follower.applyRecords(MAX_RECORDS_PER_STEP);
  }

  /** Called by the gateway that wrote the latest entry, so that normally only one snapshots. */
  public void writeSnapshotIfDue() {
    long activeMillis = getState().getTime().getActiveMillis();
    if (activeMillis - snapshotActiveMillis < computeSnapshotIntervalMillis()
        || follower.isWritingSnapshot()) {
      return;
    }
    snapshotActiveMillis = activeMillis;
    while (!trimPoints.isEmpty()
        && activeMillis - trimPoints.getFirst().activeMillis >= TRIM_AGE_MILLIS
        && trimPoints.getFirst().requiredUntilMillis <= getState().getFinalMillis()) {
      trimOffset = trimPoints.removeFirst().offset;
    }
    follower.writeSnapshot(trimOffset);
  }

  /** A long lateness makes each snapshot large, and the ledger keeps all of that period. */
  private long computeSnapshotIntervalMillis() {
    LatenessPlan lateness = plan.source().lateness();
    return Math.max(
        SNAPSHOT_INTERVAL_MILLIS,
        lateness == null ? 0 : lateness.allowedMillis() / SNAPSHOTS_PER_LATENESS);
  }

  public void closeCursor() {
    follower.close();
  }

  @Override
  public void applyRecord(LogRecord record) {
    switch (LedgerCodec.decodeRecord(record.value())) {
      case Entry entry -> {
        long previousClosedMillis = getState().getClosedMillis();
        LatePosition previousSealedPosition = getState().getSealedPosition();
        long appendTimeMillis = record.timestampMillis();
        if (replica.applyEntry(entry, appendTimeMillis)) {
          listener.handleEntry(
              entry, appendTimeMillis, previousClosedMillis, previousSealedPosition);
        }
      }
      case Snapshot(SnapshotFragment fragment) -> {
        if (assembler.addFragment(fragment) != null) {
          snapshotActiveMillis = getState().getTime().getActiveMillis();
          trimPoints.addLast(
              new TrimPoint(
                  fragment.baseOffset(),
                  snapshotActiveMillis,
                  getState()
                      .computeDeduplicationEnd(getState().getClosedInput().populatedTimes())));
        }
      }
    }
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    byte[] bytes = replica.encodeSnapshot();
    return () -> bytes;
  }

  @Override
  public LedgerReplica decodeSnapshot(byte[] bytes) {
    return LedgerReplica.decodeSnapshot(plan, bytes);
  }

  @Override
  public void restoreSnapshot(LedgerReplica snapshot) {
    replica = snapshot;
    listener.handleGap();
  }

  @Override
  public byte[] encodeFragment(SnapshotFragment fragment) {
    return LedgerCodec.encodeRecord(new Snapshot(fragment));
  }

  @Override
  public @Nullable SnapshotFragment decodeFragment(LogRecord record) {
    return LedgerCodec.decodeRecord(record.value()) instanceof Snapshot snapshot
        ? snapshot.fragment()
        : null;
  }
}
