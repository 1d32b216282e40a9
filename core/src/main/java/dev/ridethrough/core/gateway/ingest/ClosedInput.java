package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;

/**
 * Which panes have closed, when they closed, and which have rows. Immutable.
 *
 * @param populatedTimes covers the panes with acknowledged rows, closed or not; the oldest ranges
 *     are dropped
 * @param recentCloses oldest first; the oldest are dropped
 */
public record ClosedInput(
    long closedTimeMillis, TimeRanges populatedTimes, List<Seal> recentCloses) {
  static final ClosedInput INITIAL = new ClosedInput(0, TimeRanges.EMPTY, List.of());

  private static final int MAX_HISTORY_LENGTH = 1024;

  /** Returns when the window closed, or a later close if the history no longer reaches it. */
  public long getClosedAtMillis(long windowEndMillis) {
    for (Seal close : recentCloses) {
      if (close.timeMillis() >= windowEndMillis) {
        return close.closedAtMillis();
      }
    }
    throw new IllegalArgumentException(
        "windowEndMillis=%d exceeds closedTimeMillis=%d"
            .formatted(windowEndMillis, closedTimeMillis));
  }

  static ClosedInput readFrom(ByteReader reader) {
    return new ClosedInput(
        reader.readVarLong(),
        TimeRanges.readFrom(reader),
        reader.readList(() -> new Seal(reader.readVarLong(), reader.readSignedVarLong())));
  }

  void writeTo(ByteWriter writer) {
    populatedTimes.writeTo(writer.writeVarLong(closedTimeMillis));
    writer.writeList(
        recentCloses,
        close ->
            writer.writeVarLong(close.timeMillis()).writeSignedVarLong(close.closedAtMillis()));
  }

  ClosedInput addPanes(TimeRanges panes) {
    if (populatedTimes.containsAll(panes)) {
      return this;
    }
    List<TimeRange> ranges = keepNewest(populatedTimes.addRanges(panes).ranges());
    return new ClosedInput(closedTimeMillis, new TimeRanges(ranges), recentCloses);
  }

  ClosedInput addClose(Seal close) {
    List<Seal> closes = new ArrayList<>(recentCloses);
    closes.add(close);
    return new ClosedInput(close.timeMillis(), populatedTimes, keepNewest(closes));
  }

  private static <T> List<T> keepNewest(List<T> history) {
    return List.copyOf(
        history.subList(Math.max(0, history.size() - MAX_HISTORY_LENGTH), history.size()));
  }
}
