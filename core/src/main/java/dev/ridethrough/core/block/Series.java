package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.LatePosition;
import java.util.Comparator;

/**
 * The blocks that one writer numbers together, from 0 in each log partition. Their panes lie in
 * {@code [startMillis, endMillis)}, which is normally one pane. The late blocks of one position
 * have a series of its millisecond.
 */
public record Series(long startMillis, long endMillis, long writerId)
    implements Comparable<Series> {
  private static final Comparator<Series> ORDER =
      Comparator.comparingLong(Series::endMillis)
          .thenComparingLong(Series::startMillis)
          .thenComparingLong(Series::writerId);

  /** Returns a key that sorts after exactly the series that end by {@code timeMillis}. */
  public static Series createBoundary(long timeMillis) {
    return new Series(Long.MAX_VALUE, timeMillis, Long.MAX_VALUE);
  }

  public static Series createLate(LatePosition position, long writerId) {
    return new Series(position.timeMillis(), position.timeMillis() + 1, writerId);
  }

  public static Series readFrom(ByteReader reader) {
    long startMillis = reader.readVarLong();
    return new Series(startMillis, startMillis + reader.readVarLong(), reader.readLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(startMillis).writeVarLong(endMillis - startMillis).writeLong(writerId);
  }

  public boolean isLate() {
    return endMillis == startMillis + 1;
  }

  public Series withWriterId(long otherWriterId) {
    return new Series(startMillis, endMillis, otherWriterId);
  }

  @Override
  public int compareTo(Series other) {
    return ORDER.compare(this, other);
  }
}
