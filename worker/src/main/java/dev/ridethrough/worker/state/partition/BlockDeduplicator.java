package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.block.Block;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Admits the first copy of each block of one pane in one partition. */
public final class BlockDeduplicator {
  private final LongOpenHashSet seenIds = new LongOpenHashSet(4);
  private final LongArrayList idsInOrder = new LongArrayList();

  /** For blocks that lacked their future rows: the event time up to which rows were admitted. */
  private final Map<Long, Long> admittedLimits = new TreeMap<>();

  /** Returns the rows of {@code block} that no earlier copy had, or null if there are none. */
  @Nullable Block admitBlock(Block block) {
    long blockId = block.getBlockId();
    long limitMillis = block.getAdmittedUntilMillis();
    if (addId(blockId)) {
      if (limitMillis != Long.MAX_VALUE) {
        admittedLimits.put(blockId, limitMillis);
      }
      return block;
    }
    Long previousLimitMillis = admittedLimits.get(blockId);
    if (previousLimitMillis == null || previousLimitMillis >= limitMillis) {
      return null;
    }
    admittedLimits.put(blockId, limitMillis);
    return block.selectRowsAfter(previousLimitMillis);
  }

  public int getIdCount() {
    return idsInOrder.size();
  }

  /** Returns the IDs from {@code fromIndex} on, in the order of their admission. */
  public List<Long> listIds(int fromIndex) {
    return idsInOrder.subList(fromIndex, idsInOrder.size());
  }

  public Map<Long, Long> getAdmittedLimits() {
    return admittedLimits;
  }

  public void restoreState(List<Long> blockIds, Map<Long, Long> limits) {
    blockIds.forEach(this::addId);
    admittedLimits.putAll(limits);
  }

  private boolean addId(long blockId) {
    return seenIds.add(blockId) && idsInOrder.add(blockId);
  }
}
