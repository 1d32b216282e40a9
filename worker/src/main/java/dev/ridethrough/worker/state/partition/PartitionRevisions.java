package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.OperatorRevisions;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The revisions of one partition. Sealed panes wait in a queue for {@link #cacheNextPanes}, so that
 * copying them delays no result. Without allowed lateness it has no operator, and keeps nothing.
 */
public final class PartitionRevisions {
  /** An entry of a sorted map, with two boxed numbers. */
  private static final long SEAL_ENTRY_BYTES = 88;

  /** Beyond this, as in a backfill, a seal first caches the oldest queued panes itself. */
  private static final int MAX_QUEUED_PANE_COUNT = 16;

  private record SealedPanes(TimeRanges range, List<Pane> panes) {}

  private final List<RevisionOperator> operators = new ArrayList<>();
  private final Consumer<PartialBatch> output;
  private final Deque<SealedPanes> queue = new ArrayDeque<>();
  private final NavigableMap<Long, Long> closedAtBySealTime = new TreeMap<>();
  private List<OperatorRevisions> revisions = List.of();
  private RevisionSelection selection = RevisionSelection.ALL;

  /** False only if no operator can emit. */
  private boolean mayEmit;

  PartitionRevisions(Consumer<PartialBatch> output) {
    this.output = output;
  }

  /** Applies the control topic's state, by operator index. */
  public void setRevisions(
      List<OperatorRevisions> changedRevisions, RevisionSelection changedSelection) {
    mayEmit |= changedSelection != selection;
    selection = changedSelection;
    if (changedRevisions.equals(revisions)) {
      return;
    }
    revisions = changedRevisions;
    mayEmit = true;
    operators.forEach(operator -> operator.setRevisions(revisions.get(operator.getPlan().index())));
    closedAtBySealTime
        .headMap(
            revisions.stream()
                .flatMap(each -> each.neededPanes().ranges().stream())
                .mapToLong(TimeRange::startMillis)
                .min()
                .orElse(0))
        .clear();
  }

  /** Emits the unfinished revisions again, because the partials of skipped ones were dropped. */
  public void restartTasks() {
    operators.forEach(RevisionOperator::restartTasks);
    revisions = List.of();
  }

  /** Runs one short step of emission, or returns false if no revision is complete. */
  public boolean emitRevisions() {
    mayEmit =
        mayEmit
            && operators.stream()
                .anyMatch(
                    operator -> operator.emitRevisions(selection, this::findClosedAt, output));
    return mayEmit;
  }

  /** Copies the panes of one seal into the operators, or returns false if none is queued. */
  public boolean cacheNextPanes() {
    SealedPanes queued = queue.peekFirst();
    if (queued != null) {
      operators.forEach(operator -> operator.cachePanes(queued.range, queued.panes));
      releaseNextPanes();
    }
    return queued != null;
  }

  /**
   * Evicts slices from the largest caches down to {@code limitBytes}, and returns whether it did.
   */
  public boolean limitCache(long limitBytes) {
    long[] byteCounts = operators.stream().mapToLong(RevisionOperator::getCacheBytes).toArray();
    boolean hasEvicted = false;
    while (Arrays.stream(byteCounts).sum() > limitBytes) {
      int index =
          IntStream.range(0, byteCounts.length)
              .boxed()
              .max(Comparator.comparingLong(each -> byteCounts[each]))
              .orElseThrow();
      RevisionOperator operator = operators.get(index);
      int sliceCount = operator.getCachedSliceCount();
      if (operator.evictSlice()) {
        byteCounts[index] -= Math.ceilDiv(byteCounts[index], sliceCount);
        hasEvicted = true;
      } else {
        byteCounts[index] = 0;
      }
    }
    return hasEvicted;
  }

  /** Frees all that replay can restore and no next window needs. Returns false if there is none. */
  public boolean dropCache() {
    boolean hasQueuedPanes = !queue.isEmpty();
    while (!queue.isEmpty()) {
      releaseNextPanes();
    }
    return limitCache(0) || hasQueuedPanes;
  }

  int getOperatorCount() {
    return operators.size();
  }

  void setLatenessMillis(long latenessMillis) {
    operators.forEach(operator -> operator.setLatenessMillis(latenessMillis));
  }

  void addOperator(RevisionOperator operator) {
    operators.add(operator);
  }

  /** Returns, for a checkpoint, the first seal from each of the window's ends on. */
  public NavigableMap<Long, Long> selectSeals(WindowSpec window, long timeMillis) {
    NavigableMap<Long, Long> seals = new TreeMap<>();
    closedAtBySealTime
        .headMap(timeMillis, true)
        .forEach(
            (sealMillis, closedAtMillis) -> {
              if (seals.ceilingKey(window.getSliceStart(sealMillis)) == null) {
                seals.put(sealMillis, closedAtMillis);
              }
            });
    return seals;
  }

  void addSeals(Map<Long, Long> seals) {
    seals.forEach(closedAtBySealTime::putIfAbsent);
  }

  /** Returns null without allowed lateness. */
  @Nullable RevisionOperator findOperator(int operatorIndex) {
    return operators.isEmpty() ? null : operators.get(operatorIndex);
  }

  /** Must follow a change of an operator's input from a checkpoint. */
  void resumeEmission() {
    mayEmit = true;
  }

  void addSealedPanes(Seal seal, TimeRanges range, List<Pane> panes) {
    if (!operators.isEmpty()) {
      closedAtBySealTime.putIfAbsent(seal.timeMillis(), seal.closedAtMillis());
      while (queue.stream().mapToInt(queued -> Math.max(1, queued.panes.size())).sum()
          >= MAX_QUEUED_PANE_COUNT) {
        cacheNextPanes();
      }
      panes.forEach(Pane::retain);
      queue.addLast(new SealedPanes(range, panes));
    }
  }

  /** {@code segments} has all late rows of {@code positions}, and stays with the caller. */
  void addLateRows(TimeRanges positions, List<LateSegment> segments) {
    operators.forEach(operator -> operator.addLateRows(positions, segments));
    mayEmit = true;
  }

  /** {@code segments} has all late rows of the steps before {@code position}. */
  void replaceStepRows(LatePosition position, List<LateSegment> segments) {
    operators.forEach(operator -> operator.replaceStepRows(position, segments));
  }

  /** No present or future revision has an earlier position. */
  LatePosition findMinPosition() {
    return revisions.stream()
        .map(OperatorRevisions::minPosition)
        .reduce(LatePosition::selectEarlier)
        .orElse(LatePosition.ZERO);
  }

  /** Returns the panes, and the positions in panes, that the selected revisions lack. */
  TimeRanges findUnreadTimes() {
    return collectTimes(operator -> operator.findUnreadTimes(selection));
  }

  /** Like {@link #findUnreadTimes}, but for the times that the operator's checkpoint has. */
  TimeRanges findUnloadedTimes(RevisionOperator operator) {
    return selectCheckpointTimes(operator, operator.findUnreadTimes(selection));
  }

  /** Like {@link #findNeededTimes}, but for the times that checkpoints have. */
  TimeRanges findNeededCheckpointTimes() {
    return TimeRanges.computeUnion(
        operators.stream().map(each -> selectCheckpointTimes(each, each.findNeededTimes())));
  }

  private static TimeRanges selectCheckpointTimes(RevisionOperator operator, TimeRanges taskTimes) {
    TimeRanges times = taskTimes.addRanges(operator.findCheckpointTimes());
    return times.subtractRanges(operator.selectInputTimes(times));
  }

  /** Like {@link #findUnreadTimes}, but also for the revisions that flow control defers. */
  TimeRanges findNeededTimes() {
    return collectTimes(RevisionOperator::findNeededTimes);
  }

  private TimeRanges collectTimes(Function<RevisionOperator, TimeRanges> selector) {
    TimeRanges times = TimeRanges.EMPTY;
    for (RevisionOperator operator : operators) {
      TimeRanges selected =
          operator.selectInputTimes(
              selector.apply(operator).addRanges(operator.findCheckpointTimes()));
      times = selected.equals(times) ? times : times.addRanges(selected);
    }
    for (SealedPanes queued : queue) {
      times = times.subtractRanges(queued.range);
    }
    return times;
  }

  /** Returns the panes whose on-time rows any present task lacks. */
  TimeRanges findUncachedPanes() {
    return operators.stream()
        .map(RevisionOperator::findUncachedPanes)
        .reduce(TimeRanges.EMPTY, TimeRanges::addRanges);
  }

  /** Omits the queued panes. */
  long getRetainedBytes() {
    return SEAL_ENTRY_BYTES * closedAtBySealTime.size()
        + operators.stream().mapToLong(RevisionOperator::getCacheBytes).sum();
  }

  Stream<Pane> streamQueuedPanes() {
    return queue.stream().flatMap(queued -> queued.panes.stream());
  }

  Stream<Segment> streamSegments(int aggregationIndex) {
    return operators.stream()
        .filter(operator -> operator.getPlan().aggregationIndex() == aggregationIndex)
        .flatMap(RevisionOperator::streamSegments);
  }

  private void releaseNextPanes() {
    SealedPanes queued = queue.removeFirst();
    addLateRows(
        queued.range,
        queued.panes.stream().flatMap(pane -> pane.listLateSegments().stream()).toList());
    queued.panes.forEach(Pane::release);
  }

  private long findClosedAt(long endMillis) {
    return Objects.requireNonNull(closedAtBySealTime.ceilingEntry(endMillis)).getValue();
  }
}
