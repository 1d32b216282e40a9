package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IdNumbering;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.array.Prefetcher;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures by key ID. In the dense layout a key's slot is its ID. In the sparse layout, used while
 * few of the dictionary's keys are present, slots are numbered in order of arrival, so that time
 * and memory follow the present keys.
 */
public final class KeySlots {
  /** The layout becomes dense at one present key in this many, and sparse at half that density. */
  private static final int DENSE_RATIO = 16;

  /** The objects and array headers of these slots and their segment, and those of each measure. */
  private static final long OVERHEAD_BYTES = 400;

  private static final long MEASURE_OVERHEAD_BYTES = 160;

  private final List<Measure.Kind> kinds;
  private MeasureColumn[] measures;

  /** Lacks slots in which some measure is not NULL, until {@link #getPresentSlots} adds them. */
  private BitVector presentSlots = new BitVector();

  private @Nullable IdNumbering sparseSlots = new IdNumbering();
  private int slotCount;

  public KeySlots(List<Measure.Kind> kinds) {
    this.kinds = kinds;
    measures = MeasureColumn.createColumns(kinds, 0);
  }

  public static KeySlots createDense(List<Measure.Kind> kinds) {
    KeySlots slots = new KeySlots(kinds);
    slots.sparseSlots = null;
    return slots;
  }

  public boolean isDense() {
    return sparseSlots == null;
  }

  /** Returns a number that exceeds every present slot. */
  int getSlotCount() {
    return slotCount;
  }

  public MeasureColumn[] getMeasures() {
    return measures;
  }

  public BitVector getPresentSlots() {
    for (MeasureColumn measure : measures) {
      presentSlots.addAll(measure.getLower().getNonNullSlots());
    }
    return presentSlots;
  }

  /** Returns the ID of each present key, in the order of slots. */
  int[] listKeyIds() {
    return sparseSlots == null ? getPresentSlots().listIndexes() : sparseSlots.listIds();
  }

  void collectKeyIds(BitVector keyIds) {
    if (isDense()) {
      keyIds.addAll(getPresentSlots());
    } else {
      Arrays.stream(listKeyIds()).forEach(keyIds::setBit);
    }
  }

  BitVector findNonNullKeys() {
    BitVector slots = new BitVector();
    slots.addAll(getPresentSlots());
    for (MeasureColumn measure : measures) {
      slots = slots.intersectBits(measure.getLower().getNonNullSlots());
    }
    if (isDense()) {
      return slots;
    }
    BitVector keyIds = new BitVector();
    Arrays.stream(IntMapping.selectValues(listKeyIds(), slots.listIndexes()))
        .forEach(keyIds::setBit);
    return keyIds;
  }

  /** Removes every key, and keeps the capacity. The layout must be dense. */
  public void clearSlots() {
    Arrays.stream(measures).forEach(MeasureColumn::clearSlots);
    Arrays.fill(presentSlots.getWords(0), 0);
    slotCount = 0;
  }

  /** Prepares for calls of {@link #addRows} with {@code rowCount} rows in all. */
  void prepareRows(int rowCount, int keyCount, Prefetcher prefetcher, boolean defersFlags) {
    chooseLayout(rowCount, keyCount);
    if (isDense() && Prefetcher.isWorthwhile(rowCount, keyCount)) {
      ensureCapacity(keyCount);
      for (MeasureColumn measure : measures) {
        prefetcher.loadArray(measure.getLower().getLows(), keyCount);
        if (defersFlags) {
          measure.getLower().deferFlags();
        }
      }
    }
  }

  /** Adds rows, and overwrites their {@code keyIds}. */
  void addRows(int[] keyIds, LongVector[] inputs, int rowCount, int keyCount) {
    assignSlots(keyIds, rowCount, keyCount);
    for (int index = 0; index < measures.length; index++) {
      measures[index].addRows(keyIds, inputs[index], rowCount);
    }
    if (inputs.length == 0 || inputs[0].hasNulls()) {
      presentSlots.setBits(keyIds, rowCount, slotCount);
    }
  }

  /** Adds slot {@code i} of {@code source} to key {@code keyIds[i]}, and overwrites the IDs. */
  public void addEntries(int[] keyIds, MeasureColumn[] source, int keyCount) {
    chooseLayout(keyIds.length, keyCount);
    addSlots(keyIds, source, IntMapping.createIdentity(keyIds.length), keyCount);
  }

  void addAll(KeySlots other, int keyCount) {
    chooseLayout(other.getPresentSlots().countBits(), keyCount);
    if (isDense() && other.isDense()) {
      ensureCapacity(other.slotCount);
      presentSlots.addAll(other.presentSlots);
      for (int index = 0; index < measures.length; index++) {
        measures[index].addAllSlots(other.measures[index], other.slotCount);
      }
    } else {
      addSlots(other.listKeyIds(), other.measures, other.presentSlots.listIndexes(), keyCount);
    }
  }

  /** Gives the keys of {@link #listKeyIds} the IDs {@code newKeyIds}, which it overwrites. */
  void renumberKeys(int[] newKeyIds, int keyCount) {
    rebuildSlots(newKeyIds, keyCount, newKeyIds.length >= keyCount / DENSE_RATIO);
  }

  public long getRetainedBytes() {
    return OVERHEAD_BYTES
        + MEASURE_OVERHEAD_BYTES * measures.length
        + presentSlots.getRetainedBytes()
        + (sparseSlots == null ? 0 : sparseSlots.getRetainedBytes())
        + Arrays.stream(measures).mapToLong(MeasureColumn::getRetainedBytes).sum();
  }

  private void chooseLayout(int addedCount, int keyCount) {
    if (!isDense()) {
      if (slotCount + addedCount >= keyCount / DENSE_RATIO) {
        rebuildSlots(listKeyIds(), keyCount, true);
      }
    } else if (keyCount > slotCount
        && addedCount < keyCount / DENSE_RATIO / 2
        && getPresentSlots().countBits() + addedCount < keyCount / DENSE_RATIO / 2) {
      rebuildSlots(listKeyIds(), keyCount, false);
    }
  }

  private void rebuildSlots(int[] keyIds, int keyCount, boolean dense) {
    MeasureColumn[] source = measures;
    int[] sourceSlots = getPresentSlots().listIndexes();
    measures = MeasureColumn.createColumns(kinds, 0);
    presentSlots = new BitVector();
    sparseSlots = dense ? null : new IdNumbering();
    slotCount = 0;
    addSlots(keyIds, source, sourceSlots, keyCount);
  }

  private void addSlots(int[] keyIds, MeasureColumn[] source, int[] sourceSlots, int keyCount) {
    assignSlots(keyIds, keyIds.length, keyCount);
    presentSlots.setBits(keyIds, keyIds.length, slotCount);
    for (int index = 0; index < measures.length; index++) {
      measures[index].addSlots(keyIds, source[index], sourceSlots);
    }
  }

  /** Replaces key IDs with their slots. */
  private void assignSlots(int[] keyIds, int count, int keyCount) {
    if (sparseSlots == null) {
      ensureCapacity(keyCount);
    } else {
      sparseSlots.resolveIds(keyIds, count);
      ensureCapacity(sparseSlots.getCount());
    }
  }

  public void ensureCapacity(int requiredSlotCount) {
    slotCount = Math.max(slotCount, requiredSlotCount);
    for (MeasureColumn measure : measures) {
      measure.ensureCapacity(slotCount);
    }
  }
}
