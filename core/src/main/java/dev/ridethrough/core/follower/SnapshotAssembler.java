package dev.ridethrough.core.follower;

import dev.ridethrough.core.codec.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Joins fragments, which may be repeated, reordered and interleaved, into snapshots. */
public final class SnapshotAssembler {
  /** The encoded state after all records before {@code baseOffset}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Snapshot(long baseOffset, byte[] bytes) {}

  private record SnapshotKey(long baseOffset, long snapshotId) {}

  private final Map<SnapshotKey, SortedMap<Integer, byte[]>> partsBySnapshot = new HashMap<>();
  private long minBaseOffset;

  /** Ignores the snapshots whose base is before {@code minBaseOffset}. */
  public SnapshotAssembler(long minBaseOffset) {
    this.minBaseOffset = minBaseOffset;
  }

  /** Returns the snapshot that {@code fragment} completes, if it is newer than all earlier ones. */
  public @Nullable Snapshot addFragment(SnapshotFragment fragment) {
    if (fragment.baseOffset() < minBaseOffset) {
      return null;
    }
    SortedMap<Integer, byte[]> parts =
        partsBySnapshot.computeIfAbsent(
            new SnapshotKey(fragment.baseOffset(), fragment.snapshotId()), _ -> new TreeMap<>());
    parts.put(fragment.index(), fragment.bytes());
    if (parts.size() < fragment.count()) {
      return null;
    }
    minBaseOffset = fragment.baseOffset() + 1;
    partsBySnapshot.keySet().removeIf(key -> key.baseOffset() < minBaseOffset);
    ByteWriter writer = new ByteWriter();
    parts.values().forEach(bytes -> writer.writeRawBytes(bytes, 0, bytes.length));
    return new Snapshot(fragment.baseOffset(), writer.toByteArray());
  }
}
