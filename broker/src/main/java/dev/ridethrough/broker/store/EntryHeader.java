package dev.ridethrough.broker.store;

import java.nio.ByteBuffer;

/**
 * Describes an {@link Entry}.
 *
 * @param writerId a random number for each client incarnation
 * @param sequence consecutive for each writer and partition
 * @param offset the writer's {@link OffsetClock} when it built the entry
 * @param timestampMillis the latest timestamp of its records
 * @param byteCount the encoded size, with the header
 */
record EntryHeader(
    PartitionKey partition,
    long writerId,
    long sequence,
    long offset,
    long timestampMillis,
    int byteCount) {
  static final int BYTES = 48;

  static EntryHeader readFrom(ByteBuffer source) {
    return new EntryHeader(
        new PartitionKey(source.getLong(), source.getInt()),
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getInt());
  }

  ByteBuffer writeTo(ByteBuffer target) {
    return target
        .putLong(partition.topicId())
        .putInt(partition.index())
        .putLong(writerId)
        .putLong(sequence)
        .putLong(offset)
        .putLong(timestampMillis)
        .putInt(byteCount);
  }
}
