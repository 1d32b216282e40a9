package dev.ridethrough.core.control;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a job's control state that decides which windows are revised, and when they are
 * final.
 *
 * <p>A window is <em>outdated</em> once a late record has changed it, and <em>due</em> once the
 * ledger has ended that record's revision interval. It then joins a new round, but only after its
 * previous exact result is durable. So all workers compute the same revision of a window, and under
 * load they skip revisions instead of falling behind. See {@code journal/late-records.md}.
 */
public final class RevisionState {
  /** The stored form. */
  record Snapshot(
      LatePosition position,
      LatePosition duePosition,
      long finalMillis,
      long roundCount,
      Map<Integer, TimeRanges> outdatedEnds,
      Map<Integer, TimeRanges> dueEnds,
      List<RevisionRound> rounds) {}

  private record UnblockedRound(
      RevisionRound round, TimeRanges lostPanes, RevisionRound unblocked) {}

  private final JobState job;
  private final Map<Integer, TimeRanges> outdatedEnds = new TreeMap<>();
  private final Map<Integer, TimeRanges> dueEnds = new TreeMap<>();
  private final NavigableMap<Long, RevisionRound> rounds = new TreeMap<>();

  /** By query, the union of the pending windows of {@link #rounds}, which are disjoint. */
  private final Map<Integer, TimeRanges> allPendingEnds = new TreeMap<>();

  /** A cache by round number, because blocked rounds stay and are visited at every change. */
  private final Map<Long, UnblockedRound> unblockedRounds = new TreeMap<>();

  private LatePosition position = LatePosition.ZERO;
  private LatePosition duePosition = LatePosition.ZERO;
  private long finalMillis;
  private long roundCount;

  RevisionState(JobState job) {
    this.job = job;
  }

  /** Returns the position after the last reported late record. No later round has a lower one. */
  public LatePosition getPosition() {
    return position;
  }

  /** Returns the position at which the last reported revision interval ended. */
  public LatePosition getDuePosition() {
    return duePosition;
  }

  /** Returns the time up to which windows get no further record. */
  public long getFinalMillis() {
    return finalMillis;
  }

  /** Returns the number of the newest round that has started, or 0. */
  public long getRoundCount() {
    return roundCount;
  }

  /** Returns the unfinished rounds, oldest first. */
  public Collection<RevisionRound> listRounds() {
    return rounds.values();
  }

  /**
   * Returns {@code round} without the windows that may have rows in {@code lostPanes}. A pane also
   * holds the late rows that arrived while it was open.
   */
  public RevisionRound selectUnblockedWindows(RevisionRound round, TimeRanges lostPanes) {
    if (!lostPanes.hasAny()) {
      return round;
    }
    UnblockedRound cached = unblockedRounds.get(round.number());
    if (cached == null || !cached.round.equals(round) || !cached.lostPanes.equals(lostPanes)) {
      cached = new UnblockedRound(round, lostPanes, computeUnblockedWindows(round, lostPanes));
      unblockedRounds.put(round.number(), cached);
    }
    return cached.unblocked;
  }

  /** Returns null if the round has finished or has not started. */
  public @Nullable RevisionRound findRound(long number) {
    return rounds.get(number);
  }

  /** Returns the windows whose durable results lack a reported late record. */
  public TimeRanges findUnrevisedEnds(int queryIndex) {
    return findPendingEnds(queryIndex).addRanges(getEnds(outdatedEnds, queryIndex));
  }

  /** Returns whether no round will start for the window. */
  public boolean isLastRevision(int queryIndex, long endMillis) {
    return (endMillis <= finalMillis && !getEnds(outdatedEnds, queryIndex).containsTime(endMillis))
        || (job.getPlan().source().lateness() instanceof LatenessPlan lateness
            && lateness.isFinalAtClose(endMillis));
  }

  /** Returns the windows whose last exact result is durable, or that stay empty. */
  public TimeRanges findFinalEnds(int queryIndex) {
    TimeRanges finishedEnds = job.getFinishedEnds(queryIndex);
    if (!job.getPlan().source().allowsLateness()) {
      return finishedEnds;
    }
    return WindowEnds.findContainedEnds(
            getWindow(queryIndex), finishedEnds.intersectRanges(TimeRanges.of(1, finalMillis + 1)))
        .subtractRanges(findUnrevisedEnds(queryIndex))
        .addRanges(job.getPlan().getInactiveEnds(queryIndex));
  }

  void applyReport(ControlRecord.LateRecordsSealed report) {
    for (LateArrival arrival : report.arrivals()) {
      if (!arrival.position().isBefore(position)) {
        position = arrival.position().getSuccessor();
        markOutdated(arrival);
      }
    }
    finalMillis = Math.max(finalMillis, report.finalMillis());
    if (duePosition.isBefore(report.duePosition())) {
      duePosition = report.duePosition();
      dueEnds.putAll(outdatedEnds);
    }
    startRound();
  }

  void applyProgress(ControlRecord.RevisionProgress progress) {
    RevisionRound round = rounds.get(progress.round());
    if (round == null) {
      return;
    }
    removeRound(round);
    SortedMap<Integer, TimeRanges> pendingEnds = new TreeMap<>(round.pendingEnds());
    for (int index = 0; index < progress.finishedEnds().size(); index++) {
      TimeRanges ends =
          round.getPendingEnds(index).subtractRanges(progress.finishedEnds().get(index));
      if (pendingEnds.containsKey(index)) {
        pendingEnds.put(index, WindowEnds.findContainedEnds(getWindow(index), ends));
      }
    }
    addRound(round.number(), round.position(), pendingEnds);
    startRound();
  }

  /**
   * Starts a round with the due windows that have no other result in progress, if there are any.
   */
  void startRound() {
    SortedMap<Integer, TimeRanges> startedEnds = new TreeMap<>(dueEnds);
    startedEnds.replaceAll(
        (index, ends) ->
            WindowEnds.findContainedEnds(
                    getWindow(index), ends.intersectRanges(job.getFinishedEnds(index)))
                .subtractRanges(findPendingEnds(index)));
    if (addRound(roundCount + 1, position, startedEnds)) {
      roundCount++;
      removeEnds(dueEnds, startedEnds);
      removeEnds(outdatedEnds, startedEnds);
    }
  }

  void applyPlan(JobPlan plan) {
    plan.listDiscardedQueryIndexes().forEach(this::discardQuery);
    if (plan.source().lateness() instanceof LatenessPlan lateness) {
      finalMillis = Math.max(finalMillis, lateness.findEnabledAtMillis());
    }
  }

  /** Ends the revisions of a query that an update has discarded. */
  private void discardQuery(int queryIndex) {
    outdatedEnds.remove(queryIndex);
    dueEnds.remove(queryIndex);
    for (RevisionRound round : List.copyOf(rounds.values())) {
      SortedMap<Integer, TimeRanges> pendingEnds = new TreeMap<>(round.pendingEnds());
      pendingEnds.remove(queryIndex);
      removeRound(round);
      addRound(round.number(), round.position(), pendingEnds);
    }
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        position,
        duePosition,
        finalMillis,
        roundCount,
        new TreeMap<>(outdatedEnds),
        new TreeMap<>(dueEnds),
        List.copyOf(rounds.values()));
  }

  void restoreSnapshot(Snapshot snapshot) {
    position = snapshot.position();
    duePosition = snapshot.duePosition();
    finalMillis = snapshot.finalMillis();
    roundCount = snapshot.roundCount();
    outdatedEnds.clear();
    outdatedEnds.putAll(snapshot.outdatedEnds());
    dueEnds.clear();
    dueEnds.putAll(snapshot.dueEnds());
    rounds.clear();
    unblockedRounds.clear();
    allPendingEnds.clear();
    snapshot.rounds().forEach(this::putRound);
  }

  private RevisionRound computeUnblockedWindows(RevisionRound round, TimeRanges lostPanes) {
    long latenessMillis =
        Objects.requireNonNull(job.getPlan().source().lateness()).findMaxAllowedMillis();
    TimeRanges earlierPanes =
        lostPanes.intersectRanges(TimeRanges.of(0, round.position().getEndMillis()));
    TimeRanges lostTimes =
        TimeRanges.computeUnion(
            earlierPanes.ranges().stream()
                .map(
                    range ->
                        TimeRanges.of(
                            Math.max(0, range.startMillis() - latenessMillis), range.endMillis())));
    SortedMap<Integer, TimeRanges> unblockedEnds = new TreeMap<>(round.pendingEnds());
    unblockedEnds.replaceAll(
        (index, ends) ->
            ends.subtractRanges(WindowEnds.findOverlappingEnds(getWindow(index), lostTimes)));
    return new RevisionRound(round.number(), round.position(), unblockedEnds);
  }

  /** A window that ends after the position counts those records at its close. */
  private void markOutdated(LateArrival arrival) {
    for (int index = 0; index < job.getPlan().queries().size(); index++) {
      WindowSpec window = getWindow(index);
      TimeRanges ends =
          WindowEnds.findOverlappingEnds(window, arrival.panes())
              .intersectRanges(
                  TimeRanges.of(1, window.getSliceStart(arrival.position().timeMillis()) + 1))
              .intersectRanges(job.getPlan().getActiveEnds(index));
      if (ends.hasAny()) {
        outdatedEnds.merge(index, ends, TimeRanges::addRanges);
      }
    }
  }

  /** Returns false, and adds nothing, if no window is pending. */
  private boolean addRound(
      long number, LatePosition roundPosition, SortedMap<Integer, TimeRanges> pendingEnds) {
    pendingEnds.values().removeIf(ends -> !ends.hasAny());
    if (!pendingEnds.isEmpty()) {
      putRound(new RevisionRound(number, roundPosition, pendingEnds));
    }
    return !pendingEnds.isEmpty();
  }

  private void putRound(RevisionRound round) {
    rounds.put(round.number(), round);
    round
        .pendingEnds()
        .forEach((index, ends) -> allPendingEnds.merge(index, ends, TimeRanges::addRanges));
  }

  private void removeRound(RevisionRound round) {
    rounds.remove(round.number());
    unblockedRounds.remove(round.number());
    removeEnds(allPendingEnds, round.pendingEnds());
  }

  private TimeRanges findPendingEnds(int queryIndex) {
    return getEnds(allPendingEnds, queryIndex);
  }

  private WindowSpec getWindow(int queryIndex) {
    return job.getPlan().queries().get(queryIndex).window();
  }

  private static TimeRanges getEnds(Map<Integer, TimeRanges> endsByQuery, int queryIndex) {
    return endsByQuery.getOrDefault(queryIndex, TimeRanges.EMPTY);
  }

  private static void removeEnds(
      Map<Integer, TimeRanges> endsByQuery, Map<Integer, TimeRanges> removedEnds) {
    endsByQuery.replaceAll((index, ends) -> ends.subtractRanges(getEnds(removedEnds, index)));
    endsByQuery.values().removeIf(ends -> !ends.hasAny());
  }
}
