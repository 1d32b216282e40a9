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
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.deduplication.ResponseTable;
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
 * trimmed to a snapshot that is older than {@link ResponseTable#RETENTION_MILLIS}, so the entries
 * from there on rebuild the responses that the snapshot omits.
 */
public final class LedgerReader implements StateMachine<LedgerReplica> {
  private static final int MAX_RECORDS_PER_STEP = 64;
  private static final long SNAPSHOT_INTERVAL_MILLIS = 60_000;

  /** A large snapshot delays the next one, to keep their average rate at 100 kB/s. */
  private static final long SNAPSHOT_BYTES_PER_MILLI = 100;

  private static final long TRIM_AGE_MILLIS = ResponseTable.RETENTION_MILLIS + 60_000;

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

  /** The base of a snapshot, and the active time by which all its fragments were durable. */
  private record TrimPoint(long offset, long activeMillis) {}

  private final JobPlan plan;
  private final Listener listener;
  private final LogFollower<LedgerReplica> follower;
  private final SnapshotAssembler assembler = new SnapshotAssembler(0);
  private final Deque<TrimPoint> trimPoints = new ArrayDeque<>();

  private LedgerReplica replica;
  private long snapshotActiveMillis;
  private long snapshotIntervalMillis = SNAPSHOT_INTERVAL_MILLIS;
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
    if (activeMillis - snapshotActiveMillis < snapshotIntervalMillis
        || follower.isWritingSnapshot()) {
      return;
    }
    snapshotActiveMillis = activeMillis;
    while (!trimPoints.isEmpty()
        && activeMillis - trimPoints.getFirst().activeMillis >= TRIM_AGE_MILLIS) {
      trimOffset = trimPoints.removeFirst().offset;
    }
    follower.writeSnapshot(trimOffset);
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
        if (assembler.addFragment(fragment) instanceof SnapshotAssembler.Snapshot snapshot) {
          snapshotActiveMillis = getState().getTime().getActiveMillis();
          snapshotIntervalMillis =
              Math.max(
                  SNAPSHOT_INTERVAL_MILLIS, snapshot.bytes().length / SNAPSHOT_BYTES_PER_MILLI);
          // A legacy snapshot lacks the responses that a job with lateness requires.
          if (!LedgerCodec.isLegacyVersion(snapshot.bytes()[0])) {
            trimPoints.addLast(new TrimPoint(snapshot.baseOffset(), snapshotActiveMillis));
          }
        }
      }
    }
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    return replica.captureSnapshot();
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
