package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An operator's decision where a paused source continues.
 *
 * @param id random; becomes the version of all committed offsets
 * @param expectedResetCount the ledger ignores the reset unless it has applied this many
 * @param gap describes the messages that the reset skips, or is null if it skips none
 */
public record SourceReset(
    long id, int expectedResetCount, TopicRanges topic, @Nullable String gap) {
  public static SourceReset readFrom(ByteReader reader, int version) {
    return new SourceReset(
        reader.readLong(),
        reader.readVarInt(),
        TopicRanges.readFrom(reader, version),
        reader.readOptional(reader::readString));
  }

  public void writeTo(ByteWriter writer) {
    topic.writeTo(writer.writeLong(id).writeVarLong(expectedResetCount));
    writer.writeOptional(gap, writer::writeString);
  }
}
