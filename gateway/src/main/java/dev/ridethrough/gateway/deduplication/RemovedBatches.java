package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** For each producer, the bounds of the batches whose responses a {@link ResponseTable} removed. */
final class RemovedBatches {
  /** Beyond this count, the least recently updated producers share one set of bounds. */
  static final int MAX_PRODUCER_COUNT = 8_192;

  private static final int PRODUCER_BYTES = 256;

  private final SequencedMap<String, BatchSetBounds> boundsByProducerId = new LinkedHashMap<>();
  private final BatchSetBounds sharedBounds = new BatchSetBounds();

  void readFrom(ByteReader reader) {
    sharedBounds.addBounds(BatchSetBounds.readFrom(reader));
    for (int count = reader.readVarInt(); count > 0; count--) {
      boundsByProducerId.put(reader.readString(), BatchSetBounds.readFrom(reader));
    }
  }

  void writeTo(ByteWriter writer) {
    sharedBounds.writeTo(writer);
    writer.writeVarLong(boundsByProducerId.size());
    boundsByProducerId.forEach((id, bounds) -> bounds.writeTo(writer.writeString(id)));
  }

  RemovedBatches copyBatches() {
    RemovedBatches copy = new RemovedBatches();
    copy.sharedBounds.addBounds(sharedBounds);
    boundsByProducerId.forEach(copy::addBounds);
    return copy;
  }

  /** {@code producerId} is empty if it is unknown. Batches without a sequence leave no bounds. */
  void addBounds(String producerId, BatchSetBounds bounds) {
    if (!bounds.hasSequences()) {
      return;
    }
    if (producerId.isEmpty()) {
      sharedBounds.addBounds(bounds);
      return;
    }
    BatchSetBounds union = boundsByProducerId.getOrDefault(producerId, new BatchSetBounds());
    union.addBounds(bounds);
    boundsByProducerId.putLast(producerId, union);
    if (boundsByProducerId.size() > MAX_PRODUCER_COUNT) {
      sharedBounds.addBounds(boundsByProducerId.pollFirstEntry().getValue());
    }
  }

  boolean matchesAnyBounds(String producerId, Predicate<BatchSetBounds> predicate) {
    BatchSetBounds bounds = boundsByProducerId.get(producerId);
    return (bounds != null && predicate.test(bounds)) || predicate.test(sharedBounds);
  }

  long estimateHeapBytes() {
    return (long) PRODUCER_BYTES * boundsByProducerId.size();
  }
}
