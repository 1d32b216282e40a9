package dev.ridethrough.worker.merge;

import dev.ridethrough.core.merge.MergeMessage.EarlyDelivery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One merger's early batches of one operator's window. Each input counts once. A batch replaces the
 * earlier ones of its inputs if it has other blocks, or is exact instead of approximate, and the
 * merge then starts again.
 */
final class EarlyWindow {
  /** A merge of all inputs, and the sum of their digest terms. */
  record Merge(MergedBatch batch, long digestSum) {}

  private final Supplier<OperatorMerger> mergerFactory;
  private final List<EarlyDelivery> deliveries = new ArrayList<>();
  private OperatorMerger merger;
  private int mergedCount;
  private @Nullable Merge completeMerge;

  EarlyWindow(Supplier<OperatorMerger> mergerFactory) {
    this.mergerFactory = mergerFactory;
    merger = mergerFactory.get();
  }

  /** Ignores {@code delivery} if it has only some of the inputs of an earlier one. */
  void addDelivery(EarlyDelivery delivery) {
    List<Integer> inputs = delivery.batch().inputIndexes();
    List<EarlyDelivery> replaced =
        deliveries.stream()
            .filter(other -> !Collections.disjoint(inputs, other.batch().inputIndexes()))
            .toList();
    if (!replaced.isEmpty()) {
      boolean isBetter =
          sumDigests(replaced) != delivery.digestSum()
              || (delivery.batch().exact()
                  && !replaced.stream().allMatch(other -> other.batch().exact()));
      if (!isBetter
          || !replaced.stream()
              .allMatch(other -> inputs.containsAll(other.batch().inputIndexes()))) {
        return;
      }
      deliveries.removeAll(replaced);
      merger = mergerFactory.get();
      mergedCount = 0;
    }
    deliveries.add(delivery);
  }

  /** Adds one batch to the merge, or returns false if it has all. */
  boolean mergeNextBatch() {
    if (mergedCount == deliveries.size()) {
      return false;
    }
    merger.addBatch(deliveries.get(mergedCount++).batch());
    merger.emitBatches(0, batch -> completeMerge = new Merge(batch, sumDigests(deliveries)));
    return true;
  }

  /** Returns the latest merge of all inputs, unless it has been removed. */
  @Nullable Merge findMerge() {
    return completeMerge;
  }

  void removeMerge() {
    completeMerge = null;
  }

  long getRetainedBytes() {
    return deliveries.stream().mapToLong(each -> each.batch().countBytes()).sum()
        + merger.getRetainedBytes()
        + (completeMerge == null
            ? 0
            : completeMerge.batch.windows().firstEntry().getValue().byteCount());
  }

  private static long sumDigests(List<EarlyDelivery> deliveries) {
    return deliveries.stream().mapToLong(EarlyDelivery::digestSum).sum();
  }
}
