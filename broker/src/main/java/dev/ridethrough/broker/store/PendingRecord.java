package dev.ridethrough.broker.store;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;

/** A record whose append has not completed. {@code deadlineMillis} is monotonic. */
@SuppressWarnings("ArrayRecordComponent")
record PendingRecord(
    LogPartition partition,
    long timestampMillis,
    byte[] value,
    long deadlineMillis,
    Callback<Long> callback) {
  int getEncodedBytes() {
    return Entry.RECORD_OVERHEAD_BYTES + value.length;
  }
}
