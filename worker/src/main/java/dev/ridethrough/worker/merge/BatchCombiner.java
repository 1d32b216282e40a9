package dev.ridethrough.worker.merge;

import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.plan.JobPlan;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges the batches of one worker's partitions before they are sent, which moves most of a leaf
 * merger's work to its inputs. See {@code journal/close-timeline.md}.
 */
final class BatchCombiner {
  private BatchCombiner() {}

  /** {@code batches} are exact, and answer the same windows for distinct inputs. */
  static PartialBatch combineBatches(
      JobPlan plan, OperatorPlan operator, List<PartialBatch> batches) {
    OperatorMerger merger = new OperatorMerger(plan, operator, 0, batches.size());
    List<Integer> inputIndexes = new ArrayList<>();
    for (PartialBatch batch : batches) {
      merger.addBatch(
          new PartialBatch(
              operator.index(), inputIndexes.size(), batch.ends(), true, batch.partials()));
      inputIndexes.add(batch.getFirstInput());
    }
    List<WindowPartial> partials = new ArrayList<>();
    merger.emitBatches(0, merged -> partials.addAll(merged.encodePartials()));
    return new PartialBatch(
        operator.index(),
        inputIndexes,
        batches.getFirst().ends(),
        true,
        partials,
        batches.getFirst().round());
  }
}
