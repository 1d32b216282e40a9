package dev.ridethrough.core.control;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;

/** The late records of one position, by a superset of the panes that hold their event times. */
public record LateArrival(LatePosition position, TimeRanges panes) {
  public static LateArrival readFrom(ByteReader reader) {
    return new LateArrival(LatePosition.readFrom(reader), TimeRanges.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    panes.writeTo(position.writeTo(writer));
  }
}
