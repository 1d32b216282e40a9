package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The part of a commit by which the first commit of a batch decides its invalid and future rows.
 *
 * @param observedCount the {@link FirstCommitTable#getAddedCount} at which the gateway had no
 *     answer to the batch; null if it had one, which the commit repeats
 */
record AnswerClaim(RowValidity validity, @Nullable Long observedCount) {
  static AnswerClaim readFrom(ByteReader reader) {
    return new AnswerClaim(RowValidity.readFrom(reader), reader.readOptional(reader::readVarLong));
  }

  void writeTo(ByteWriter writer) {
    validity.writeTo(writer);
    writer.writeOptional(observedCount, writer::writeVarLong);
  }
}
