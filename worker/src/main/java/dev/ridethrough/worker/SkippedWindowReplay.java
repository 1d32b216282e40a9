package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.plan.QueryLifetime;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.merge.FinishedWindows;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes the windows that running partitions have skipped: oversized ones once a new root needs
 * them, and cumulative ones that end inside a restored backup. Each partition gets a second state
 * that only replay feeds, so its open windows are not affected.
 */
final class SkippedWindowReplay {
  private static final TimeRanges ALL_ENDS = TimeRanges.of(1, QueryLifetime.UNBOUNDED_MILLIS + 1);

  /** {@code state} computes the windows {@code endsByOperator}, and no others. */
  private record Entry(PartitionState state, List<TimeRanges> endsByOperator) {}

  private final ReplayScheduler replay;
  private final JobMemory memory;
  private final Consumer<PartialBatch> output;
  private final Map<Integer, Entry> entries = new TreeMap<>();
  private List<TimeRanges> skippedEnds = List.of();

  SkippedWindowReplay(ReplayScheduler replay, JobMemory memory, Consumer<PartialBatch> output) {
    this.replay = replay;
    this.memory = memory;
    this.output = output;
  }

  /** Must get every {@code finished} that the {@code partitions} get. */
  void handleJobChange(JobState job, FinishedWindows finished, Stream<PartitionState> partitions) {
    List<TimeRanges> reopenedEnds = selectUnfinishedEnds(skippedEnds, List.of(), finished);
    skippedEnds = finished.endsByOperator();
    if (hasAny(reopenedEnds)) {
      partitions.forEach(
          state -> startPartition(job, finished, state.getPartition(), reopenedEnds));
    }
    List.copyOf(entries.values()).forEach(entry -> updateEntry(job, finished, entry));
  }

  /** Computes those of {@code endsByOperator} that are unfinished. */
  void addWindows(
      JobState job, FinishedWindows finished, int partition, List<TimeRanges> endsByOperator) {
    if (hasAny(selectUnfinishedEnds(endsByOperator, List.of(), finished))) {
      startPartition(job, finished, partition, endsByOperator);
      updateEntry(job, finished, Objects.requireNonNull(entries.get(partition)));
    }
  }

  private void updateEntry(JobState job, FinishedWindows finished, Entry entry) {
    List<TimeRanges> ends = selectUnfinishedEnds(entry.endsByOperator, List.of(), finished);
    if (!hasAny(ends)) {
      stopPartition(entry.state.getPartition());
      return;
    }
    if (entry.state.getPlanVersion() != job.getPlan().getVersion()) {
      entry.state.applyPlan(job.getPlan(), finished.operators());
    }
    entry.state.dropFinishedWindows(ends.stream().map(ALL_ENDS::subtractRanges).toList());
  }

  Stream<PartitionState> streamStates() {
    return entries.values().stream().map(Entry::state);
  }

  /** Returns {@code partitions}, followed by the second states of those that have one. */
  List<PartitionState> appendStates(Collection<PartitionState> partitions) {
    List<PartitionState> states = new ArrayList<>(partitions);
    for (PartitionState partition : partitions) {
      Entry entry = entries.get(partition.getPartition());
      if (entry != null) {
        states.add(entry.state);
      }
    }
    return states;
  }

  /** Runs one step of emission, or returns false. */
  boolean emitPendingWindows(long maxEndMillis) {
    for (Entry entry : entries.values()) {
      // The first state computes all revisions.
      entry.state.getRevisions().dropCache();
      if (entry.state.emitPendingWindows(false, maxEndMillis)) {
        return true;
      }
    }
    return false;
  }

  void stopPartition(int partition) {
    Entry entry = entries.remove(partition);
    if (entry != null) {
      replay.stopPartition(entry.state);
    }
  }

  private void startPartition(
      JobState job, FinishedWindows finished, int partition, List<TimeRanges> reopenedEnds) {
    Entry previous = entries.get(partition);
    List<TimeRanges> ends =
        selectUnfinishedEnds(
            reopenedEnds, previous == null ? List.of() : previous.endsByOperator, finished);
    stopPartition(partition);
    // A live start after the last window makes no pane urgent.
    long liveStartMillis =
        job.getPlan()
            .createPaneLayout()
            .getPaneEnd(TimeRanges.computeUnion(ends.stream()).ranges().getLast().endMillis());
    PartitionState state =
        new PartitionState(job.getPlan(), finished.operators(), partition, liveStartMillis, output);
    state.setMemory(memory);
    entries.put(partition, new Entry(state, ends));
  }

  /** Returns the unfinished part of a union. A list lacks the operators that were added later. */
  private static List<TimeRanges> selectUnfinishedEnds(
      List<TimeRanges> left, List<TimeRanges> right, FinishedWindows finished) {
    return IntStream.range(0, finished.operators().size())
        .mapToObj(
            index ->
                getEnds(left, index)
                    .addRanges(getEnds(right, index))
                    .subtractRanges(finished.getEnds(index)))
        .toList();
  }

  private static TimeRanges getEnds(List<TimeRanges> endsByOperator, int index) {
    return index < endsByOperator.size() ? endsByOperator.get(index) : TimeRanges.EMPTY;
  }

  private static boolean hasAny(List<TimeRanges> endsByOperator) {
    return endsByOperator.stream().anyMatch(TimeRanges::hasAny);
  }
}
