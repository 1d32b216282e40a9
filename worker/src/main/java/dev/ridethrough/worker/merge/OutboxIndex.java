package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.time.TimeRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects the entries of a {@link PartialOutbox} that an event can affect, so that no step's cost
 * grows with the backlog. It omits entries that are acknowledged or wait behind a full lane.
 */
final class OutboxIndex {
  /** Sequences start at a random value, so they may overflow. */
  private static final Comparator<OutboxEntry> SEQUENCE_ORDER =
      (first, second) -> Long.signum(first.sequence - second.sequence);

  /** A refused batch blocks the rest of its lane, which must not include older windows. */
  private static final Comparator<OutboxEntry> LANE_ORDER =
      Comparator.<OutboxEntry>comparingLong(entry -> entry.batch.round())
          .thenComparingLong(entry -> entry.startMillis)
          .thenComparing(SEQUENCE_ORDER);

  private record WindowKey(long round, int operatorIndex, long startMillis, long sequence) {
    static WindowKey fromEntry(OutboxEntry entry) {
      return new WindowKey(
          entry.batch.round(), entry.batch.operatorIndex(), entry.startMillis, entry.sequence);
    }

    static WindowKey createLowerBound(long round) {
      return new WindowKey(round, 0, Long.MIN_VALUE, Long.MIN_VALUE);
    }
  }

  private final NavigableMap<WindowKey, OutboxEntry> entriesByWindow =
      new TreeMap<>(
          Comparator.comparingLong(WindowKey::round)
              .thenComparingInt(WindowKey::operatorIndex)
              .thenComparingLong(WindowKey::startMillis)
              .thenComparingLong(WindowKey::sequence));

  /** By round with entries, its windows when those were last checked, or null after a new entry. */
  private final Map<Long, @Nullable RevisionRound> checkedRounds = new TreeMap<>();

  /** The entries whose lane must be determined before the next selection. */
  private final Set<OutboxEntry> changedEntries = new TreeSet<>(SEQUENCE_ORDER);

  /** The entries whose priority is not BACKLOG, acknowledged or not. */
  private final Set<OutboxEntry> priorityEntries = new TreeSet<>(SEQUENCE_ORDER);

  /** Has every unacknowledged entry. A selection removes the acknowledged ones that it passes. */
  private final Map<OutboxLane, Set<OutboxEntry>> entriesByLane = new HashMap<>();

  // The job's state at the latest selection.
  private final Map<MergerId, Long> epochsByTarget = new HashMap<>();
  private boolean isLive;

  void addEntry(OutboxEntry entry) {
    entriesByWindow.put(WindowKey.fromEntry(entry), entry);
    if (entry.batch.round() > 0) {
      checkedRounds.put(entry.batch.round(), null);
    }
    markChanged(entry);
  }

  void removeEntry(OutboxEntry entry) {
    entriesByWindow.remove(WindowKey.fromEntry(entry));
    changedEntries.remove(entry);
    removeFromLane(entry);
  }

  /** Must be called when an entry stops being acknowledged. */
  void markChanged(OutboxEntry entry) {
    changedEntries.add(entry);
  }

  /** Returns a superset of the entries whose windows are all finished. */
  List<OutboxEntry> selectRemovalCandidates(JobState job, FinishedWindows finished) {
    List<OutboxEntry> candidates = takeUncheckedRevisions(job);
    for (OperatorPlan operator : finished.operators()) {
      for (TimeRange range : finished.getEnds(operator.index()).ranges()) {
        candidates.addAll(selectByStart(0, operator, range.startMillis(), range.endMillis() - 1));
      }
    }
    return candidates;
  }

  /** Marks the entries whose priority a close, a finished window or a revision may have changed. */
  void handleJobChange(JobState job, FinishedWindows finished) {
    changedEntries.addAll(priorityEntries);
    for (OperatorPlan operator : finished.operators()) {
      changedEntries.addAll(
          selectByStart(0, operator, Long.MIN_VALUE, finished.findFirstUnfinishedEnd(operator)));
      markFirstRevision(operator, finished.firstUnblockedRound());
      markFirstRevision(operator, BatchPriority.findOldestBuildableRound(job, operator));
    }
  }

  /**
   * Returns, in order of sequence, each lane's unacknowledged entries up to the one that fills it.
   */
  List<OutboxEntry> selectSendCandidates(
      JobState job, FinishedWindows finished, long laneLimitBytes) {
    updateLanes(job, finished);
    List<OutboxEntry> candidates = new ArrayList<>();
    entriesByLane.forEach(
        (lane, entries) -> {
          long epoch = job.getMergerAssignment(lane.target()).epoch();
          long precedingBytes = 0;
          Iterator<OutboxEntry> iterator = entries.iterator();
          while (iterator.hasNext() && !lane.isFull(precedingBytes, laneLimitBytes)) {
            OutboxEntry entry = iterator.next();
            if (entry.acknowledged && entry.isSentInEpoch(epoch)) {
              iterator.remove();
            } else {
              candidates.add(entry);
              precedingBytes += entry.countLaneBytes(laneLimitBytes);
            }
          }
        });
    candidates.sort(SEQUENCE_ORDER);
    return candidates;
  }

  /** Returns, in order of sequence, a superset of the sent entries of current windows. */
  Collection<OutboxEntry> getHedgeCandidates() {
    return priorityEntries;
  }

  private void markFirstRevision(OperatorPlan operator, @Nullable RevisionRound round) {
    if (round != null) {
      changedEntries.addAll(
          selectByStart(
              round.number(), operator, Long.MIN_VALUE, operator.findFirstPendingEnd(round)));
    }
  }

  /**
   * Returns the entries of the rounds that have changed, or got an entry, since the previous call.
   */
  private List<OutboxEntry> takeUncheckedRevisions(JobState job) {
    List<OutboxEntry> entries = new ArrayList<>();
    for (long number : List.copyOf(checkedRounds.keySet())) {
      RevisionRound round = job.getRevisions().findRound(number);
      if (round == null) {
        checkedRounds.remove(number);
      } else {
        RevisionRound buildable = job.getOversizedWindows().selectBuildableWindows(round);
        if (buildable.equals(checkedRounds.put(number, buildable))) {
          continue;
        }
      }
      entries.addAll(
          entriesByWindow
              .subMap(WindowKey.createLowerBound(number), WindowKey.createLowerBound(number + 1))
              .values());
    }
    return entries;
  }

  private void updateLanes(JobState job, FinishedWindows finished) {
    boolean hasNewEpoch =
        epochsByTarget
            .entrySet()
            .removeIf(item -> job.getMergerAssignment(item.getKey()).epoch() != item.getValue());
    if (hasNewEpoch || isLive != job.isLive()) {
      isLive = job.isLive();
      changedEntries.addAll(entriesByWindow.values());
    }
    for (OutboxEntry entry : changedEntries) {
      removeFromLane(entry);
      OutboxLane lane =
          new OutboxLane(entry.target, BatchPriority.classifyBatch(entry.batch, job, finished));
      entry.priority = lane.priority();
      entriesByLane.computeIfAbsent(lane, _ -> new TreeSet<>(LANE_ORDER)).add(entry);
      if (entry.priority != BatchPriority.BACKLOG) {
        priorityEntries.add(entry);
      }
      epochsByTarget.computeIfAbsent(entry.target, id -> job.getMergerAssignment(id).epoch());
    }
    changedEntries.clear();
  }

  private void removeFromLane(OutboxEntry entry) {
    priorityEntries.remove(entry);
    Set<OutboxEntry> entries = entriesByLane.get(new OutboxLane(entry.target, entry.priority));
    if (entries != null) {
      entries.remove(entry);
    }
  }

  /** Both bounds are inclusive. */
  private Collection<OutboxEntry> selectByStart(
      long round, OperatorPlan operator, long minMillis, long maxMillis) {
    WindowKey minKey = new WindowKey(round, operator.index(), minMillis, Long.MIN_VALUE);
    WindowKey maxKey = new WindowKey(round, operator.index(), maxMillis, Long.MAX_VALUE);
    return entriesByWindow.subMap(minKey, true, maxKey, true).values();
  }
}
