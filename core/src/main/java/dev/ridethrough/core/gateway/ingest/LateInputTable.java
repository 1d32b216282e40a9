package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.PaneLayout;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The part of the ledger's state that orders the late records of a job with allowed lateness.
 *
 * <p>Gateways label late blocks with the current <em>position</em>. It is the closing time, plus 1
 * ms for each time that a revision interval has ended, or a window has become final, since the last
 * close. As with a close, an earlier position is <em>sealed</em> once the gateways have committed
 * their requests in flight, and later commits for it have no effect.
 */
final class LateInputTable {
  private static final int MAX_PANE_RANGE_COUNT = 256;

  /** How late a live job's close may be, and still end a revision interval. */
  private static final long CLOSE_MARGIN_MILLIS = 1_000;

  /** The interval doubles this many times as positions use up a pane, so that they never do. */
  private static final int MAX_INTERVAL_DOUBLINGS = 16;

  /** The start of a position, at which rows from {@code fromMillis} on are accepted. */
  private record Boundary(long position, long fromMillis, boolean endsInterval) {
    static Boundary readFrom(ByteReader reader) {
      return new Boundary(reader.readVarLong(), reader.readVarLong(), reader.readBoolean());
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarLong(position).writeVarLong(fromMillis).writeBoolean(endsInterval);
    }
  }

  private final LatenessPlan lateness;
  private final PlanState planState;
  private final JobWatermark watermark;
  private final Deque<Boundary> unsealedBoundaries = new ArrayDeque<>();
  private final NavigableMap<Long, LateArrival> arrivals = new TreeMap<>();
  private Boundary current = new Boundary(0, 0, false);
  private long sealedPosition;
  private long finalMillis;
  private long duePosition;
  private long intervalStartPosition;
  private long intervalEndMillis;
  private boolean hasRecordsInInterval;

  LateInputTable(LatenessPlan lateness, PlanState planState, JobWatermark watermark) {
    this.lateness = lateness;
    this.planState = planState;
    this.watermark = watermark;
  }

  void readFrom(ByteReader reader) {
    unsealedBoundaries.addAll(reader.readList(() -> Boundary.readFrom(reader)));
    reader
        .readList(() -> LateArrival.readFrom(reader))
        .forEach(arrival -> arrivals.put(arrival.position(), arrival));
    current = Boundary.readFrom(reader);
    sealedPosition = reader.readVarLong();
    finalMillis = reader.readVarLong();
    duePosition = reader.readVarLong();
    intervalStartPosition = reader.readVarLong();
    intervalEndMillis = reader.readSignedVarLong();
    hasRecordsInInterval = reader.readBoolean();
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(unsealedBoundaries, boundary -> boundary.writeTo(writer));
    writer.writeList(arrivals.values(), arrival -> arrival.writeTo(writer));
    current.writeTo(writer);
    writer.writeVarLong(sealedPosition).writeVarLong(finalMillis).writeVarLong(duePosition);
    writer
        .writeVarLong(intervalStartPosition)
        .writeSignedVarLong(intervalEndMillis)
        .writeBoolean(hasRecordsInInterval);
  }

  long getPosition() {
    return current.position;
  }

  /** Returns the window end before which gateways admit no row. */
  long getAdmittedFromMillis() {
    return current.fromMillis;
  }

  long getSealedPosition() {
    return sealedPosition;
  }

  /** Returns the window end before which no later commit acknowledges a row. */
  long getFinalMillis() {
    return finalMillis;
  }

  /** Returns the last sealed position at which a revision interval ended. */
  long getDuePosition() {
    return duePosition;
  }

  /** Returns the sealed late records from {@code position} on, oldest first. */
  Collection<LateArrival> listSealedArrivals(long position) {
    return arrivals.subMap(Math.min(position, sealedPosition), sealedPosition).values();
  }

  void addArrival(LateArrival arrival, long appendTimeMillis) {
    arrivals.merge(
        arrival.position(),
        arrival,
        (known, added) ->
            new LateArrival(
                known.position(),
                known.panes().addRanges(added.panes()).limitRangeCount(MAX_PANE_RANGE_COUNT)));
    if (!hasRecordsInInterval && arrival.position() >= intervalStartPosition) {
      hasRecordsInInterval = true;
      intervalEndMillis = Math.max(intervalEndMillis, appendTimeMillis);
    }
  }

  void releaseArrivals(long timeMillis) {
    arrivals.headMap(timeMillis).clear();
  }

  /** Returns whether an entry would advance the position even if it closed no window. */
  boolean isPositionDue(long clockMillis, long appendTimeMillis) {
    return (computeAdmittedFromMillis(clockMillis) > current.fromMillis
            || isIntervalOver(appendTimeMillis, false))
        && planState.getPlan().getPaneStart(current.position + 1) <= current.position;
  }

  void advancePosition(long closingMillis, long clockMillis, long appendTimeMillis) {
    // The leader's clock may step back.
    intervalEndMillis = Math.min(intervalEndMillis, appendTimeMillis + computeIntervalMillis());
    boolean closes = closingMillis > current.position;
    if (!closes && !isPositionDue(clockMillis, appendTimeMillis)) {
      return;
    }
    current =
        new Boundary(
            closes ? closingMillis : current.position + 1,
            computeAdmittedFromMillis(clockMillis),
            isIntervalOver(appendTimeMillis, closes));
    unsealedBoundaries.addLast(current);
    if (current.endsInterval) {
      hasRecordsInInterval = false;
      intervalStartPosition = current.position;
      intervalEndMillis = appendTimeMillis + computeIntervalMillis();
    }
  }

  /** No gateway commits a row before {@code drainedPosition} any more. */
  void sealPositions(long drainedPosition, long closedMillis) {
    while (!unsealedBoundaries.isEmpty()
        && unsealedBoundaries.getFirst().position <= drainedPosition) {
      Boundary boundary = unsealedBoundaries.removeFirst();
      sealedPosition = Math.max(sealedPosition, boundary.position);
      finalMillis = boundary.fromMillis;
      duePosition = boundary.endsInterval ? boundary.position : duePosition;
    }
    sealedPosition = Math.max(sealedPosition, closedMillis);
  }

  private long computeAdmittedFromMillis(long clockMillis) {
    long timeMillis = watermark.computeWatermark(clockMillis) - lateness.allowedMillis();
    return Math.max(
        current.fromMillis, planState.getPlan().getLastWindowEnd(Math.max(0, timeMillis)));
  }

  /** Where closes are frequent, the nearest one ends the interval, which saves a drain. */
  private boolean isIntervalOver(long appendTimeMillis, boolean closes) {
    if (!hasRecordsInInterval) {
      return false;
    }
    long paneMillis = planState.getPlan().createPaneLayout().getPaneMillis(current.position);
    if (!watermark.isLive() || paneMillis > lateness.revisionIntervalMillis()) {
      return appendTimeMillis >= intervalEndMillis;
    }
    return appendTimeMillis
        >= intervalEndMillis + (closes ? -paneMillis / 2 : paneMillis + CLOSE_MARGIN_MILLIS);
  }

  private long computeIntervalMillis() {
    PaneLayout panes = planState.getPlan().createPaneLayout();
    long usedMillis = current.position - panes.getPaneStart(current.position);
    return lateness.revisionIntervalMillis()
        << (MAX_INTERVAL_DOUBLINGS * usedMillis / panes.getPaneMillis(current.position));
  }
}
