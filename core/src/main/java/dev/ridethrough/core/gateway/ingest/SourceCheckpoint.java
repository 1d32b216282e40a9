package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The committed position of one partition of a Kafka source.
 *
 * @param version random for each commit, and 0 before the first
 * @param offset every earlier message has been committed, and no other
 * @param leaderEpoch of the message before {@code offset}, if known; reveals a truncation
 * @param reachedMillis the event time that the committed messages have reached
 */
public record SourceCheckpoint(
    long version, long offset, @Nullable Integer leaderEpoch, long reachedMillis) {
  static SourceCheckpoint createInitial(long offset) {
    return new SourceCheckpoint(0, offset, null, 0);
  }

  static SourceCheckpoint readFrom(ByteReader reader) {
    return new SourceCheckpoint(
        reader.readLong(),
        reader.readVarLong(),
        reader.readOptional(reader::readVarInt),
        reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(version).writeVarLong(offset);
    writer.writeOptional(leaderEpoch, epoch -> writer.writeVarLong(epoch));
    writer.writeVarLong(reachedMillis);
  }
}
