package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/** One checkpoint that a source's attempt replaces. Once it has changed, that cannot commit. */
record CommitPrecondition(String topicId, int partitionIndex, long checkpointVersion) {
  static CommitPrecondition readFrom(ByteReader reader) {
    return new CommitPrecondition(reader.readString(), reader.readVarInt(), reader.readLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(topicId).writeVarLong(partitionIndex).writeLong(checkpointVersion);
  }
}
