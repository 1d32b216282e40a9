package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.SlotFilters;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds summaries and rows that {@link Summary#addParts} has checked. The sum keeps every key that
 * some part keeps.
 */
final class SummaryBuilder {
  /** Adding rows widens the omitted interval by its limit divided by this. */
  private static final int ADDED_LIMIT_DIVISOR = 4;

  private final List<Summary> parts;
  private final BitVector keys = new BitVector();
  private final BitVector keptKeys = new BitVector();
  private final long[] limits;
  private @Nullable KeySlots rows;

  SummaryBuilder(List<Summary> parts) {
    this.parts = parts;
    limits = new long[parts.getFirst().limits().length];
    Arrays.fill(limits, -1);
    for (Summary part : parts) {
      keys.addAll(part.keys());
      keptKeys.addAll(part.keys().subtractBits(part.omittedKeys()));
      Arrays.setAll(limits, index -> limits[index] + part.limits()[index] + 1);
    }
  }

  SummaryBuilder keepKeys(BitVector furtherKeys) {
    keptKeys.addAll(furtherKeys);
    return this;
  }

  /** Omits the small values of keys that are omitted already. May be called once. */
  SummaryBuilder addRows(KeySlots addedRows) {
    rows = addedRows;
    BitVector rowKeys = new BitVector();
    addedRows.collectKeyIds(rowKeys);
    BitVector smallKeys = addedRows.isDense() ? rowKeys.intersectBits(keys) : new BitVector();
    for (int index = 0; addedRows.isDense() && index < limits.length; index++) {
      long rowLimit = limits[index] / ADDED_LIMIT_DIVISOR;
      smallKeys = SlotFilters.selectSmallSlots(smallKeys, addedRows.getMeasures()[index], rowLimit);
      limits[index] += rowLimit + 1;
    }
    keys.addAll(rowKeys);
    return keepKeys(rowKeys.subtractBits(smallKeys));
  }

  Summary buildSummary() {
    List<Measure.Kind> kinds = parts.getFirst().kinds();
    int[] keptIds = keptKeys.listIndexes();
    MeasureColumn[] values = MeasureColumn.createColumns(kinds, keptIds.length);
    for (int index = 0; index < values.length; index++) {
      values[index].separateBounds();
      long[] lowers = values[index].getLower().getLows();
      long[] uppers = values[index].getUpper().getLows();
      for (Summary part : parts) {
        addPart(keptIds, part, index, lowers, uppers);
      }
      if (rows != null && rows.isDense()) {
        gatherValues(keptIds, rows.getMeasures()[index].getLower().getLows(), lowers);
        gatherValues(keptIds, rows.getMeasures()[index].getUpper().getLows(), uppers);
      }
      values[index].markOverwritten(BitVector.createFull(keptIds.length));
    }
    if (rows != null && !rows.isDense()) {
      MeasureColumn.addColumns(values, keptKeys.findRanks(rows.listKeyIds()), rows.getMeasures());
    }
    return new Summary(kinds, keys, keys.subtractBits(keptKeys), limits, keptIds, values);
  }

  /** Walks both ascending lists of IDs, without a branch on the data. */
  private static void addPart(
      int[] keptIds, Summary part, int measureIndex, long[] lowers, long[] uppers) {
    int[] partIds = part.keptIds();
    long[] partLowers = part.keptValues()[measureIndex].getLower().getLows();
    long[] partUppers = part.keptValues()[measureIndex].getUpper().getLows();
    long limit = part.limits()[measureIndex];
    BitVector omittedKeys = part.omittedKeys();
    for (int slot = 0; slot < keptIds.length; slot++) {
      long omittedMask = omittedKeys.getMask(keptIds[slot]);
      lowers[slot] += ~limit & omittedMask;
      uppers[slot] += limit & omittedMask;
    }
    for (int slot = 0, partSlot = 0; partSlot < partIds.length; slot++) {
      int matchMask = partIds[partSlot] - keptIds[slot] - 1 >> 31;
      lowers[slot] += partLowers[partSlot] & matchMask;
      uppers[slot] += partUppers[partSlot] & matchMask;
      partSlot -= matchMask;
    }
  }

  /** An absent key's slot holds 0. */
  private static void gatherValues(int[] keyIds, long[] source, long[] target) {
    for (int slot = 0; slot < keyIds.length && keyIds[slot] < source.length; slot++) {
      target[slot] += source[keyIds[slot]];
    }
  }
}
