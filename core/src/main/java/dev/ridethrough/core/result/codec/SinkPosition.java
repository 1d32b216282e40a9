package dev.ridethrough.core.result.codec;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Comparator;

/**
 * A point in the order in which a sink writes the versions of all queries of its job. One record of
 * the results topic can change several windows, so {@code version} alone is not unique.
 */
public record SinkPosition(long version, int queryIndex, long windowEndMillis)
    implements Comparable<SinkPosition> {
  /** Precedes every version. */
  public static final SinkPosition START = new SinkPosition(0, 0, 0);

  private static final Comparator<SinkPosition> ORDER =
      Comparator.comparingLong(SinkPosition::version)
          .thenComparingInt(SinkPosition::queryIndex)
          .thenComparingLong(SinkPosition::windowEndMillis);

  static SinkPosition readFrom(ByteReader reader) {
    return new SinkPosition(reader.readVarLong(), reader.readVarInt(), reader.readVarLong());
  }

  ByteWriter writeTo(ByteWriter writer) {
    return writer.writeVarLong(version).writeVarLong(queryIndex).writeVarLong(windowEndMillis);
  }

  public boolean isAfter(SinkPosition other) {
    return compareTo(other) > 0;
  }

  public SinkPosition selectLater(SinkPosition other) {
    return isAfter(other) ? this : other;
  }

  @Override
  public int compareTo(SinkPosition other) {
    return ORDER.compare(this, other);
  }
}
