package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.block.Block;
import org.jspecify.annotations.Nullable;

/** The measures of one partition over some set of rows, exact or with certified intervals. */
public final class Segment {
  private final AggregationState state;
  private KeySlots slots;
  private @Nullable BackupTracker tracker;
  private boolean empty = true;
  private boolean exact = true;
  private boolean released;

  /** Reset when the first of these rows is aggregated. */
  private int bufferedRowCount;

  Segment(AggregationState state) {
    this.state = state;
    slots = new KeySlots(state.getSchema().measureKinds());
  }

  /** Takes ownership of decoded {@code slots}. */
  Segment(AggregationState state, KeySlots slots, boolean exact) {
    this.state = state;
    this.slots = slots;
    this.exact = exact;
    empty = slots.getPresentSlots().countBits() == 0;
  }

  /** Adds this partition's rows of a block that has not been added before. */
  public void addRows(Block block) {
    checkOwner(state);
    empty &= !state.bufferRows(this, block);
  }

  /** Adds a segment of the same state over disjoint rows, and leaves it unchanged. */
  public void addSegment(Segment other) {
    checkOwner(state);
    other.checkOwner(state);
    if (!other.empty) {
      slots.addAll(other.getSlots(), state.getAggregatedKeyCount());
      if (tracker != null) {
        tracker.takeChangedKeys(false);
      }
      empty = false;
      exact &= other.exact;
    }
  }

  /** Returns false if any of its rows came from a backup that rounded or omitted something. */
  public boolean isExact() {
    return exact;
  }

  /** Returns whether it has no row that passed the aggregation's filter. */
  public boolean isEmpty() {
    return empty;
  }

  /** Aggregates the segment's buffered rows first, so it should not be called for each block. */
  public int getPresentKeyCount() {
    return getSlots().getPresentSlots().countBits();
  }

  /** Aggregates the segment's buffered rows, and returns whether there were any. */
  public boolean flushRows() {
    boolean hasBufferedRows = bufferedRowCount > 0;
    if (hasBufferedRows) {
      state.aggregateBufferedRows(this);
    }
    return hasBufferedRows;
  }

  public long getRetainedBytes() {
    return slots.getRetainedBytes() + (tracker == null ? 0 : tracker.getRetainedBytes());
  }

  /** Frees the segment's memory. Later use of the segment throws IllegalStateException. */
  public void release() {
    if (!released) {
      state.releaseSlots(slots);
      slots = new KeySlots(state.getSchema().measureKinds());
      tracker = null;
      released = true;
    }
  }

  void checkOwner(AggregationState expectedState) {
    if (released || state != expectedState) {
      throw new IllegalStateException(
          "segment has released=%s and sameState=%s".formatted(released, state == expectedState));
    }
  }

  KeySlots getSlots() {
    flushRows();
    return slots;
  }

  BackupTracker getTracker() {
    if (tracker == null) {
      tracker = new BackupTracker();
    }
    return tracker;
  }

  void countBufferedRows(int rowCount) {
    bufferedRowCount += rowCount;
  }

  /** Adds buffered rows, and overwrites their {@code keyIds}. */
  void aggregateRows(int[] keyIds, LongVector[] inputs, int rowCount, Prefetcher prefetcher) {
    if (released) {
      return;
    }
    int keyCount = state.getDictionary().getKeyCount();
    if (bufferedRowCount > 0) {
      if (slots.getSlotCount() == 0) {
        slots = state.takeSpareSlots().orElse(slots);
      }
      slots.prepareRows(bufferedRowCount, keyCount, prefetcher);
      bufferedRowCount = 0;
    }
    if (tracker != null) {
      tracker.recordRows(keyIds, rowCount, keyCount);
    }
    slots.addRows(keyIds, inputs, rowCount, keyCount);
  }

  /** Moves the segment to a compacted dictionary, given the new IDs by old ID. */
  void renumberKeys(int[] newKeyIds, int[] newGroupIds, int keyCount) {
    slots.renumberKeys(IntMapping.selectValues(newKeyIds, slots.listKeyIds()), keyCount);
    tracker = null;
  }
}
