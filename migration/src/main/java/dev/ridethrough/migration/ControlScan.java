package dev.ridethrough.migration;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.follower.SnapshotAssembler.Snapshot;
import dev.ridethrough.core.follower.SnapshotFragment;
import dev.ridethrough.migration.SourceLog.Range;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The state that the control topic of an earlier release describes.
 *
 * @param range the records from the newest snapshot's base on
 */
record ControlScan(Range range, ClusterState cluster) {
  static ControlScan scanTopic(SourceLog source, Range retained) {
    // A trim that Kafka lost in a crash may have exposed unreplicated records before the snapshot.
    AtomicReference<@Nullable Snapshot> newest = new AtomicReference<>();
    SnapshotScan.scanSnapshots(source, retained, ControlScan::decodeFragment, newest::set);
    Snapshot snapshot = newest.get();
    Range range = retained.withStartOffset(snapshot == null ? 0 : snapshot.baseOffset());
    ClusterState cluster =
        snapshot == null ? new ClusterState() : ClusterState.decodeSnapshot(snapshot.bytes());
    source.readRecords(
        range,
        records ->
            records.forEach(
                record ->
                    cluster.applyRecord(
                        ControlRecord.decodeRecord(record.value()),
                        record.offset(),
                        record.timestampMillis())));
    return new ControlScan(range, cluster);
  }

  private static @Nullable SnapshotFragment decodeFragment(byte[] value) {
    return ControlRecord.decodeRecord(value) instanceof ControlRecord.SnapshotChunk chunk
        ? new SnapshotFragment(
            chunk.baseOffset(), chunk.snapshotId(), chunk.index(), chunk.count(), chunk.content())
        : null;
  }
}
