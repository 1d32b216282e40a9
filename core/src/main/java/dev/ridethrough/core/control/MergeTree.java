package dev.ridethrough.core.control;

import dev.ridethrough.core.plan.PartitionLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fixed tree of mergers. Each level divides its inputs into ranges of nearly equal size.
 *
 * <p>Partials that list every member bypass the tree. Each <em>shard</em> merges the members of one
 * hash range from all partitions, and sends their reduction to the root. A shard has no assignment
 * of its own: it runs on the primary of one partition. See {@code journal/sharded-merge.md}.
 */
public final class MergeTree {
  private static final int PARTITIONS_PER_SHARD = 8;

  /** Every worker has a connection to each shard. */
  private static final int MAX_SHARD_COUNT = 16;

  /** Element {@code level} is the input count of that level; the last element is 1. */
  private final List<Integer> widths = new ArrayList<>();

  private final List<MergerId> mergers;
  private final List<MergerId> shards;

  public MergeTree(PartitionLayout layout) {
    if (layout.mergeFanIn() < 2 && layout.partitionCount() > 1) {
      throw new IllegalArgumentException(
          "mergeFanIn=%d must be at least 2".formatted(layout.mergeFanIn()));
    }
    List<MergerId> allMergers = new ArrayList<>();
    widths.add(layout.partitionCount());
    do {
      int mergerCount = Math.ceilDiv(widths.getLast(), layout.mergeFanIn());
      for (int index = 0; index < mergerCount; index++) {
        allMergers.add(new MergerId(widths.size() - 1, index));
      }
      widths.add(mergerCount);
    } while (widths.getLast() > 1);
    mergers = List.copyOf(allMergers);
    int shardCount = Math.min(MAX_SHARD_COUNT, layout.partitionCount() / PARTITIONS_PER_SHARD);
    shards =
        IntStream.range(0, shardCount > 1 ? shardCount : 0)
            .mapToObj(MergerId::createShard)
            .toList();
  }

  /** Returns the mergers by ascending level and index, so the root is last. */
  public List<MergerId> listMergers() {
    return mergers;
  }

  public MergerId getRoot() {
    return mergers.getLast();
  }

  /** Returns no shard if one would have all members. */
  public List<MergerId> listShards() {
    return shards;
  }

  public MergerId getLeafMerger(int partition) {
    return findMerger(0, partition);
  }

  public @Nullable MergerId getParent(MergerId merger) {
    if (merger.isShard()) {
      return getRoot();
    }
    return merger.equals(getRoot()) ? null : findMerger(merger.level() + 1, merger.index());
  }

  /** Returns a partition number at level 0, and otherwise a merger index one level down. */
  public int getFirstInput(MergerId merger) {
    if (merger.isShard()) {
      return 0;
    }
    long inputCount = widths.get(merger.level());
    return (int) Math.ceilDiv(merger.index() * inputCount, widths.get(merger.level() + 1));
  }

  public int getInputCount(MergerId merger) {
    if (merger.isShard()) {
      return widths.getFirst();
    }
    return getFirstInput(new MergerId(merger.level(), merger.index() + 1)) - getFirstInput(merger);
  }

  /** Returns the partition whose primary runs {@code shard}. */
  int getHostPartition(MergerId shard) {
    // The offset spreads the shards both if neighboring partitions share a worker and if they
    // alternate.
    int stride = widths.getFirst() / shards.size();
    return shard.index() * stride + shard.index() % stride;
  }

  /** Returns the index of {@code merger} in {@link #listMergers}. */
  int getOrdinal(MergerId merger) {
    int ordinal = merger.index();
    for (int level = 1; level <= merger.level(); level++) {
      ordinal += widths.get(level);
    }
    return ordinal;
  }

  private MergerId findMerger(int level, long input) {
    return new MergerId(level, (int) (input * widths.get(level + 1) / widths.get(level)));
  }
}
