package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.ingest.OpenInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Publishes {@code unavailable} for a window that has rows and no result, even if it is still open.
 * Gateways do this, since every worker may be dead. The index keeps the first such candidate, and
 * none after a result.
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

  private static final int MAX_APPENDS_PER_ROUND = 64;
  private static final String REASON =
      "the workers have produced no result within the error budget yet; the exact result follows"
          + " once they have read this window's input";

  private static final String LOSS_REASON =
      "acknowledged input of this window is missing from every replica of the log that answers;"
          + " the exact result follows if a replica with its blocks returns";

  private static final String OPEN_REASON =
      "this window was still open at its deadline, because it waits for %s; the exact result"
          + " follows once it has closed";

  private final NodeEnvironment environment;
  private final UUID jobId;
  private final JobResults job;
  private final ResultRecordCodec codec;

  /** The monotonic times at which this gateway first saw the recent closed times. */
  private final NavigableMap<Long, Long> observedMillisByClosedTime = new TreeMap<>();

  /** Whether the barrier before a round of appends is outstanding. */
  private boolean publishing;

  UnavailablePublisher(NodeEnvironment environment, UUID jobId, JobResults job) {
    this.environment = environment;
    this.jobId = jobId;
    this.job = job;
    this.codec = new ResultRecordCodec(job.getPlan());
  }

  /** Looks again after a barrier, so that a gateway that is behind appends nothing needless. */
  void publishOverdueWindows(ClosedWindows closedWindows) {
    recordClosedTime(closedWindows.closedTimeMillis());
    if (!publishing && !listOverdueWindows(closedWindows).isEmpty()) {
      publishing = true;
      job.getBarrier()
          .awaitBarrier(
              Callback.of(
                  _ -> appendCandidates(listOverdueWindows(closedWindows)),
                  _ -> publishing = false));
    }
  }

  /** Of the closes that are older than every deadline, it keeps only the latest. */
  private void recordClosedTime(long closedTimeMillis) {
    long nowMillis = environment.clock().getMonotonicMillis();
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
    return environment.clock().getEpochMillis()
        - (environment.clock().getMonotonicMillis() - observedMillis);
  }

  private void appendCandidates(List<WindowResult> results) {
    publishing = false;
    for (WindowResult result : results) {
      for (byte[] fragment : codec.encodeCandidate(result, environment.random().nextLong())) {
        environment
            .log()
            .appendRecord(
                Topics.getResults(jobId),
                environment.clock().getEpochMillis(),
                fragment,
                Log.AppendMode.IMMEDIATE,
                Callback.ignoreOutcome());
      }
    }
  }

  /** Lists the newest windows first, because a backlog of old ones must not delay them. */
  private List<WindowResult> listOverdueWindows(ClosedWindows closedWindows) {
    List<WindowResult> results = new ArrayList<>();
    for (int queryIndex = 0; queryIndex < job.getPlan().queries().size(); queryIndex++) {
      WindowSpec window = job.getPlan().queries().get(queryIndex).window();
      QueryIndex query = job.getQuery(queryIndex);
      int maxSize = results.size() + MAX_APPENDS_PER_ROUND;
      TimeRanges lostEnds = WindowEnds.findOverlappingEnds(window, closedWindows.lostPanes());
      TimeRanges unfinishedEnds =
          WindowEnds.findOverlappingEnds(window, closedWindows.populatedTimes())
              .addRanges(lostEnds)
              .subtractRanges(TimeRanges.of(closedWindows.closedTimeMillis() + 1, Long.MAX_VALUE))
              .addRanges(findOpenEnds(window, closedWindows))
              .subtractRanges(query.getFinishedEnds())
              .intersectRanges(job.getPlan().getActiveEnds(queryIndex));
      for (TimeRange range : unfinishedEnds.ranges().reversed()) {
        for (long endMillis = window.getSliceStart(range.endMillis() - 1);
            endMillis >= range.startMillis() && results.size() < maxSize;
            endMillis = window.getPreviousEnd(endMillis)) {
          WindowResult result =
              query.hasVersion(endMillis)
                  ? null
                  : endMillis > closedWindows.closedTimeMillis()
                      ? createOpenResultIfDue(queryIndex, endMillis, closedWindows.openInput())
                      : createClosedResultIfDue(
                          queryIndex,
                          endMillis,
                          closedWindows.closedAtMillisByEnd().applyAsLong(endMillis),
                          lostEnds.containsTime(endMillis));
          if (result != null) {
            results.add(result);
          }
        }
      }
    }
    return results;
  }

  /** Returns the open windows that have or expect rows, and are past their watermark delay. */
  private TimeRanges findOpenEnds(WindowSpec window, ClosedWindows closedWindows) {
    OpenInput input = closedWindows.openInput();
    long dueMillis = input.ledgerTimeMillis() - job.getPlan().source().watermarkDelayMillis();
    TimeRanges dueEnds =
        WindowEnds.findContainedEnds(
            window, TimeRanges.of(closedWindows.closedTimeMillis() + 1, dueMillis + 1));
    return dueEnds.hasAny()
        ? dueEnds.intersectRanges(WindowEnds.findOverlappingEnds(window, input.times()))
        : dueEnds;
  }

  /** The ledger's clock must agree, so that one gateway's wrong clock publishes no window early. */
  private @Nullable WindowResult createOpenResultIfDue(
      int queryIndex, long endMillis, OpenInput input) {
    long nowMillis =
        Math.min(
            environment.clock().getEpochMillis(),
            input.ledgerTimeMillis() + LEDGER_INTERVAL_MILLIS);
    long closeDueMillis = endMillis + job.getPlan().source().watermarkDelayMillis();
    if (nowMillis < computeDeadlineMillis(endMillis, closeDueMillis)) {
      return null;
    }
    String cause =
        input.holderName() == null
            ? "the requests that a gateway has in progress"
            : "the watermark of producer " + input.holderName();
    return createResult(queryIndex, endMillis, ResultVersion.OPEN, OPEN_REASON.formatted(cause));
  }

  private @Nullable WindowResult createClosedResultIfDue(
      int queryIndex, long endMillis, long closedAtMillis, boolean isLost) {
    // On Kafka, closedAtMillis is by one broker's clock, which may be ahead.
    long closeMillis = Math.min(closedAtMillis, findObservedCloseMillis(endMillis));
    return isLost
            || environment.clock().getEpochMillis() >= computeDeadlineMillis(endMillis, closeMillis)
        ? createResult(queryIndex, endMillis, closedAtMillis, isLost ? LOSS_REASON : REASON)
        : null;
  }

  private static WindowResult createResult(
      int queryIndex, long endMillis, long closedAtMillis, String reason) {
    return new WindowResult(
        queryIndex, endMillis, closedAtMillis, ResultStatus.UNAVAILABLE, reason, List.of());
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
