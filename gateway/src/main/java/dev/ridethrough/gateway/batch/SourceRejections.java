package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/** The rejections of a source's batch, which its commit counts and makes visible in the list. */
public record SourceRejections(ListingLabel label, BatchRejections counts) {
  public static SourceRejections readFrom(ByteReader reader) {
    return new SourceRejections(ListingLabel.readFrom(reader), BatchRejections.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    label.writeTo(writer);
    counts.writeTo(writer);
  }
}
