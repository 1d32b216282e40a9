package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a named producer states with a request.
 *
 * @param sequence null for a heartbeat, or for a batch that is not deduplicated
 * @param watermarkMillis null derives the watermark from the producer's records
 * @param instanceHash see {@link ProducerKey}. It is no part of a batch's identity, and only a
 *     commit stores it.
 */
public record ProducerHeaders(
    String id,
    @Nullable Long sequence,
    @Nullable Long watermarkMillis,
    @Nullable Long instanceHash) {
  /** The longest ID in UTF-8 bytes. With the producer limit it bounds a ledger snapshot. */
  public static final int MAX_ID_BYTES = 128;

  public ProducerHeaders(String id, @Nullable Long sequence, @Nullable Long watermarkMillis) {
    this(id, sequence, watermarkMillis, null);
  }

  public ProducerKey getKey() {
    return new ProducerKey(id, instanceHash);
  }

  public ProducerHeaders withInstanceHash(@Nullable Long newInstanceHash) {
    return new ProducerHeaders(id, sequence, watermarkMillis, newInstanceHash);
  }

  public static ProducerHeaders readFrom(ByteReader reader) {
    return new ProducerHeaders(
        reader.readString(),
        reader.readOptional(reader::readVarLong),
        reader.readOptional(reader::readVarLong));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(id);
    writer.writeOptional(sequence, writer::writeVarLong);
    writer.writeOptional(watermarkMillis, writer::writeVarLong);
  }
}
