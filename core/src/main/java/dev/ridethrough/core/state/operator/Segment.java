package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.block.Block;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * The measures of one partition over some set of rows, exact or with certified intervals.
 *
 * <p>A member's interval is its stored bounds plus the bounds of its group's {@link Omission}; an
 * absent member has the omission's bounds alone. A member whose value a backup kept is stored less
 * those bounds. Hence two segments are added by adding what they store, whichever members each has.
 */
public final class Segment {
  private final AggregationState state;
  private KeySlots slots;
  private Int2ObjectMap<Omission> omissionsByGroupId = new Int2ObjectOpenHashMap<>(0);
  private boolean empty = true;
  private boolean exact = true;
  private boolean released;

  /** Reset when the first of these rows is folded. */
  private int bufferedRowCount;

  Segment(AggregationState state) {
    this.state = state;
    slots = new KeySlots(state.getSchema().measureKinds());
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
      slots.addAll(other.getSlots(), state.getFoldedKeyCount());
      other.omissionsByGroupId.forEach(
          (groupId, omission) ->
              omissionsByGroupId.merge(groupId, omission, Omission::addOmission));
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

  /** Folds the segment's buffered rows first, so it should not be called for each block. */
  public int getPresentKeyCount() {
    return getSlots().getPresentSlots().countBits();
  }

  /** Aggregates the segment's buffered rows, and returns whether there were any. */
  public boolean flushRows() {
    boolean hasBufferedRows = bufferedRowCount > 0;
    if (hasBufferedRows) {
      state.foldBufferedRows(this);
    }
    return hasBufferedRows;
  }

  public long getRetainedBytes() {
    long omissionBytes = 96 + 2L * Long.BYTES * state.getSchema().getMeasureCount();
    return slots.getRetainedBytes() + omissionBytes * omissionsByGroupId.size();
  }

  /** Frees the segment's memory. Later use of the segment throws IllegalStateException. */
  public void release() {
    if (!released) {
      state.releaseSlots(slots);
      slots = new KeySlots(state.getSchema().measureKinds());
      omissionsByGroupId.clear();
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

  Int2ObjectMap<Omission> getOmissions() {
    return omissionsByGroupId;
  }

  void countBufferedRows(int rowCount) {
    bufferedRowCount += rowCount;
  }

  /** Adds buffered rows, and overwrites their {@code keyIds}. */
  void foldRows(int[] keyIds, LongVector[] inputs, int rowCount, Prefetcher prefetcher) {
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
    slots.addRows(keyIds, inputs, rowCount, keyCount);
  }

  /** Adds decoded entries, in the stored form, and overwrites {@code keyIds}. */
  void addEntries(int[] keyIds, MeasureColumn[] measures, boolean exactEntries) {
    slots.addEntries(keyIds, measures, state.getDictionary().getKeyCount());
    empty &= keyIds.length == 0;
    exact &= exactEntries;
  }

  /** Moves the segment to a compacted dictionary, given the new IDs by old ID. */
  void renumberKeys(int[] newKeyIds, int[] newGroupIds, int keyCount) {
    slots.renumberKeys(IntMapping.selectValues(newKeyIds, slots.listKeyIds()), keyCount);
    Int2ObjectMap<Omission> renumbered = new Int2ObjectOpenHashMap<>(omissionsByGroupId.size());
    omissionsByGroupId.forEach(
        (groupId, omission) -> renumbered.put(newGroupIds[groupId], omission));
    omissionsByGroupId = renumbered;
  }
}
