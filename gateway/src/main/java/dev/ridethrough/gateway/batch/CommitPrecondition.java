package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * One committed offset that a source's attempt replaces. Once it has changed, that cannot commit.
 */
public record CommitPrecondition(String topicId, int partitionIndex, long offsetVersion) {
  static CommitPrecondition readFrom(ByteReader reader) {
    return new CommitPrecondition(reader.readString(), reader.readVarInt(), reader.readLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(topicId).writeVarLong(partitionIndex).writeLong(offsetVersion);
  }
}
