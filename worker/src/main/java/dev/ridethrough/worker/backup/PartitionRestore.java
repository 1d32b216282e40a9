package dev.ridethrough.worker.backup;

import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * A partition that is being loaded.
 *
 * @param steps the short steps that remain, in order; each is called until it returns true
 */
public record PartitionRestore(
    PartitionState state, boolean usesBackups, Deque<BooleanSupplier> steps) {
  public static PartitionRestore createEmpty(PartitionState state) {
    return new PartitionRestore(state, false, new ArrayDeque<>());
  }

  /** Returns whether the partition is loaded after this step. */
  public boolean runStep() {
    if (!steps.isEmpty() && steps.getFirst().getAsBoolean()) {
      steps.removeFirst();
    }
    return steps.isEmpty();
  }
}
