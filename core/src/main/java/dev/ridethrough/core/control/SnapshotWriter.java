package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ControlRecord.SnapshotChunk;
import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.Arrays;

/** Appends a snapshot of the fold, and then trims the control topic to the snapshot's base. */
final class SnapshotWriter {
  static final int INTERVAL_RECORD_COUNT = 2_048;

  /** Base64 makes a chunk one third larger. */
  static final int MAX_CHUNK_BYTES = Log.MAX_RECORD_BYTES / 2;

  private final NodeEnvironment environment;
  private final ControlFold fold;
  private long lastAttemptOffset;

  SnapshotWriter(NodeEnvironment environment, ControlFold fold) {
    this.environment = environment;
    this.fold = fold;
  }

  /** A node later in the ring waits longer, so it writes only if those before it have not. */
  void writeSnapshotIfDue() {
    long baseOffset = fold.getNextOffset();
    long recordCount = baseOffset - Math.max(fold.getLastSnapshotOffset(), lastAttemptOffset);
    if (recordCount < INTERVAL_RECORD_COUNT) {
      return;
    }
    int position = fold.getState().getMembership().getRing().findPosition(environment.identity());
    if (recordCount >= INTERVAL_RECORD_COUNT * (position + 1L)) {
      lastAttemptOffset = baseOffset;
      byte[] content = fold.getState().createSnapshot().encodeSnapshot();
      appendChunk(environment.random().nextLong(), baseOffset, content, 0);
    }
  }

  private void appendChunk(long snapshotId, long baseOffset, byte[] content, int index) {
    int count = Math.ceilDiv(content.length, MAX_CHUNK_BYTES);
    if (index == count) {
      environment.log().trimBefore(Topics.CONTROL, baseOffset, Callback.ignoreOutcome());
      return;
    }
    int start = index * MAX_CHUNK_BYTES;
    byte[] part =
        Arrays.copyOfRange(content, start, Math.min(content.length, start + MAX_CHUNK_BYTES));
    ControlClient.appendToTopic(
        environment,
        new SnapshotChunk(snapshotId, baseOffset, index, count, part),
        Callback.of(_ -> appendChunk(snapshotId, baseOffset, content, index + 1), _ -> {}));
  }
}
