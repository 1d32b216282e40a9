package dev.ridethrough.core.follower;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic function of one log partition's records, whose snapshots are records of the same
 * partition.
 *
 * @param <S> the decoded form of a snapshot
 */
public interface StateMachine<S> {
  /** Applies the next record, which may be a snapshot fragment. */
  void applyRecord(LogRecord record);

  /** Returns an encoder of the current state that may run later, on any thread. */
  Supplier<byte[]> captureSnapshot();

  /** May run on any thread. */
  S decodeSnapshot(byte[] bytes);

  /** Replaces the state with a later one. The records in between are never applied. */
  void restoreSnapshot(S snapshot);

  /** The default leaves room for a header. */
  default int getMaxFragmentBytes() {
    return Log.MAX_RECORD_BYTES / 2;
  }

  byte[] encodeFragment(SnapshotFragment fragment);

  /** Returns null if {@code record} is not a snapshot fragment. */
  @Nullable SnapshotFragment decodeFragment(LogRecord record);
}
