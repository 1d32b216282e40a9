package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * What the messages so far show about the keys of a table's Kafka topic.
 *
 * @param encodingBits the encodings that the keys of the upserts have had; 0 before the first
 * @param partitionCount the topic's, for which the following fields hold; 0 if none is checked
 * @param partitionerBits the standard partitioners that have chosen the partition of every upsert
 * @param shapeHash of the bytes that every key has besides its primary key; 0 before the first
 * @param needsIndex whether a reader must keep each key's last message in memory
 */
public record TableKeyLayout(
    int encodingBits, int partitionCount, int partitionerBits, int shapeHash, boolean needsIndex) {
  public static final TableKeyLayout UNKNOWN = new TableKeyLayout(0, 0, 0, 0, false);

  public TableKeyLayout withIndex(boolean isNeeded) {
    return new TableKeyLayout(encodingBits, partitionCount, partitionerBits, shapeHash, isNeeded);
  }

  static TableKeyLayout readFrom(ByteReader reader) {
    return new TableKeyLayout(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        (int) reader.readSignedVarLong(),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(encodingBits)
        .writeVarLong(partitionCount)
        .writeVarLong(partitionerBits)
        .writeSignedVarLong(shapeHash)
        .writeBoolean(needsIndex);
  }
}
