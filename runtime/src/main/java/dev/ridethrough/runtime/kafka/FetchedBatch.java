package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.LogRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * A record batch with a valid checksum. The checksum does not cover its base offset.
 *
 * @param followsInvalidBytes whether bytes that are no valid batch directly precede it
 * @param successorOffset the base offset in the next header, if the response includes that
 */
record FetchedBatch(RecordBatch batch, boolean followsInvalidBytes, OptionalLong successorOffset) {
  /** Identifies a batch by fields that its checksum covers. */
  record Identity(long checksum, long producerId, int baseSequence, long maxTimestampMillis) {}

  Identity getIdentity() {
    return new Identity(
        batch.checksum(), batch.producerId(), batch.baseSequence(), batch.maxTimestamp());
  }

  long getBaseOffset() {
    return batch.baseOffset();
  }

  long getNextOffset() {
    return batch.nextOffset();
  }

  boolean containsOffset(long offset) {
    return getBaseOffset() <= offset && offset < getNextOffset();
  }

  boolean isConfirmedBySuccessor() {
    return successorOffset.isPresent() && successorOffset.getAsLong() == getNextOffset();
  }

  /** Numbers the records from {@code baseOffset}, and adds those from {@code minOffset} on. */
  @SuppressWarnings("ByteBufferBackingArray") // The array is used with its offset.
  void addRecords(long baseOffset, long minOffset, List<LogRecord> records) {
    long offset = baseOffset;
    for (Record record : batch) {
      if (offset >= minOffset) {
        ByteBuffer value = record.hasValue() ? record.value() : ByteBuffer.allocate(0);
        int startIndex = value.arrayOffset() + value.position();
        records.add(
            new LogRecord(
                offset,
                ConfirmedTimeHeader.selectTimestamp(record.timestamp(), record.headers()),
                value.array(),
                startIndex,
                value.remaining()));
      }
      offset++;
    }
  }
}
