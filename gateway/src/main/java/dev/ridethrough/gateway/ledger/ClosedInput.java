package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.entry.LedgerCommand;
import java.util.ArrayList;
import java.util.List;

/**
 * Which panes have closed, when they closed, and which have rows. Immutable.
 *
 * @param populatedTimes covers the panes with acknowledged rows, closed or not; the oldest ranges
 *     are dropped
 * @param onTimePanes the same without the panes that hold only late rows of earlier windows
 * @param recentCloses oldest first; the oldest are dropped
 */
public record ClosedInput(
    long closedTimeMillis,
    TimeRanges populatedTimes,
    TimeRanges onTimePanes,
    List<Seal> recentCloses) {
  static final ClosedInput INITIAL =
      new ClosedInput(0, TimeRanges.EMPTY, TimeRanges.EMPTY, List.of());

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

  /**
   * Returns a superset of the panes with rows from {@code fromMillis} on, dropped ones included.
   */
  public TimeRanges findPossiblePanes(long fromMillis) {
    List<TimeRange> ranges = populatedTimes.ranges();
    TimeRanges panes = populatedTimes.subtractRanges(TimeRanges.of(0, fromMillis));
    return ranges.size() < MAX_HISTORY_LENGTH
        ? panes
        : panes.addRanges(TimeRanges.of(fromMillis, ranges.getFirst().startMillis()));
  }

  boolean mayHaveDroppedCloses() {
    return recentCloses.size() == MAX_HISTORY_LENGTH;
  }

  static ClosedInput readFrom(ByteReader reader, int version) {
    long closedTimeMillis = reader.readVarLong();
    TimeRanges populatedTimes = TimeRanges.readFrom(reader);
    return new ClosedInput(
        closedTimeMillis,
        populatedTimes,
        version < 5 ? populatedTimes : TimeRanges.readFrom(reader),
        reader.readList(() -> new Seal(reader.readVarLong(), reader.readSignedVarLong())));
  }

  void writeTo(ByteWriter writer) {
    populatedTimes.writeTo(writer.writeVarLong(closedTimeMillis));
    onTimePanes.writeTo(writer);
    writer.writeList(
        recentCloses,
        close ->
            writer.writeVarLong(close.timeMillis()).writeSignedVarLong(close.closedAtMillis()));
  }

  ClosedInput addPanes(LedgerCommand.Commit commit, JobPlan plan) {
    TimeRanges panes = commit.storedPanes();
    LateArrival late = commit.lateArrival();
    TimeRanges onTimeSpans =
        late == null
                || late.panes()
                    .containsAny(
                        TimeRanges.of(
                            plan.findLateLimitMillis(late.position().timeMillis()), Long.MAX_VALUE))
            ? panes
            : commit.blocks().rangesBySeries().keySet().stream()
                .filter(series -> !series.isLate())
                .map(series -> TimeRanges.of(series.startMillis(), series.endMillis()))
                .reduce(TimeRanges.EMPTY, TimeRanges::addRanges)
                .intersectRanges(panes);
    return new ClosedInput(
        closedTimeMillis,
        addNewest(populatedTimes, panes),
        addNewest(onTimePanes, onTimeSpans),
        recentCloses);
  }

  ClosedInput addPopulatedTimes(TimeRanges panes) {
    return new ClosedInput(
        closedTimeMillis, addNewest(populatedTimes, panes), onTimePanes, recentCloses);
  }

  private static TimeRanges addNewest(TimeRanges times, TimeRanges addedTimes) {
    return times.containsAll(addedTimes)
        ? times
        : new TimeRanges(keepNewest(times.addRanges(addedTimes).ranges()));
  }

  ClosedInput addClose(Seal close) {
    List<Seal> closes = new ArrayList<>(recentCloses);
    closes.add(close);
    return new ClosedInput(close.timeMillis(), populatedTimes, onTimePanes, keepNewest(closes));
  }

  private static <T> List<T> keepNewest(List<T> history) {
    return List.copyOf(
        history.subList(Math.max(0, history.size() - MAX_HISTORY_LENGTH), history.size()));
  }
}
