package dev.ridethrough.core.merge;

import dev.ridethrough.core.operator.PartialMerger;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Merges one operator's partials at one node of the merge tree. Each input counts once per window:
 * its first exact partial is added at once and is final, and an approximate partial is held apart
 * until the exact one replaces it.
 */
final class OperatorMerger {
  /** Limits how often partial repairs of one window cause a new approximate result. */
  private static final long APPROXIMATION_INTERVAL_MILLIS = 2_000;

  private final class PendingWindow {
    final List<PartialMerger> exactReductions = createMergers();
    final Map<Integer, WindowPartial> approximatePartials = new TreeMap<>();
    long closedAtMillis = Long.MAX_VALUE;
    long nextApproximationMillis = Long.MIN_VALUE;
  }

  private final JobPlan plan;
  private final OperatorPlan operator;
  private final int firstInput;
  private final TimeRanges[] exactEndsByInput;
  private final NavigableMap<Long, PendingWindow> windows = new TreeMap<>();
  private final Set<Long> changedApproximateEnds = new TreeSet<>();
  private TimeRanges completedEnds = TimeRanges.EMPTY;
  private boolean hasNewExactInput;

  OperatorMerger(JobPlan plan, OperatorPlan operator, int firstInput, int inputCount) {
    this.plan = plan;
    this.operator = operator;
    this.firstInput = firstInput;
    exactEndsByInput = new TimeRanges[inputCount];
    Arrays.fill(exactEndsByInput, TimeRanges.EMPTY);
  }

  void addBatch(PartialBatch batch) {
    int input = batch.inputIndex() - firstInput;
    TimeRanges newEnds =
        batch.ends().subtractRanges(exactEndsByInput[input]).subtractRanges(completedEnds);
    for (WindowPartial partial : batch.partials()) {
      if (!newEnds.containsTime(partial.endMillis())) {
        continue;
      }
      PendingWindow window = windows.computeIfAbsent(partial.endMillis(), _ -> new PendingWindow());
      window.closedAtMillis = Math.min(window.closedAtMillis, partial.closedAtMillis());
      if (batch.exact()) {
        addReductions(window.exactReductions, partial.reductions());
      } else {
        window.approximatePartials.put(input, partial);
      }
    }
    if (batch.exact()) {
      exactEndsByInput[input] = exactEndsByInput[input].addRanges(batch.ends());
      hasNewExactInput = true;
    }
    WindowEnds.selectWindows(windows, newEnds)
        .forEach(
            (endMillis, window) -> {
              if (batch.exact()) {
                window.approximatePartials.remove(input);
              }
              if (!window.approximatePartials.isEmpty()) {
                changedApproximateEnds.add(endMillis);
              }
            });
  }

  void dropFinishedWindows(TimeRanges finishedEnds) {
    completedEnds = completedEnds.addRanges(finishedEnds);
    WindowEnds.removeWindows(windows, finishedEnds);
  }

  /** Passes each window that has become answerable, or better, to {@code output}. */
  void emitBatches(long nowMillis, Consumer<MergedBatch> output) {
    if (hasNewExactInput) {
      hasNewExactInput = false;
      emitExactWindows(output);
    }
    changedApproximateEnds.removeIf(endMillis -> emitApproximation(endMillis, nowMillis, output));
  }

  private void emitExactWindows(Consumer<MergedBatch> output) {
    TimeRanges ends = exactEndsByInput[0].subtractRanges(completedEnds);
    for (int input = 1; input < exactEndsByInput.length && ends.hasAny(); input++) {
      ends = ends.intersectRanges(exactEndsByInput[input]);
    }
    if (!ends.hasAny()) {
      return;
    }
    completedEnds = completedEnds.addRanges(ends);
    NavigableMap<Long, MergedBatch.Window> merged = new TreeMap<>();
    WindowEnds.removeWindows(windows, ends)
        .forEach(
            (endMillis, window) ->
                merged.put(
                    endMillis,
                    new MergedBatch.Window(window.closedAtMillis, window.exactReductions)));
    output.accept(new MergedBatch(ends, true, merged));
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
    addReductions(
        reductions, window.exactReductions.stream().map(PartialMerger::encodePartial).toList());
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

  private static void addReductions(List<PartialMerger> mergers, List<byte[]> partials) {
    for (int index = 0; index < mergers.size(); index++) {
      mergers.get(index).addPartial(partials.get(index));
    }
  }
}
