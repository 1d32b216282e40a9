package dev.ridethrough.gateway.deduplication;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the group that has a batch's response. No call does work proportional to its size. */
final class ResponseIndex {
  /** One hash table of millions of batches would stall the event loop when it grows. */
  private static final int SHARD_COUNT = 64;

  private final List<Long2ObjectMap<ResponseGroup>> shards =
      Stream.<Long2ObjectMap<ResponseGroup>>generate(() -> new Long2ObjectOpenHashMap<>(0))
          .limit(SHARD_COUNT)
          .toList();

  private final Deque<ResponseGroup> removedGroups = new ArrayDeque<>();

  @Nullable ResponseGroup findGroup(long batchId) {
    return getShard(batchId).get(batchId);
  }

  int countBatches() {
    int batchCount = 0;
    for (Long2ObjectMap<ResponseGroup> shard : shards) {
      batchCount += shard.size();
    }
    return batchCount;
  }

  void putBatch(long batchId, ResponseGroup group) {
    getShard(batchId).put(batchId, group);
  }

  /** The group can be found until {@link #continueRemoval} reaches it. */
  void scheduleRemoval(ResponseGroup group) {
    removedGroups.addLast(group);
  }

  /** Removes whole groups, until it has removed {@code batchCount} batches or none is scheduled. */
  void continueRemoval(int batchCount) {
    for (int removedCount = 0; removedCount < batchCount && !removedGroups.isEmpty(); ) {
      ResponseGroup group = removedGroups.removeFirst();
      group.forEachBatchId(batchId -> getShard(batchId).remove(batchId));
      removedCount += group.getBatchCount();
    }
  }

  private Long2ObjectMap<ResponseGroup> getShard(long batchId) {
    return shards.get(Math.floorMod(batchId, SHARD_COUNT));
  }
}
