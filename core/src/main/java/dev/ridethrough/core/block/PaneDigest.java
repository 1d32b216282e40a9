package dev.ridethrough.core.block;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRange;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Summarizes the manifests of the pane that ends at {@code endMillis}. {@code sum} adds one term
 * for each partition, so a merge tree can add the terms of its inputs, and its root can verify with
 * one comparison that every partition has aggregated exactly the blocks of its manifest.
 *
 * @param closedAtMillis as in the pane's {@link Seal}
 */
public record PaneDigest(long endMillis, long closedAtMillis, long sum) {
  /** {@code manifests} is indexed by log partition, and {@code pane} is the last that they seal. */
  public static PaneDigest fromManifests(JobPlan plan, TimeRange pane, List<Manifest> manifests) {
    long[] hashes = manifests.stream().mapToLong(each -> hashBlocks(each.blocks(), pane)).toArray();
    long sum = 0;
    for (int partition = 0; partition < plan.layout().partitionCount(); partition++) {
      sum += mixPartition(partition, hashes[plan.findLogPartition(partition, pane.startMillis())]);
    }
    return new PaneDigest(pane.endMillis(), manifests.getFirst().seal().closedAtMillis(), sum);
  }

  /** Returns the term of a partition that has applied {@code blocks}. */
  public static PaneTerm computeTerm(int partition, TimeRange pane, BlockSet blocks) {
    return new PaneTerm(
        mixPartition(partition, hashBlocks(blocks, pane)),
        streamSeries(blocks, pane).mapToLong(entry -> entry.getValue().countSequences()).sum());
  }

  private static long mixPartition(int partition, long blockHash) {
    return Hashing.komihash5_0().hashLongLongToLong(partition, blockHash);
  }

  private static long hashBlocks(BlockSet blocks, TimeRange pane) {
    ByteWriter writer = new ByteWriter();
    streamSeries(blocks, pane)
        .forEach(
            entry -> {
              entry.getKey().writeTo(writer);
              entry.getValue().writeTo(writer);
            });
    return Hashing.komihash5_0().hashBytesToLong(writer.toByteArray());
  }

  private static Stream<Map.Entry<Series, SequenceRanges>> streamSeries(
      BlockSet blocks, TimeRange pane) {
    return blocks
        .sequencesBySeries()
        .tailMap(Series.createBoundary(pane.startMillis()))
        .entrySet()
        .stream()
        .filter(entry -> entry.getKey().startMillis() < pane.endMillis());
  }
}
