package dev.ridethrough.core.follower;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** Appends a snapshot of any size in fragments, and trims the log once all are durable. */
final class SnapshotWriter {
  private final NodeEnvironment environment;
  private final LogPartition partition;
  private final StateMachine<?> machine;
  private boolean writing;
  private boolean hasFailed;

  SnapshotWriter(NodeEnvironment environment, LogPartition partition, StateMachine<?> machine) {
    this.environment = environment;
    this.partition = partition;
    this.machine = machine;
  }

  boolean isWriting() {
    return writing;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  void writeSnapshot(long baseOffset, long trimOffset) {
    writing = true;
    long snapshotId = environment.random().nextLong();
    Supplier<byte[]> encoder = machine.captureSnapshot();
    environment
        .tasks()
        .runTask(
            () -> splitSnapshot(baseOffset, snapshotId, encoder.get()),
            fragments -> appendFragments(fragments.iterator(), trimOffset));
  }

  private List<SnapshotFragment> splitSnapshot(long baseOffset, long snapshotId, byte[] bytes) {
    long length = bytes.length;
    int count = Math.max(1, Math.ceilDiv(bytes.length, machine.getMaxFragmentBytes()));
    List<SnapshotFragment> fragments = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      byte[] part =
          Arrays.copyOfRange(
              bytes, (int) (length * index / count), (int) (length * (index + 1) / count));
      fragments.add(new SnapshotFragment(baseOffset, snapshotId, index, count, part));
    }
    return fragments;
  }

  private void finishSnapshot(boolean isDurable) {
    writing = false;
    hasFailed = !isDurable;
  }

  /** Appends one fragment at a time, so that a large snapshot does not delay other records. */
  private void appendFragments(Iterator<SnapshotFragment> fragments, long trimOffset) {
    Log log = environment.log();
    if (fragments.hasNext()) {
      log.appendRecord(
          partition,
          Math.max(0, environment.clock().getEpochMillis()),
          machine.encodeFragment(fragments.next()),
          Log.AppendMode.IMMEDIATE,
          Callback.of(_ -> appendFragments(fragments, trimOffset), _ -> finishSnapshot(false)));
    } else {
      finishSnapshot(true);
      log.trimBefore(partition, trimOffset, Callback.ignoreOutcome());
    }
  }
}
