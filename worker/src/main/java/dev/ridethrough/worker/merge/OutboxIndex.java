package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.merge.PartialOutbox.Entry;
import dev.ridethrough.worker.merge.PartialOutbox.Lane;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Selects the entries of a {@link PartialOutbox} that an event can affect, so that no step's cost
 * grows with the backlog. It omits entries that are acknowledged or wait behind a full lane.
 */
final class OutboxIndex {
  /** Sequences start at a random value, so they may overflow. */
  private static final Comparator<Entry> SEQUENCE_ORDER =
      (first, second) -> Long.signum(first.sequence - second.sequence);

  /** {@code startMillis} is the lowest time in the batch's set of window ends. */
  private record WindowKey(int operatorIndex, long startMillis, long sequence) {
    static WindowKey fromEntry(Entry entry) {
      long startMillis = entry.batch.ends().ranges().getFirst().startMillis();
      return new WindowKey(entry.batch.operatorIndex(), startMillis, entry.sequence);
    }
  }

  /** Has no entry of a revision. */
  private final NavigableMap<WindowKey, Entry> entriesByWindow =
      new TreeMap<>(
          Comparator.comparingInt(WindowKey::operatorIndex)
              .thenComparingLong(WindowKey::startMillis)
              .thenComparingLong(WindowKey::sequence));

  private final Set<Entry> revisionEntries = new LinkedHashSet<>();

  /** The entries whose lane must be determined before the next selection. */
  private final Set<Entry> changedEntries = new TreeSet<>(SEQUENCE_ORDER);

  /** The entries whose priority is not BACKLOG, acknowledged or not. */
  private final Set<Entry> priorityEntries = new TreeSet<>(SEQUENCE_ORDER);

  /** Has every unacknowledged entry. A selection removes the acknowledged ones that it passes. */
  private final Map<Lane, Set<Entry>> entriesByLane = new HashMap<>();

  // The job's state at the latest selection.
  private final Map<MergerId, Long> epochsByTarget = new HashMap<>();
  private boolean isLive;

  void addEntry(Entry entry) {
    if (entry.batch.round() == 0) {
      entriesByWindow.put(WindowKey.fromEntry(entry), entry);
    } else {
      revisionEntries.add(entry);
    }
    markChanged(entry);
  }

  void removeEntry(Entry entry) {
    entriesByWindow.remove(WindowKey.fromEntry(entry));
    revisionEntries.remove(entry);
    changedEntries.remove(entry);
    removeFromLane(entry);
  }

  /** Must be called when an entry stops being acknowledged. */
  void markChanged(Entry entry) {
    changedEntries.add(entry);
  }

  /** Returns a superset of the entries whose windows are all finished. */
  List<Entry> selectRemovalCandidates(FinishedWindows finished) {
    List<Entry> candidates = new ArrayList<>(revisionEntries);
    for (OperatorPlan operator : finished.operators()) {
      for (TimeRange range : finished.getEnds(operator.index()).ranges()) {
        candidates.addAll(selectByStart(operator, range.startMillis(), range.endMillis() - 1));
      }
    }
    return candidates;
  }

  /** Marks the entries whose priority a close, a finished window or a revision may have changed. */
  void handleJobChange(FinishedWindows finished) {
    changedEntries.addAll(priorityEntries);
    changedEntries.addAll(revisionEntries);
    for (OperatorPlan operator : finished.operators()) {
      changedEntries.addAll(
          selectByStart(operator, Long.MIN_VALUE, finished.findFirstUnfinishedEnd(operator)));
    }
  }

  /**
   * Returns, in order of sequence, each lane's unacknowledged entries up to the one that fills it.
   */
  List<Entry> selectSendCandidates(JobState job, FinishedWindows finished, long laneLimitBytes) {
    updateLanes(job, finished);
    List<Entry> candidates = new ArrayList<>();
    entriesByLane.forEach(
        (lane, entries) -> {
          OptionalLong epoch = OptionalLong.of(job.getMergerAssignment(lane.target()).epoch());
          long precedingBytes = 0;
          Iterator<Entry> iterator = entries.iterator();
          while (iterator.hasNext() && !lane.isFull(precedingBytes, laneLimitBytes)) {
            Entry entry = iterator.next();
            if (entry.acknowledged && entry.sentEpoch.equals(epoch)) {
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
  Collection<Entry> getHedgeCandidates() {
    return priorityEntries;
  }

  private void updateLanes(JobState job, FinishedWindows finished) {
    boolean hasNewEpoch =
        epochsByTarget
            .entrySet()
            .removeIf(item -> job.getMergerAssignment(item.getKey()).epoch() != item.getValue());
    if (hasNewEpoch || isLive != job.isLive()) {
      isLive = job.isLive();
      changedEntries.addAll(entriesByWindow.values());
      changedEntries.addAll(revisionEntries);
    }
    for (Entry entry : changedEntries) {
      removeFromLane(entry);
      Lane lane = new Lane(entry.target, BatchPriority.classifyBatch(entry.batch, job, finished));
      entry.priority = lane.priority();
      entriesByLane.computeIfAbsent(lane, _ -> new TreeSet<>(SEQUENCE_ORDER)).add(entry);
      if (entry.priority != BatchPriority.BACKLOG) {
        priorityEntries.add(entry);
      }
      epochsByTarget.computeIfAbsent(entry.target, id -> job.getMergerAssignment(id).epoch());
    }
    changedEntries.clear();
  }

  private void removeFromLane(Entry entry) {
    priorityEntries.remove(entry);
    Set<Entry> entries = entriesByLane.get(new Lane(entry.target, entry.priority));
    if (entries != null) {
      entries.remove(entry);
    }
  }

  /** Both bounds are inclusive. */
  private Collection<Entry> selectByStart(OperatorPlan operator, long minMillis, long maxMillis) {
    WindowKey minKey = new WindowKey(operator.index(), minMillis, Long.MIN_VALUE);
    WindowKey maxKey = new WindowKey(operator.index(), maxMillis, Long.MAX_VALUE);
    return entriesByWindow.subMap(minKey, true, maxKey, true).values();
  }
}
