package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.node.MemoryPool.Reservation;
import java.nio.ByteBuffer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.memory.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * Reserves memory before Kafka's client allocates a response. The limits of a fetch do not apply to
 * its first record batch, which may be as large as the topic allows.
 */
final class ResponseMemory implements MemoryPool {
  private static final int MAX_UNRESERVED_BYTES = 64 << 10;

  private final Reservation reservation;
  private @Nullable String refusal;

  ResponseMemory(Reservation reservation) {
    this.reservation = reservation;
  }

  /** Returns once why the last response was refused, which has closed its connection. */
  @Nullable String takeRefusal() {
    String lastRefusal = refusal;
    refusal = null;
    return lastRefusal;
  }

  @Override
  public ByteBuffer tryAllocate(int sizeBytes) {
    if (sizeBytes > MAX_UNRESERVED_BYTES && !reservation.tryGrow(sizeBytes)) {
      refusal = SourceClient.describeMemoryShortage("a response", sizeBytes);
      throw new KafkaException(refusal);
    }
    return ByteBuffer.allocate(sizeBytes);
  }

  /** Kafka's client does not release a complete response, so the reservation's owner does. */
  @Override
  public void release(ByteBuffer buffer) {}

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}
