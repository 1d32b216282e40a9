package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/** The rejections of a source's batch, which its commit counts and makes visible in the list. */
record SourceRejections(ListingLabel label, BatchRejections counts) {
  static SourceRejections readFrom(ByteReader reader) {
    return new SourceRejections(ListingLabel.readFrom(reader), BatchRejections.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    label.writeTo(writer);
    counts.writeTo(writer);
  }
}
