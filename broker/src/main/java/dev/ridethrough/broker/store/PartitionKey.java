package dev.ridethrough.broker.store;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/** One partition of an input topic. */
record PartitionKey(long topicId, int index) {
  static PartitionKey readFrom(ByteReader reader) {
    return new PartitionKey(reader.readVarLong(), reader.readVarInt());
  }

  ByteWriter writeTo(ByteWriter writer) {
    return writer.writeVarLong(topicId).writeVarLong(index);
  }
}
