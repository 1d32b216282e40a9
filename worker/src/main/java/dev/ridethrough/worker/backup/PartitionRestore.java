package dev.ridethrough.worker.backup;

import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A partition that is being loaded.
 *
 * @param steps the short steps that remain, in order; each is called until it returns true
 * @param skippedEnds by operator, the unfinished windows that the steps so far have left to replay
 */
public record PartitionRestore(
    PartitionState state,
    boolean usesBackups,
    Deque<BooleanSupplier> steps,
    List<TimeRanges> skippedEnds) {
  public static PartitionRestore createEmpty(PartitionState state) {
    return new PartitionRestore(state, false, new ArrayDeque<>(), List.of());
  }

  /** Returns whether the partition is loaded after this step. */
  public boolean runStep() {
    if (!steps.isEmpty() && steps.getFirst().getAsBoolean()) {
      steps.removeFirst();
    }
    return steps.isEmpty();
  }
}
