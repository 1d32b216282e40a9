package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * Bounds on the batches that a ledger snapshot of version 1 or 2 omitted. Those releases had other
 * parsers, so a row that they rejected may be valid now.
 *
 * @param rowsEndMillis each batch has a row before this event time
 * @param panesEndMillis the end of the last pane with a row of these batches
 * @param committedUntilMillis by the ledger's clock, each batch was committed before this time
 */
public record LegacyBatchBounds(
    long rowsEndMillis, long panesEndMillis, long committedUntilMillis) {
  static LegacyBatchBounds readFrom(ByteReader reader) {
    return new LegacyBatchBounds(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(rowsEndMillis).writeVarLong(panesEndMillis);
    writer.writeVarLong(committedUntilMillis);
  }
}
