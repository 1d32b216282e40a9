package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The part of a commit by which the first commit of a batch decides its invalid and future rows.
 *
 * @param observedCount the {@code FirstCommitTable.getAddedCount} at which the gateway had no
 *     answer to the batch; null if it had one, which the commit repeats
 */
public record ResponseClaim(RowValidity validity, @Nullable Long observedCount) {
  public static ResponseClaim readFrom(ByteReader reader) {
    return new ResponseClaim(
        RowValidity.readFrom(reader), reader.readOptional(reader::readVarLong));
  }

  public void writeTo(ByteWriter writer) {
    validity.writeTo(writer);
    writer.writeOptional(observedCount, writer::writeVarLong);
  }
}
