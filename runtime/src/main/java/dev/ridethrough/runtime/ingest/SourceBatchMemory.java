package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.MemoryPool;
import java.nio.ByteBuffer;
import java.util.Iterator;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Limits the decompressed bytes of one batch of a source. A consumer's own limits count compressed
 * bytes or messages, so this is its value deserializer: it reserves memory before it copies a
 * value, and returns null for the first value that does not fit and for all later ones.
 */
final class SourceBatchMemory implements Deserializer<byte[]> {
  private static final int TARGET_MESSAGE_COUNT = 50_000;
  private static final int TARGET_VALUE_BYTES = 8 << 20;

  /** Above the target, because a discarded message has to be fetched again. */
  private static final int MAX_VALUE_BYTES = 2 * TARGET_VALUE_BYTES;

  /** The message, its parsed strings, and their encoding in a block. */
  private static final int VALUE_COPY_COUNT = 3;

  /** The message's objects, and the row's sort indexes. */
  private static final int MESSAGE_OVERHEAD_BYTES = 100;

  private static final int COLUMN_BYTES = 12;
  private static final int RESERVATION_STEP_BYTES = 256 << 10;

  private final MemoryPool.Reservation reservation;
  private final long rowBytes;
  private int messageCount;
  private long valueBytes;
  private long maxValueBytes = MAX_VALUE_BYTES;
  private boolean isDiscarding;
  private @Nullable String refusal;

  SourceBatchMemory(MemoryPool.Reservation reservation, int columnCount) {
    this.reservation = reservation;
    this.rowBytes = MESSAGE_OVERHEAD_BYTES + (long) COLUMN_BYTES * columnCount;
  }

  /** Releases the memory of the current batch, and starts an empty one. */
  void releaseBatch() {
    reservation.close();
    messageCount = 0;
    valueBytes = 0;
    maxValueBytes = MAX_VALUE_BYTES;
    isDiscarding = false;
    refusal = null;
  }

  boolean isBatchFull() {
    return isDiscarding || messageCount >= TARGET_MESSAGE_COUNT || valueBytes >= TARGET_VALUE_BYTES;
  }

  /** Returns why the memory pool ended the batch, if it did. */
  @Nullable String findRefusal() {
    return refusal;
  }

  /** Counts a message without a value, which is not deserialized, and returns an empty value. */
  byte[] addAbsentValue() {
    messageCount++;
    return new byte[0];
  }

  /** Stops counting a value that the caller has discarded. */
  void releaseMessage(byte[] value) {
    messageCount--;
    valueBytes -= value.length;
  }

  /** Accepts values again, limited only by the pool, for a batch whose offsets are fixed. */
  void resumeFixedBatch() {
    maxValueBytes = Long.MAX_VALUE;
    isDiscarding = false;
    refusal = null;
  }

  @Override
  public byte @Nullable [] deserialize(String topic, Headers headers, ByteBuffer value) {
    // A header refers to the buffer of its whole decompressed message.
    for (Iterator<Header> iterator = headers.iterator(); iterator.hasNext(); ) {
      iterator.next();
      iterator.remove();
    }
    isDiscarding = isDiscarding || !reserveMessage(value.remaining());
    return isDiscarding ? null : Utils.toArray(value);
  }

  @Override
  public byte[] deserialize(String topic, byte[] value) {
    throw new UnsupportedOperationException("the consumer passes each value as a ByteBuffer");
  }

  private boolean reserveMessage(int sizeBytes) {
    if (valueBytes > 0 && valueBytes + sizeBytes > maxValueBytes) {
      return false;
    }
    long requiredBytes =
        VALUE_COPY_COUNT * (valueBytes + sizeBytes) + rowBytes * (messageCount + 1);
    if (requiredBytes > reservation.getSizeBytes()
        && !reservation.tryResize(requiredBytes + RESERVATION_STEP_BYTES)) {
      refusal =
          ("a batch with a message of %d bytes needs %d bytes of memory, which the gateway does not"
                  + " have free for Kafka sources; give it a larger heap")
              .formatted(sizeBytes, requiredBytes + RESERVATION_STEP_BYTES);
      return false;
    }
    messageCount++;
    valueBytes += sizeBytes;
    return true;
  }
}
