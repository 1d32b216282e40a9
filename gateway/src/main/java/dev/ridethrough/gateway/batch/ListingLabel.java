package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * Identifies the records that one attempt at a source's batch appends to the rejected topic.
 *
 * @param seriesId random; only one gateway process uses it
 * @param sequence every lower sequence of the series has been committed
 * @param activeMillis the ledger's active time before the append
 */
public record ListingLabel(long seriesId, long sequence, long activeMillis) {
  static ListingLabel readFrom(ByteReader reader) {
    return new ListingLabel(reader.readLong(), reader.readVarLong(), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(seriesId).writeVarLong(sequence).writeVarLong(activeMillis);
  }
}
