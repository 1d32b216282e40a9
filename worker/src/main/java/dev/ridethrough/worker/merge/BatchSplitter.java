package dev.ridethrough.worker.merge;

import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.worker.state.partial.PartialSplitter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides a partition's batch among the shards of the merge tree. */
final class BatchSplitter {
  private BatchSplitter() {}

  /** Returns a batch for each shard, which all answer the same windows. */
  static List<PartialBatch> splitBatch(
      JobPlan plan, OperatorPlan operator, PartialBatch batch, int shardCount) {
    List<List<WindowPartial>> partialsByShard =
        Stream.<List<WindowPartial>>generate(ArrayList::new).limit(shardCount).toList();
    for (WindowPartial window : batch.partials()) {
      List<List<byte[]>> partsByReduction =
          IntStream.range(0, window.reductions().size())
              .mapToObj(
                  index ->
                      PartialSplitter.splitPartial(
                          plan,
                          operator.reductions().get(index),
                          window.reductions().get(index),
                          shardCount))
              .toList();
      for (int shard = 0; shard < shardCount; shard++) {
        List<byte[]> reductions = new ArrayList<>();
        for (List<byte[]> parts : partsByReduction) {
          reductions.add(parts.get(shard));
        }
        partialsByShard
            .get(shard)
            .add(new WindowPartial(window.endMillis(), window.closedAtMillis(), reductions));
      }
    }
    return partialsByShard.stream()
        .map(
            partials ->
                new PartialBatch(
                    batch.operatorIndex(),
                    batch.inputIndexes(),
                    batch.ends(),
                    batch.exact(),
                    partials,
                    batch.round()))
        .toList();
  }
}
