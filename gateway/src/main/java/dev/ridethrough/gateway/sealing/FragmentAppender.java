package dev.ridethrough.gateway.sealing;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import java.util.List;

/** Appends manifests and notices of any size to the input. */
final class FragmentAppender {
  private FragmentAppender() {}

  /** Returns the number of appends, each of which completes {@code callback}. */
  static int appendRecord(
      Log log,
      LogPartition partition,
      long timestampMillis,
      byte[] record,
      Log.AppendMode mode,
      Callback<Long> callback) {
    List<byte[]> parts = InputRecordCodec.splitRecord(record);
    parts.forEach(part -> log.appendRecord(partition, timestampMillis, part, mode, callback));
    return parts.size();
  }
}
