package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * Which records a version of a window counts.
 *
 * @param round the job's revision round that computed it, or 0 for the result at the close
 * @param number counts the window's revisions from 0
 * @param isFinal whether the window gets no further version
 */
public record Revision(long round, long number, boolean isFinal) {
  private static final Revision FIRST = new Revision(0, 0, false);
  private static final Revision ONLY = new Revision(0, 0, true);

  static Revision getFirst(boolean isFinal) {
    return isFinal ? ONLY : FIRST;
  }

  static Revision readFrom(ByteReader reader) {
    return new Revision(reader.readVarLong(), reader.readVarLong(), reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(round).writeVarLong(number).writeBoolean(isFinal);
  }
}
