package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.watermark.LoggedWatermark;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The part of the ledger's state that orders the late records of a job with allowed lateness.
 *
 * <p>Gateways label late blocks with the current <em>position</em>. It is the closing time, plus 1
 * ms for each time that a revision interval has ended, or a window has become final, since the last
 * close. In the last millisecond of the pane, its step counts on. As with a close, an earlier
 * position is <em>sealed</em> once the gateways have committed their requests in flight, and later
 * commits for it have no effect.
 */
public final class LateInputTable {
  private static final int MAX_PANE_RANGE_COUNT = 256;

  /** How late a live job's close may be, and still end a revision interval. */
  private static final long CLOSE_MARGIN_MILLIS = 1_000;

  /** The arrivals of older steps are merged. */
  private static final int MAX_SEPARATE_STEP_COUNT = 1_024;

  /** The start of a position, at which rows from {@code fromMillis} on are accepted. */
  private record Boundary(LatePosition position, long fromMillis, boolean endsInterval) {
    static Boundary readFrom(ByteReader reader) {
      return new Boundary(
          LatePosition.readFrom(reader), reader.readVarLong(), reader.readBoolean());
    }

    void writeTo(ByteWriter writer) {
      position.writeTo(writer).writeVarLong(fromMillis).writeBoolean(endsInterval);
    }
  }

  private final PlanState planState;
  private final LoggedWatermark watermark;
  private final Deque<Boundary> unsealedBoundaries = new ArrayDeque<>();
  private final NavigableMap<LatePosition, LateArrival> arrivals = new TreeMap<>();
  private Boundary current = new Boundary(LatePosition.ZERO, 0, false);
  private LatePosition sealedPosition = LatePosition.ZERO;
  private long finalMillis;
  private LatePosition duePosition = LatePosition.ZERO;
  private LatePosition intervalStartPosition = LatePosition.ZERO;
  private long intervalEndMillis;
  private boolean hasRecordsInInterval;

  LateInputTable(PlanState planState, LoggedWatermark watermark) {
    this.planState = planState;
    this.watermark = watermark;
  }

  /** Starts a new table in a running job. It admits no row of a window that is closing. */
  void startAfterClose(long closingMillis, long closedMillis) {
    current =
        new Boundary(
            LatePosition.fromTime(closingMillis),
            planState.getPlan().findLateLimitMillis(closingMillis),
            false);
    unsealedBoundaries.add(current);
    sealedPosition = LatePosition.fromTime(closedMillis);
    finalMillis = planState.getPlan().findLateLimitMillis(closedMillis);
  }

  void readFrom(ByteReader reader) {
    unsealedBoundaries.clear();
    unsealedBoundaries.addAll(reader.readList(() -> Boundary.readFrom(reader)));
    reader
        .readList(() -> LateArrival.readFrom(reader))
        .forEach(arrival -> arrivals.put(arrival.position(), arrival));
    current = Boundary.readFrom(reader);
    sealedPosition = LatePosition.readFrom(reader);
    finalMillis = reader.readVarLong();
    duePosition = LatePosition.readFrom(reader);
    intervalStartPosition = LatePosition.readFrom(reader);
    intervalEndMillis = reader.readSignedVarLong();
    hasRecordsInInterval = reader.readBoolean();
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(unsealedBoundaries, boundary -> boundary.writeTo(writer));
    writer.writeList(arrivals.values(), arrival -> arrival.writeTo(writer));
    current.writeTo(writer);
    duePosition.writeTo(sealedPosition.writeTo(writer).writeVarLong(finalMillis));
    intervalStartPosition
        .writeTo(writer)
        .writeSignedVarLong(intervalEndMillis)
        .writeBoolean(hasRecordsInInterval);
  }

  LatePosition getPosition() {
    return current.position;
  }

  /** Returns the window end before which gateways admit no row. */
  long getAdmittedFromMillis() {
    return current.fromMillis;
  }

  LatePosition getSealedPosition() {
    return sealedPosition;
  }

  /** Returns the window end before which no later commit acknowledges a row. */
  public long getFinalMillis() {
    return finalMillis;
  }

  /** Returns the last sealed position at which a revision interval ended. */
  public LatePosition getDuePosition() {
    return duePosition;
  }

  /** Returns the late records that have not been released, oldest first. */
  public List<LateArrival> listArrivals() {
    return List.copyOf(arrivals.values());
  }

  /** Returns the sealed late records from {@code position} on, oldest first. */
  public Collection<LateArrival> listSealedArrivals(LatePosition position) {
    return arrivals.subMap(position.selectEarlier(sealedPosition), sealedPosition).values();
  }

  /**
   * Bounds the table. Rows may be reported at a later position while their windows are not final.
   */
  private void mergeOldStep() {
    LatePosition position =
        new LatePosition(
            current.position.timeMillis(), current.position.step() - MAX_SEPARATE_STEP_COUNT);
    List<LateArrival> newestFirst =
        arrivals.headMap(position, false).reversed().values().stream().limit(2).toList();
    if (position.step() > 0 && newestFirst.size() == 2) {
      LateArrival older = newestFirst.getLast();
      if (older.position().timeMillis() == position.timeMillis()
          && !older.panes().containsAny(TimeRanges.of(0, current.fromMillis))) {
        arrivals.remove(older.position());
        putArrival(new LateArrival(newestFirst.getFirst().position(), older.panes()));
      }
    }
  }

  private void putArrival(LateArrival arrival) {
    arrivals.merge(
        arrival.position(),
        arrival,
        (known, added) ->
            new LateArrival(
                known.position(),
                known.panes().addRanges(added.panes()).limitRangeCount(MAX_PANE_RANGE_COUNT)));
  }

  void addArrival(LateArrival arrival, long appendTimeMillis) {
    putArrival(arrival);
    if (!hasRecordsInInterval && !arrival.position().isBefore(intervalStartPosition)) {
      hasRecordsInInterval = true;
      intervalEndMillis = Math.max(intervalEndMillis, appendTimeMillis);
    }
  }

  void releaseArrivals(long timeMillis) {
    arrivals.headMap(LatePosition.fromTime(timeMillis)).clear();
  }

  /** Returns whether an entry would advance the position even if it closed no window. */
  public boolean isPositionDue(long appendTimeMillis) {
    return computeAdmittedFromMillis() > current.fromMillis
        || isIntervalOver(appendTimeMillis, false);
  }

  void advancePosition(long closingMillis, long appendTimeMillis) {
    limitIntervalEnd(appendTimeMillis + getLateness().revisionIntervalMillis());
    boolean closes = closingMillis > current.position.timeMillis();
    assignStepsToArrivals();
    if (!closes && !isPositionDue(appendTimeMillis)) {
      return;
    }
    LatePosition position =
        closes ? LatePosition.fromTime(closingMillis) : assignStep(current.position).getSuccessor();
    if (position.step() > 0) {
      mergeOldStep();
    }
    startPosition(
        assignStep(position), closes, appendTimeMillis, getLateness().revisionIntervalMillis());
  }

  /** Bounds the current revision interval, because the leader's clock may step back. */
  void limitIntervalEnd(long maxEndMillis) {
    intervalEndMillis = Math.min(intervalEndMillis, maxEndMillis);
  }

  /** If {@code position} ends a revision interval, the next one lasts {@code intervalMillis}. */
  void startPosition(
      LatePosition position, boolean closes, long appendTimeMillis, long intervalMillis) {
    current =
        new Boundary(
            position, computeAdmittedFromMillis(), isIntervalOver(appendTimeMillis, closes));
    unsealedBoundaries.addLast(current);
    if (current.endsInterval) {
      hasRecordsInInterval = false;
      intervalStartPosition = current.position;
      intervalEndMillis = appendTimeMillis + intervalMillis;
    }
  }

  /** No gateway commits a row before {@code drainedPosition} any more. */
  void sealPositions(LatePosition drainedPosition, long closedMillis) {
    while (!unsealedBoundaries.isEmpty()
        && !drainedPosition.isBefore(unsealedBoundaries.getFirst().position)) {
      Boundary boundary = unsealedBoundaries.removeFirst();
      sealedPosition = sealedPosition.selectLater(boundary.position);
      finalMillis = boundary.fromMillis;
      duePosition = boundary.endsInterval ? boundary.position : duePosition;
    }
    sealedPosition = sealedPosition.selectLater(LatePosition.fromTime(closedMillis));
  }

  /**
   * Before {@link #STEP_VERSION}, rows arrived in a pane's last millisecond without a step. A round
   * at the successor of that position would wait for the pane's close.
   */
  private void assignStepsToArrivals() {
    for (LateArrival arrival : List.copyOf(arrivals.tailMap(sealedPosition).values())) {
      LatePosition position = assignStep(arrival.position());
      if (!position.equals(arrival.position())) {
        arrivals.remove(arrival.position());
        putArrival(new LateArrival(position, arrival.panes()));
      }
    }
  }

  private LatePosition assignStep(LatePosition position) {
    return position.step() == 0 && isLastMillisOfPane(position)
        ? new LatePosition(position.timeMillis(), 1)
        : position;
  }

  boolean isLastMillisOfPane(LatePosition position) {
    return planState.getPlan().getPaneStart(position.timeMillis() + 1) > position.timeMillis();
  }

  private long computeAdmittedFromMillis() {
    long timeMillis = watermark.getTimeMillis() - getLateness().allowedMillis();
    return Math.max(
        current.fromMillis, planState.getPlan().getLastFinalEnd(Math.max(0, timeMillis)));
  }

  /** Where closes are frequent, the nearest one ends the interval, which saves a drain. */
  private boolean isIntervalOver(long appendTimeMillis, boolean closes) {
    if (!hasRecordsInInterval) {
      return false;
    }
    long paneMillis =
        planState.getPlan().createPaneLayout().getPaneMillis(current.position.timeMillis());
    if (!watermark.isLive() || paneMillis > getLateness().revisionIntervalMillis()) {
      return appendTimeMillis >= intervalEndMillis;
    }
    return appendTimeMillis
        >= intervalEndMillis + (closes ? -paneMillis / 2 : paneMillis + CLOSE_MARGIN_MILLIS);
  }

  private LatenessPlan getLateness() {
    return Objects.requireNonNull(planState.getPlan().source().lateness());
  }
}
