package dev.ridethrough.worker.merge;

import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.partial.PartialMerger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges one operator's partials at one node of the merge tree. Each input counts once per window:
 * its first exact partial is added at once and is final, and an approximate partial is held apart
 * until the exact one replaces it.
 */
final class OperatorMerger {
  /** Limits how often partial repairs of one window cause a new approximate result. */
  private static final long APPROXIMATION_INTERVAL_MILLIS = 2_000;

  private final class PendingWindow {
    /** The merge of the exact partials, or null while {@link #compactedPartials} holds them. */
    @Nullable List<PartialMerger> exactReductions = createMergers();

    final List<List<byte[]>> compactedPartials = new ArrayList<>();
    final Map<Integer, WindowPartial> approximatePartials = new TreeMap<>();
    long closedAtMillis = Long.MAX_VALUE;
    long nextApproximationMillis = Long.MIN_VALUE;
    long byteCount;
    long expandedByteCount;

    void addExactPartial(List<byte[]> partial) {
      if (exactReductions != null) {
        addReductions(exactReductions, partial);
        return;
      }
      compactedPartials.add(partial);
      if (countCompactedBytes() > expandedByteCount) {
        expandReductions();
      }
    }

    /** Encodes the merge, which then takes a small fraction of its hash tables' memory. */
    void compactReductions() {
      if (exactReductions != null) {
        expandedByteCount = MergedBatch.countBytes(exactReductions);
        compactedPartials.add(encodeReductions(exactReductions));
        exactReductions = null;
        updateByteCount();
      }
    }

    List<PartialMerger> expandReductions() {
      List<PartialMerger> reductions = exactReductions == null ? createMergers() : exactReductions;
      compactedPartials.forEach(partial -> addReductions(reductions, partial));
      compactedPartials.clear();
      exactReductions = reductions;
      return reductions;
    }

    long countCompactedBytes() {
      return compactedPartials.stream()
          .flatMap(List::stream)
          .mapToLong(bytes -> bytes.length)
          .sum();
    }

    void updateByteCount() {
      retainedBytes -= byteCount;
      byteCount =
          (exactReductions == null
                  ? countCompactedBytes()
                  : MergedBatch.countBytes(exactReductions))
              + approximatePartials.values().stream().mapToLong(WindowPartial::countBytes).sum();
      retainedBytes += byteCount;
    }
  }

  private final JobPlan plan;
  private final OperatorPlan operator;
  private final int firstInput;
  private final TimeRanges[] exactEndsByInput;
  private final NavigableMap<Long, PendingWindow> windows = new TreeMap<>();

  /** The subset of {@link #windows} that is not compacted. */
  private final NavigableMap<Long, PendingWindow> expandedWindows = new TreeMap<>();

  private final Set<Long> changedApproximateEnds = new TreeSet<>();
  private TimeRanges completedEnds = TimeRanges.EMPTY;
  private boolean hasNewExactInput;
  private long retainedBytes;

  OperatorMerger(JobPlan plan, OperatorPlan operator, int firstInput, int inputCount) {
    this.plan = plan;
    this.operator = operator;
    this.firstInput = firstInput;
    exactEndsByInput = new TimeRanges[inputCount];
    Arrays.fill(exactEndsByInput, TimeRanges.EMPTY);
  }

  /** Returns the memory of the windows that some input has not answered exactly. */
  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the ends of the windows to which {@code batch} would add rows. */
  List<Long> listGrowingEnds(PartialBatch batch) {
    TimeRanges newEnds = findNewEnds(batch);
    return batch.partials().stream()
        .map(WindowPartial::endMillis)
        .filter(newEnds::containsTime)
        .toList();
  }

  /** Returns the encoded bytes that a further partial of the window may cause to be expanded. */
  long countCompactedBytes(long endMillis) {
    PendingWindow window = windows.get(endMillis);
    return window == null ? 0 : window.countCompactedBytes();
  }

  boolean isPending(long endMillis) {
    return windows.containsKey(endMillis);
  }

  /**
   * Returns false if some inputs of {@code batch}, but not all, have answered one of its windows.
   */
  boolean canAddBatch(PartialBatch batch) {
    TimeRanges newEnds = findNewEnds(batch);
    return batch.inputIndexes().stream()
        .allMatch(input -> findNewEnds(batch, input).equals(newEnds));
  }

  /** Requires {@link #canAddBatch}. */
  void addBatch(PartialBatch batch) {
    List<Integer> inputs = batch.inputIndexes().stream().map(index -> index - firstInput).toList();
    TimeRanges newEnds = findNewEnds(batch);
    for (WindowPartial partial : batch.partials()) {
      if (!newEnds.containsTime(partial.endMillis())) {
        continue;
      }
      PendingWindow window = windows.computeIfAbsent(partial.endMillis(), _ -> new PendingWindow());
      window.closedAtMillis = Math.min(window.closedAtMillis, partial.closedAtMillis());
      if (batch.exact()) {
        window.addExactPartial(partial.reductions());
      } else {
        window.approximatePartials.put(inputs.getFirst(), partial);
      }
      if (window.exactReductions != null) {
        expandedWindows.put(partial.endMillis(), window);
      }
    }
    if (batch.exact()) {
      for (int input : inputs) {
        exactEndsByInput[input] = exactEndsByInput[input].addRanges(batch.ends());
      }
      hasNewExactInput = true;
    }
    WindowEnds.selectWindows(windows, newEnds)
        .forEach(
            (endMillis, window) -> {
              if (batch.exact()) {
                inputs.forEach(window.approximatePartials::remove);
              }
              if (!window.approximatePartials.isEmpty()) {
                changedApproximateEnds.add(endMillis);
              }
              window.updateByteCount();
            });
  }

  /** Shrinks the pending windows that end before {@code endMillis}. */
  void compactWindows(long endMillis) {
    Map<Long, PendingWindow> selected = expandedWindows.headMap(endMillis);
    selected.values().forEach(PendingWindow::compactReductions);
    selected.clear();
  }

  void dropFinishedWindows(TimeRanges finishedEnds) {
    completedEnds = completedEnds.addRanges(finishedEnds);
    removeWindows(finishedEnds);
  }

  /** Returns whether the windows {@code ends} are finished, or their exact merge is passed on. */
  boolean hasCompleted(TimeRanges ends) {
    return completedEnds.containsAll(ends);
  }

  /** Passes each window that has become answerable, or better, to {@code output}. */
  void emitBatches(long nowMillis, Consumer<MergedBatch> output) {
    if (hasNewExactInput) {
      hasNewExactInput = false;
      emitExactWindows(output);
    }
    changedApproximateEnds.removeIf(endMillis -> emitApproximation(endMillis, nowMillis, output));
  }

  private TimeRanges findNewEnds(PartialBatch batch) {
    return findNewEnds(batch, batch.getFirstInput());
  }

  private TimeRanges findNewEnds(PartialBatch batch, int inputIndex) {
    TimeRanges answeredEnds = exactEndsByInput[inputIndex - firstInput];
    return batch.ends().subtractRanges(answeredEnds).subtractRanges(completedEnds);
  }

  private NavigableMap<Long, PendingWindow> removeWindows(TimeRanges ends) {
    NavigableMap<Long, PendingWindow> removed = WindowEnds.removeWindows(windows, ends);
    removed.values().forEach(window -> retainedBytes -= window.byteCount);
    removed.keySet().forEach(expandedWindows::remove);
    return removed;
  }

  private void emitExactWindows(Consumer<MergedBatch> output) {
    TimeRanges ends = exactEndsByInput[0].subtractRanges(completedEnds);
    for (int input = 1; input < exactEndsByInput.length && ends.hasAny(); input++) {
      ends = ends.intersectRanges(exactEndsByInput[input]);
    }
    if (!ends.hasAny()) {
      return;
    }
    // One step expands at most one window, which bounds its memory and its duration.
    Long compactedEndMillis = findFirstCompactedEnd(ends);
    if (compactedEndMillis != null) {
      ends = ends.intersectRanges(TimeRanges.of(0, compactedEndMillis + 1));
      hasNewExactInput = true;
    }
    completedEnds = completedEnds.addRanges(ends);
    NavigableMap<Long, MergedBatch.Window> merged = new TreeMap<>();
    removeWindows(ends)
        .forEach(
            (endMillis, window) ->
                merged.put(
                    endMillis,
                    new MergedBatch.Window(window.closedAtMillis, window.expandReductions())));
    output.accept(new MergedBatch(ends, true, merged));
  }

  private @Nullable Long findFirstCompactedEnd(TimeRanges ends) {
    for (TimeRange range : ends.ranges()) {
      for (Map.Entry<Long, PendingWindow> entry :
          windows.subMap(range.startMillis(), range.endMillis()).entrySet()) {
        if (entry.getValue().exactReductions == null) {
          return entry.getKey();
        }
      }
    }
    return null;
  }

  /** Returns false if the window has to be tried again later although no input changes. */
  private boolean emitApproximation(long endMillis, long nowMillis, Consumer<MergedBatch> output) {
    PendingWindow window = windows.get(endMillis);
    if (window == null || window.approximatePartials.isEmpty()) {
      return true;
    }
    for (int input = 0; input < exactEndsByInput.length; input++) {
      if (!exactEndsByInput[input].containsTime(endMillis)
          && !window.approximatePartials.containsKey(input)) {
        return true;
      }
    }
    if (nowMillis < window.nextApproximationMillis) {
      return false;
    }
    window.nextApproximationMillis = nowMillis + APPROXIMATION_INTERVAL_MILLIS;
    List<PartialMerger> reductions = createMergers();
    addReductions(reductions, encodeReductions(window.expandReductions()));
    expandedWindows.put(endMillis, window);
    window.updateByteCount();
    window.approximatePartials.values().forEach(p -> addReductions(reductions, p.reductions()));
    NavigableMap<Long, MergedBatch.Window> merged = new TreeMap<>();
    merged.put(endMillis, new MergedBatch.Window(window.closedAtMillis, reductions));
    output.accept(
        new MergedBatch(
            WindowEnds.createEnds(operator.window(), endMillis, endMillis), false, merged));
    return true;
  }

  private List<PartialMerger> createMergers() {
    return operator.reductions().stream()
        .map(reduction -> new PartialMerger(plan, reduction))
        .toList();
  }

  private static List<byte[]> encodeReductions(List<PartialMerger> mergers) {
    return mergers.stream().map(PartialMerger::encodePartial).toList();
  }

  private static void addReductions(List<PartialMerger> mergers, List<byte[]> partials) {
    for (int index = 0; index < mergers.size(); index++) {
      mergers.get(index).addPartial(partials.get(index));
    }
  }
}
