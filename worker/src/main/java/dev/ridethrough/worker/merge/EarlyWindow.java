package dev.ridethrough.worker.merge;

import dev.ridethrough.core.merge.MergeMessage.EarlyDelivery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One merger's early batches of one operator's window. Each input counts once, with the most blocks
 * that any sender has reported for it, whatever the order of arrival. The merge starts again only
 * if a batch that it contains is superseded.
 */
final class EarlyWindow {
  /** A merge of all inputs, with the sums of their digest terms and block counts. */
  record Merge(MergedBatch batch, long digestSum, long blockCount) {}

  private static final Comparator<EarlyDelivery> PREFERENCE =
      Comparator.<EarlyDelivery, Boolean>comparing(delivery -> !delivery.batch().exact())
          .thenComparingInt(delivery -> -delivery.batch().inputIndexes().size());

  private final Supplier<OperatorMerger> mergerFactory;
  private final Map<Integer, Long> maxBlockCounts = new HashMap<>();

  /** The deliveries without an outdated input. Those of a primary and its hedges may overlap. */
  private final List<EarlyDelivery> deliveries = new ArrayList<>();

  private final Set<EarlyDelivery> mergedDeliveries = createIdentitySet();
  private final Deque<EarlyDelivery> unmergedDeliveries = new ArrayDeque<>();
  private OperatorMerger merger;
  private @Nullable Merge completeMerge;

  EarlyWindow(Supplier<OperatorMerger> mergerFactory) {
    this.mergerFactory = mergerFactory;
    merger = mergerFactory.get();
  }

  void addDelivery(EarlyDelivery delivery) {
    List<Integer> inputs = delivery.batch().inputIndexes();
    for (int index = 0; index < inputs.size(); index++) {
      maxBlockCounts.merge(inputs.get(index), delivery.blockCounts().get(index), Math::max);
    }
    deliveries.removeIf(this::isOutdated);
    if (!isOutdated(delivery) && !isDuplicate(delivery)) {
      deliveries.add(delivery);
    }
    List<EarlyDelivery> selected = selectDisjointDeliveries();
    if (selected.stream().filter(mergedDeliveries::contains).count() < mergedDeliveries.size()) {
      merger = mergerFactory.get();
      mergedDeliveries.clear();
    }
    unmergedDeliveries.clear();
    selected.stream()
        .filter(each -> !mergedDeliveries.contains(each))
        .forEach(unmergedDeliveries::add);
  }

  /** Adds one batch to the merge, or returns false if it has all. */
  boolean mergeNextBatch() {
    EarlyDelivery delivery = unmergedDeliveries.pollFirst();
    if (delivery == null) {
      return false;
    }
    mergedDeliveries.add(delivery);
    merger.addBatch(delivery.batch());
    merger.emitBatches(0, batch -> completeMerge = describeMerge(batch));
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
            : completeMerge.batch.windows().values().stream()
                .mapToLong(MergedBatch.Window::byteCount)
                .sum());
  }

  private Merge describeMerge(MergedBatch batch) {
    return new Merge(
        batch,
        mergedDeliveries.stream().mapToLong(EarlyDelivery::digestSum).sum(),
        maxBlockCounts.values().stream().mapToLong(Long::longValue).sum());
  }

  private boolean isOutdated(EarlyDelivery delivery) {
    List<Integer> inputs = delivery.batch().inputIndexes();
    for (int index = 0; index < inputs.size(); index++) {
      if (!delivery.blockCounts().get(index).equals(maxBlockCounts.get(inputs.get(index)))) {
        return true;
      }
    }
    return false;
  }

  private boolean isDuplicate(EarlyDelivery delivery) {
    return deliveries.stream()
        .map(EarlyDelivery::batch)
        .anyMatch(
            other ->
                other.inputIndexes().equals(delivery.batch().inputIndexes())
                    && (other.exact() || !delivery.batch().exact()));
  }

  private List<EarlyDelivery> selectDisjointDeliveries() {
    List<EarlyDelivery> selected = new ArrayList<>();
    Set<Integer> inputs = new HashSet<>();
    deliveries.sort(PREFERENCE);
    for (EarlyDelivery delivery : deliveries) {
      if (Collections.disjoint(inputs, delivery.batch().inputIndexes())) {
        inputs.addAll(delivery.batch().inputIndexes());
        selected.add(delivery);
      }
    }
    return selected;
  }

  private static Set<EarlyDelivery> createIdentitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
