package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.array.Prefetcher;
import dev.ridethrough.worker.state.vector.LongVector;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The measures of one partition over some set of rows, exact or with certified intervals. */
public final class Segment {
  private final SegmentOwner state;
  private KeySlots slots;

  /** Further rows, which are not in {@link #slots}. */
  private @Nullable Summary summary;

  private @Nullable BackupTracker tracker;
  private boolean empty = true;
  private boolean exact = true;
  private int referenceCount = 1;

  /** Reset when the first of these rows is aggregated. */
  private int bufferedRowCount;

  public Segment(SegmentOwner state) {
    this.state = state;
    slots = createSlots();
  }

  /** Takes ownership of decoded {@code slots}. */
  public Segment(SegmentOwner state, KeySlots slots, boolean exact, boolean empty) {
    this.state = state;
    this.slots = slots;
    this.exact = exact;
    this.empty = empty;
  }

  public Segment(SegmentOwner state, Summary summary) {
    this(state);
    this.summary = summary;
    exact = false;
    empty = summary.keys().countBits() == 0;
  }

  /** Adds this partition's rows of a block that has not been added before. */
  public void addRows(Block block) {
    checkOwner(state);
    empty &= !state.bufferRows(this, block);
  }

  /** Adds a segment of the same state over disjoint rows. Its intervals may become wider. */
  public void addSegment(Segment other) {
    checkOwner(state);
    other.checkOwner(state);
    if (other.empty) {
      return;
    }
    Summary added = other.summarizeRows();
    if (added != null && summary != null) {
      added = Summary.addParts(List.of(summary, added), createSlots()).orElse(null);
    }
    if (added == null) {
      slots.addAll(other.getSlots(), state.getAggregatedKeyCount());
    } else {
      summary = added;
    }

    if (tracker != null) {
      tracker.takeChangedKeys(false);
    }
    empty = false;
    exact &= other.exact;
  }

  /**
   * Adds {@code other} as {@link #addSegment} does, and releases it. An empty segment takes its
   * arrays.
   */
  public void moveSegment(Segment other) {
    if (empty && tracker == null && other.summary == null && other.referenceCount == 1) {
      checkOwner(state);
      other.checkOwner(state);
      slots = other.getSlots();
      other.slots = createSlots();
      empty = other.empty;
      exact &= other.exact;
    } else {
      addSegment(other);
    }
    other.release();
  }

  /** Returns false if any of its rows came from a backup that rounded or omitted something. */
  public boolean isExact() {
    return exact;
  }

  /**
   * Returns whether it has no row. Rows that failed the aggregation's filter count although they
   * have no key, because their window must have a result.
   */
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
    return slots.getRetainedBytes()
        + (summary == null ? 0 : summary.getRetainedBytes())
        + (tracker == null ? 0 : tracker.getRetainedBytes());
  }

  /** Adds an owner, which must release it too. No owner may add rows afterwards. */
  public Segment retain() {
    checkOwner(state);
    referenceCount++;
    return this;
  }

  /**
   * Frees the memory with the last owner. Later use of the segment throws IllegalStateException.
   */
  public void release() {
    if (referenceCount > 0 && --referenceCount == 0) {

      state.releaseSlots(slots);
      slots = createSlots();
      summary = null;
      tracker = null;
    }
  }

  public void checkOwner(SegmentOwner expectedState) {
    if (referenceCount == 0 || state != expectedState) {
      throw new IllegalStateException(
          "segment has referenceCount=%d and sameState=%s"
              .formatted(referenceCount, state == expectedState));
    }
  }

  /** Returns all rows, which expands a summary to an interval for each key. */
  public KeySlots getSlots() {
    flushRows();
    if (summary != null) {
      summary.addToSlots(slots, state.getAggregatedKeyCount());
      summary = null;
    }
    return slots;
  }

  /**
   * Moves all rows into the summary and returns it. Returns null if there is none, or that fails.
   */
  @Nullable Summary summarizeRows() {
    if (summary != null) {
      flushRows();
      Optional<Summary> sum = Summary.addParts(List.of(summary), slots);
      if (sum.isEmpty()) {
        return null;
      }
      summary = sum.get();

      state.releaseSlots(slots);
      slots = createSlots();
    }
    return summary;
  }

  public void collectAggregatedKeys(BitVector keyIds) {
    slots.collectKeyIds(keyIds);
    if (summary != null) {
      keyIds.addAll(summary.keys());
    }
  }

  /** Returns the IDs of the present keys without a NULL measure. */
  public BitVector findNonNullKeys() {
    flushRows();
    BitVector keyIds = slots.findNonNullKeys();
    if (summary != null) {
      keyIds.addAll(summary.keys());
    }
    return keyIds;
  }

  public boolean isReleased() {
    return referenceCount == 0;
  }

  public BackupTracker getTracker() {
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
    if (referenceCount == 0) {
      return;
    }
    int keyCount = state.getDictionary().getKeyCount();
    if (bufferedRowCount > 0) {
      if (slots.getSlotCount() == 0) {
        slots = state.takeSpareSlots().orElse(slots);
      }
      // Deferred flags take a pass over all keys, which few rows between open-pane backups do not
      // repay.
      slots.prepareRows(
          bufferedRowCount, keyCount, prefetcher, tracker == null || !tracker.hasFewChanges());
      bufferedRowCount = 0;
    }
    if (tracker != null) {
      tracker.recordRows(keyIds, rowCount, keyCount);
    }
    slots.addRows(keyIds, inputs, rowCount, keyCount);
  }

  /** Moves the segment to a compacted dictionary, given the new IDs by old ID. */
  public void renumberKeys(int[] newKeyIds, int[] newGroupIds, int keyCount) {
    slots.renumberKeys(IntMapping.selectValues(newKeyIds, slots.listKeyIds()), keyCount);
    tracker = null;
  }

  private KeySlots createSlots() {
    return new KeySlots(state.getSchema().measureKinds());
  }
}
