package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ControlRecord.SnapshotChunk;
import dev.ridethrough.core.follower.LogFollower;
import dev.ridethrough.core.follower.LogFollower.RestorePoint;
import dev.ridethrough.core.follower.SnapshotFragment;
import dev.ridethrough.core.follower.StateMachine;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the control topic to a {@link ClusterState}, and decides when to snapshot it. */
final class ControlReader implements StateMachine<ClusterSnapshot> {
  private static final int MAX_RECORDS_PER_STEP = 256;
  private static final int MIN_SNAPSHOT_INTERVAL_RECORD_COUNT = 2_048;

  /**
   * A snapshot's size follows the fleet's, so this keeps its share of each node's traffic constant.
   */
  private static final int SNAPSHOT_INTERVAL_RECORDS_PER_WORKER = 8;

  /** A fragment travels like any small record: inline, and on the connections that are open. */
  private static final int MAX_FRAGMENT_BYTES = 8 << 10;

  private final ClusterState state = new ClusterState();
  private final NodeIdentity identity;
  private final LogFollower<ClusterSnapshot> follower;

  /** The offset of the last snapshot chunk, or of this node's last attempt to write one. */
  private long lastSnapshotOffset;

  ControlReader(NodeEnvironment environment) {
    identity = environment.identity();
    follower = new LogFollower<>(environment, Topics.CONTROL, RestorePoint.OLDEST_SNAPSHOT, this);
  }

  ClusterState getState() {
    return state;
  }

  /** Returns the offset of the first record that the state does not include. */
  long getNextOffset() {
    return follower.getNextOffset();
  }

  void setDelayTolerant(boolean isTolerant) {
    follower.setDelayTolerant(isTolerant);
  }

  int applyRecords() {
    return follower.applyRecords(MAX_RECORDS_PER_STEP);
  }

  /** A node later in the ring waits longer, so it writes only if those before it have not. */
  void writeSnapshotIfDue() {
    long recordCount = getNextOffset() - lastSnapshotOffset;
    long intervalRecordCount =
        Math.max(
            MIN_SNAPSHOT_INTERVAL_RECORD_COUNT,
            SNAPSHOT_INTERVAL_RECORDS_PER_WORKER * state.getWorkerCount());
    if (recordCount < intervalRecordCount || follower.isWritingSnapshot()) {
      return;
    }
    int position = state.getMembership().getRing().findPosition(identity);
    if (recordCount >= intervalRecordCount * (position + 1L)) {
      lastSnapshotOffset = getNextOffset();
      follower.writeSnapshot(getNextOffset());
    }
  }

  @Override
  public void applyRecord(LogRecord record) {
    ControlRecord decoded = ControlRecord.decodeRecord(record.value());
    state.applyRecord(decoded, record.offset(), record.timestampMillis());
    if (decoded instanceof SnapshotChunk) {
      lastSnapshotOffset = record.offset();
    }
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    byte[] bytes = state.createSnapshot().encodeSnapshot();
    return () -> bytes;
  }

  @Override
  public ClusterSnapshot decodeSnapshot(byte[] bytes) {
    return ClusterSnapshot.decodeSnapshot(bytes);
  }

  @Override
  public void restoreSnapshot(ClusterSnapshot snapshot) {
    state.restoreSnapshot(snapshot);
  }

  @Override
  public byte[] encodeFragment(SnapshotFragment fragment) {
    return new SnapshotChunk(
            fragment.snapshotId(),
            fragment.baseOffset(),
            fragment.index(),
            fragment.count(),
            fragment.bytes())
        .encodeRecord();
  }

  @Override
  public @Nullable SnapshotFragment decodeFragment(LogRecord record) {
    return ControlRecord.decodeRecord(record.value()) instanceof SnapshotChunk chunk
        ? new SnapshotFragment(
            chunk.baseOffset(), chunk.snapshotId(), chunk.index(), chunk.count(), chunk.content())
        : null;
  }

  @Override
  public int getMaxFragmentBytes() {
    return MAX_FRAGMENT_BYTES;
  }
}
