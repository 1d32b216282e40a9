package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.ResultRecord.WindowRange;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.ingest.OpenInput;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Publishes {@code unavailable} for a window that has rows and no result, even if it is still open.
 * Gateways do this, since every worker may be dead. The index keeps the first such version, and
 * none after a result. One record covers the windows of all queries, and a job has at most one
 * append in flight.
 */
final class UnavailablePublisher {
  /** Leaves 2 s of the promised 15 s for the append and the delivery. */
  private static final long RESULT_DEADLINE_MILLIS = 13_000;

  /** A window that closed late gets this long after its close, up to the last deadline. */
  private static final long COMPUTE_MILLIS = 2_000;

  /** A window that closes even later has missed the 15 s, and gets a deadline from its close. */
  private static final long LAST_DEADLINE_MILLIS = 14_500;

  /** The ledger has an entry at least this often while a source or a gateway delays a close. */
  private static final long LEDGER_INTERVAL_MILLIS = 1_000;

  /** Bounds the growth of the index between two checks of its limit. */
  private static final int MAX_ROUND_WINDOWS_PER_QUERY = 64;

  private static final String REASON =
      "the workers have produced no result within the error budget yet; the exact result follows"
          + " once they have read this window's input";

  private static final String LOSS_REASON =
      "acknowledged input of this window is missing from every replica of the log that answers;"
          + " the exact result follows if a replica with its blocks returns";

  private static final String OPEN_REASON =
      "this window was still open at its deadline, because it waits for %s; the exact result"
          + " follows once it has closed";

  private record OverdueWindow(
      int queryIndex, long endMillis, long closedAtMillis, String reason) {}

  private final Clock clock;
  private final JobResults job;

  /** The monotonic times at which this gateway first saw the recent closed times. */
  private final NavigableMap<Long, Long> observedMillisByClosedTime = new TreeMap<>();

  /** Whether a round's barrier or one of its appends is outstanding. */
  private boolean publishing;

  UnavailablePublisher(Clock clock, JobResults job) {
    this.clock = clock;
    this.job = job;
  }

  /** Looks again after a barrier, so that a gateway that is behind appends nothing needless. */
  void publishOverdueWindows(ClosedWindows closedWindows) {
    recordClosedTime(closedWindows.closedTimeMillis());
    if (!publishing && !listOverdueWindows(closedWindows).isEmpty()) {
      publishing = true;
      job.getBarrier()
          .awaitBarrier(
              Callback.of(
                  _ -> appendRecords(encodeRecords(listOverdueWindows(closedWindows)).iterator()),
                  _ -> publishing = false));
    }
  }

  /** Of the closes that are older than every deadline, it keeps only the latest. */
  private void recordClosedTime(long closedTimeMillis) {
    long nowMillis = clock.getMonotonicMillis();
    observedMillisByClosedTime.putIfAbsent(closedTimeMillis, nowMillis);
    observedMillisByClosedTime.descendingMap().entrySet().stream()
        .filter(entry -> nowMillis - entry.getValue() > LAST_DEADLINE_MILLIS)
        .map(Map.Entry::getKey)
        .findFirst()
        .ifPresent(timeMillis -> observedMillisByClosedTime.headMap(timeMillis).clear());
  }

  /** Returns a time by this gateway's clock at which the window had already closed. */
  private long findObservedCloseMillis(long endMillis) {
    long observedMillis =
        Objects.requireNonNull(observedMillisByClosedTime.ceilingEntry(endMillis)).getValue();
    return clock.getEpochMillis() - (clock.getMonotonicMillis() - observedMillis);
  }

  private void appendRecords(Iterator<byte[]> records) {
    publishing = records.hasNext();
    if (publishing) {
      job.appendRecord(
          records.next(),
          Log.AppendMode.IMMEDIATE,
          Callback.of(_ -> appendRecords(records), _ -> publishing = false));
    }
  }

  /** Returns one record for each reason. Windows that do not fit are left to the next round. */
  private static List<byte[]> encodeRecords(List<OverdueWindow> windows) {
    Map<String, List<WindowRange>> rangesByReason = new LinkedHashMap<>();
    windows.forEach(
        window ->
            addWindow(
                rangesByReason.computeIfAbsent(window.reason, _ -> new ArrayList<>()), window));
    return rangesByReason.entrySet().stream()
        .map(entry -> new ResultRecord.UnavailableWindows(entry.getKey(), entry.getValue()))
        .map(ResultRecordCodec::encodeUnavailableWindows)
        .toList();
  }

  /** Extends the last range downwards if possible. A query's windows arrive newest first. */
  private static void addWindow(List<WindowRange> ranges, OverdueWindow window) {
    WindowRange last = ranges.isEmpty() ? null : ranges.getLast();
    long stepMillis = last == null ? 0 : last.firstEndMillis() - window.endMillis;
    if (last != null
        && last.queryIndex() == window.queryIndex
        && last.closedAtMillis() == window.closedAtMillis
        && (last.windowCount() == 1 || last.stepMillis() == stepMillis)) {
      ranges.set(
          ranges.size() - 1,
          new WindowRange(
              window.queryIndex,
              window.endMillis,
              stepMillis,
              last.windowCount() + 1,
              window.closedAtMillis));
    } else if (ranges.size() < WindowEnds.MAX_RANGES_PER_RECORD) {
      ranges.add(new WindowRange(window.queryIndex, window.endMillis, 0, 1, window.closedAtMillis));
    }
  }

  /** Lists the newest windows first, because a backlog of old ones must not delay them. */
  private List<OverdueWindow> listOverdueWindows(ClosedWindows closedWindows) {
    List<OverdueWindow> overdueWindows = new ArrayList<>();
    for (int queryIndex = 0; queryIndex < job.getPlan().queries().size(); queryIndex++) {
      WindowSpec window = job.getPlan().queries().get(queryIndex).window();
      QueryIndex query = job.getQuery(queryIndex);
      int maxSize = overdueWindows.size() + MAX_ROUND_WINDOWS_PER_QUERY;
      TimeRanges lostEnds = WindowEnds.findOverlappingEnds(window, closedWindows.lostPanes());
      TimeRanges lateEnds = findEndsWithLateRows(window, closedWindows.openInput());
      TimeRanges unfinishedEnds =
          WindowEnds.findOverlappingEnds(window, closedWindows.populatedTimes())
              .addRanges(lostEnds)
              .addRanges(lateEnds)
              .subtractRanges(TimeRanges.of(closedWindows.closedTimeMillis() + 1, Long.MAX_VALUE))
              .addRanges(findOpenEnds(window, closedWindows, lateEnds))
              .subtractRanges(query.getFinishedEnds())
              .intersectRanges(job.getPlan().getActiveEnds(queryIndex));
      for (TimeRange range : unfinishedEnds.ranges().reversed()) {
        for (long endMillis = window.getSliceStart(range.endMillis() - 1);
            endMillis >= range.startMillis() && overdueWindows.size() < maxSize;
            endMillis = window.getPreviousEnd(endMillis)) {
          OverdueWindow overdue =
              query.hasVersion(endMillis)
                  ? null
                  : endMillis > closedWindows.closedTimeMillis()
                      ? createOpenWindowIfDue(queryIndex, endMillis, closedWindows.openInput())
                      : createClosedWindowIfDue(
                          queryIndex,
                          endMillis,
                          closedWindows.closedAtMillisByEnd().applyAsLong(endMillis),
                          lostEnds.containsTime(endMillis));
          if (overdue != null) {
            overdueWindows.add(overdue);
          }
        }
      }
    }
    return overdueWindows;
  }

  /** Returns the windows that got late rows before their close, so that revision 0 counts them. */
  private static TimeRanges findEndsWithLateRows(WindowSpec window, OpenInput input) {
    TimeRanges ends = TimeRanges.EMPTY;
    for (LateArrival arrival : input.lateArrivals()) {
      long arrivalMillis = arrival.position().timeMillis();
      if (arrival.panes().hasAny()
          && window.getLastEnd(arrival.panes().ranges().getLast().endMillis() - 1)
              > arrivalMillis) {
        ends =
            ends.addRanges(
                WindowEnds.findOverlappingEnds(window, arrival.panes())
                    .subtractRanges(TimeRanges.of(0, arrivalMillis + 1)));
      }
    }
    return ends;
  }

  /** Returns the open windows that have or expect rows, and are past their watermark delay. */
  private TimeRanges findOpenEnds(
      WindowSpec window, ClosedWindows closedWindows, TimeRanges lateEnds) {
    OpenInput input = closedWindows.openInput();
    long dueMillis = input.ledgerTimeMillis() - job.getPlan().source().watermarkDelayMillis();
    TimeRanges dueEnds =
        WindowEnds.findContainedEnds(
            window, TimeRanges.of(closedWindows.closedTimeMillis() + 1, dueMillis + 1));
    return dueEnds.hasAny()
        ? dueEnds.intersectRanges(
            WindowEnds.findOverlappingEnds(window, input.times()).addRanges(lateEnds))
        : dueEnds;
  }

  /** The ledger's clock must agree, so that one gateway's wrong clock publishes no window early. */
  private @Nullable OverdueWindow createOpenWindowIfDue(
      int queryIndex, long endMillis, OpenInput input) {
    long nowMillis =
        Math.min(clock.getEpochMillis(), input.ledgerTimeMillis() + LEDGER_INTERVAL_MILLIS);
    long closeDueMillis = endMillis + job.getPlan().source().watermarkDelayMillis();
    if (nowMillis < computeDeadlineMillis(endMillis, closeDueMillis)) {
      return null;
    }
    String cause =
        input.holderName() == null
            ? "the requests that a gateway has in progress"
            : "the watermark of producer " + input.holderName();
    return new OverdueWindow(
        queryIndex, endMillis, ResultVersion.OPEN, OPEN_REASON.formatted(cause));
  }

  private @Nullable OverdueWindow createClosedWindowIfDue(
      int queryIndex, long endMillis, long closedAtMillis, boolean isLost) {
    // closedAtMillis is by the log's clock, which may be ahead.
    long closeMillis = Math.min(closedAtMillis, findObservedCloseMillis(endMillis));
    return isLost || clock.getEpochMillis() >= computeDeadlineMillis(endMillis, closeMillis)
        ? new OverdueWindow(queryIndex, endMillis, closedAtMillis, isLost ? LOSS_REASON : REASON)
        : null;
  }

  private static long computeDeadlineMillis(long endMillis, long closedAtMillis) {
    long closeDelayMillis = closedAtMillis - endMillis;
    long maxDelayMillis =
        closeDelayMillis > LAST_DEADLINE_MILLIS
            ? closeDelayMillis + RESULT_DEADLINE_MILLIS
            : Math.clamp(
                closeDelayMillis + COMPUTE_MILLIS, RESULT_DEADLINE_MILLIS, LAST_DEADLINE_MILLIS);
    return endMillis + maxDelayMillis;
  }
}
