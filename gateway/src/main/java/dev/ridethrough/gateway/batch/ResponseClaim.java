package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The part of a commit by which the first commit of a batch decides its invalid and future rows.
 *
 * @param observedCount the {@code FirstCommitTable.getAddedCount} at which the gateway had no
 *     response to the batch; null if it had one, which the commit repeats
 * @param medianTimeMillis see {@link BatchExtent}; {@code Long.MAX_VALUE} before ledger version 6
 * @param isUnconfirmed see {@link Admission}
 */
public record ResponseClaim(
    RowValidity validity,
    @Nullable Long observedCount,
    long medianTimeMillis,
    boolean isUnconfirmed) {
  public static ResponseClaim readFrom(ByteReader reader, int ledgerVersion) {
    return new ResponseClaim(
        RowValidity.readFrom(reader),
        reader.readOptional(reader::readVarLong),
        ledgerVersion >= 6 ? reader.readVarLong() : Long.MAX_VALUE,
        ledgerVersion >= 6 && reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    validity.writeTo(writer);
    writer
        .writeOptional(observedCount, writer::writeVarLong)
        .writeVarLong(medianTimeMillis)
        .writeBoolean(isUnconfirmed);
  }
}
