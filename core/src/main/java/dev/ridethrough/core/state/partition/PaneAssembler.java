package dev.ridethrough.core.state.partition;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.time.TimeRanges;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Folds one partition's blocks into panes, in log order, and hands each pane to its {@link
 * PartitionState} at the first seal past it. It must be fed from at or before the first block of
 * its first pane; then its output is a function of the log alone.
 */
public final class PaneAssembler {
  private static final int ALWAYS_OPEN_PANE_COUNT = 8;
  private static final long MAX_FURTHER_PANE_BYTES = 16 << 20;
  private static final long MEMORY_CHECK_INTERVAL_ROWS = 16_384;

  private final PartitionState owner;
  private final NavigableMap<Long, Pane> openPanes = new TreeMap<>();
  private TimeRanges selectedPanes;
  private @Nullable Pane recentPane;
  private long sealedTimeMillis;
  private long nextOffset;
  private long rowsSinceMemoryCheck;

  PaneAssembler(PartitionState owner, TimeRanges selectedPanes) {
    this.owner = owner;
    this.selectedPanes = selectedPanes;
    sealedTimeMillis = selectedPanes.ranges().getFirst().startMillis();
  }

  /** Resumes from a checkpoint that holds every block before {@code offset}. */
  public void restoreCheckpoint(long offset, List<Pane> panes) {
    nextOffset = offset;
    panes.forEach(pane -> openPanes.put(pane.getStartMillis(), pane));
  }

  public long getSealedTimeMillis() {
    return sealedTimeMillis;
  }

  /** Returns the offset after the last applied record, or 0 before the first. */
  public long getNextOffset() {
    return nextOffset;
  }

  public Collection<Pane> listOpenPanes() {
    return openPanes.values();
  }

  public long countOpenRows() {
    return openPanes.values().stream().mapToLong(Pane::getRowCount).sum();
  }

  public boolean feeds(PartitionState partition) {
    return owner == partition;
  }

  /** Returns whether the open panes hold every unsealed row before the next offset. */
  public boolean holdsAllUnsealedRows() {
    return selectedPanes.ranges().getLast().endMillis() == Long.MAX_VALUE;
  }

  /** Returns whether every selected pane has been sealed. */
  public boolean isComplete() {
    return sealedTimeMillis >= selectedPanes.ranges().getLast().endMillis();
  }

  /** Returns the number of rows that it read. A record before the next offset is ignored. */
  public int applyBlock(long offset, Block block) {
    if (offset < nextOffset) {
      return 0;
    }
    nextOffset = offset + 1;
    int rowCount = block.getRowCount(owner.getPartition());
    Pane pane = rowCount == 0 ? null : openPane(block.getPaneStartMillis());
    if (pane == null) {
      return 0;
    }
    pane.addBlock(block, owner.getPartition());
    rowsSinceMemoryCheck += rowCount;
    if (rowsSinceMemoryCheck >= MEMORY_CHECK_INTERVAL_ROWS) {
      rowsSinceMemoryCheck = 0;
      limitMemory();
    }
    return rowCount;
  }

  /** Applies a seal at or after the next offset. */
  public void applySeal(long offset, Seal seal) {
    nextOffset = offset + 1;
    if (seal.timeMillis() <= sealedTimeMillis) {
      return;
    }
    TimeRanges sealedPanes =
        selectedPanes.intersectRanges(TimeRanges.of(sealedTimeMillis, seal.timeMillis()));
    sealedTimeMillis = seal.timeMillis();
    recentPane = null;
    Map<Long, Pane> sealed = openPanes.headMap(sealedTimeMillis);
    List<Pane> panes = List.copyOf(sealed.values());
    sealed.clear();
    owner.addSealedPanes(this, seal, sealedPanes, panes);
  }

  /** Discards the open panes. The assembler must not be fed again. */
  public void close() {
    openPanes.values().forEach(Pane::release);
    openPanes.clear();
    owner.removeAssembler(this);
  }

  private @Nullable Pane openPane(long startMillis) {
    if (recentPane == null || recentPane.getStartMillis() != startMillis) {
      if (startMillis < sealedTimeMillis || !selectedPanes.containsTime(startMillis)) {
        return null;
      }
      recentPane = openPanes.computeIfAbsent(startMillis, owner::createPane);
    }
    return recentPane;
  }

  /** Deselects the newest panes when unordered input opens too many. Replay reads them later. */
  private void limitMemory() {
    long byteCount = 0;
    Iterator<Pane> panes = openPanes.values().stream().skip(ALWAYS_OPEN_PANE_COUNT).iterator();
    while (panes.hasNext()) {
      Pane pane = panes.next();
      byteCount += pane.getRetainedBytes();
      if (byteCount > MAX_FURTHER_PANE_BYTES) {
        selectedPanes = selectedPanes.intersectRanges(TimeRanges.of(0, pane.getStartMillis()));
        Map<Long, Pane> evicted = openPanes.tailMap(pane.getStartMillis());
        evicted.values().forEach(Pane::release);
        evicted.clear();
        recentPane = null;
        return;
      }
    }
  }
}
