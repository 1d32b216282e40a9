package dev.ridethrough.core.checkpoint;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * Identifies an immutable byte array in a partition of a checkpoint topic.
 *
 * @param timestampMillis the log timestamp of its chunks, by which they are both read and trimmed
 * @param checksum the CRC-32C and the CRC-32 of its content
 */
public record StoredObject(long timestampMillis, int byteCount, long checksum) {
  public static StoredObject readFrom(ByteReader reader) {
    return new StoredObject(reader.readVarLong(), reader.readVarInt(), reader.readLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(timestampMillis).writeVarLong(byteCount).writeLong(checksum);
  }
}
