package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.plan.Measure;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of a backup that omits values: an interval for each kept key, and one interval for all
 * other keys. Apart from passes over bitmaps, its time and memory follow the kept keys. Every
 * measure is additive. It is immutable, so segments share it. See journal/summaries.md.
 *
 * @param keys the present keys, by ID
 * @param omittedKeys those whose measures are not NULL, and from {@code ~limit} to {@code limit}
 * @param keptIds the other present keys, ascending
 * @param keptValues by measure, a slot for each of {@code keptIds}
 */
@SuppressWarnings("ArrayRecordComponent")
record Summary(
    List<Measure.Kind> kinds,
    BitVector keys,
    BitVector omittedKeys,
    long[] limits,
    int[] keptIds,
    MeasureColumn[] keptValues) {
  /** Adding rows widens the omitted interval by its limit divided by this. */
  private static final int ADDED_LIMIT_DIVISOR = 4;

  /** Limits whose sum exceeds this are not added, so that none overflows. */
  private static final double MAX_LIMIT_SUM = 0x1p60;

  /** Returns the sum of at least one summary and {@code rows}, all over disjoint rows. */
  static Summary addParts(List<Summary> summaries, KeySlots rows) {
    Summary sum =
        summaries.size() == 1 ? summaries.getFirst() : addSummaries(summaries, new BitVector());
    return rows.getPresentSlots().countBits() == 0
        ? sum
        : addSummaries(List.of(sum, sum.summarizeRows(rows)), new BitVector());
  }

  /** Returns an equivalent summary that also keeps {@code omittedSubset}. */
  Summary keepKeys(BitVector omittedSubset) {
    return addSummaries(List.of(this), omittedSubset);
  }

  /** Adds an interval for every present key to {@code slots}. */
  void addToSlots(KeySlots slots, int keyCount) {
    int[] omittedIds = omittedKeys.listIndexes();
    slots.addEntries(omittedIds, createOmittedValues(omittedIds.length), keyCount);
    slots.addEntries(keptIds.clone(), keptValues, keyCount);
  }

  long getRetainedBytes() {
    return keys.getRetainedBytes()
        + omittedKeys.getRetainedBytes()
        + (long) Integer.BYTES * keptIds.length
        + Arrays.stream(keptValues).mapToLong(MeasureColumn::getRetainedBytes).sum();
  }

  /** Omits the small values of the keys that this summary omits. */
  private Summary summarizeRows(KeySlots rows) {
    BitVector rowKeys = new BitVector();
    rows.collectKeyIds(rowKeys);
    long[] rowLimits = Arrays.stream(limits).map(limit -> limit / ADDED_LIMIT_DIVISOR).toArray();
    BitVector smallKeys = rows.isDense() ? rowKeys.intersectBits(omittedKeys) : new BitVector();
    for (int index = 0; rows.isDense() && index < limits.length; index++) {
      smallKeys =
          SlotFilters.selectSmallSlots(smallKeys, rows.getMeasures()[index], rowLimits[index]);
    }
    int[] ids = rowKeys.subtractBits(smallKeys).listIndexes();
    return new Summary(
        kinds,
        rowKeys,
        smallKeys,
        rowLimits,
        ids,
        MeasureColumn.selectSlots(rows.getMeasures(), rows.findSlots(ids)));
  }

  /** The sum keeps {@code furtherKeys}, and every key that some part keeps. */
  private static Summary addSummaries(List<Summary> parts, BitVector furtherKeys) {
    List<Measure.Kind> kinds = parts.getFirst().kinds;
    BitVector keys = new BitVector();
    BitVector keptKeys = new BitVector();
    keptKeys.addAll(furtherKeys);
    long[] limits = new long[kinds.size()];
    Arrays.fill(limits, -1);
    double limitSum = 0;
    for (Summary part : parts) {
      keys.addAll(part.keys);
      keptKeys.addAll(part.keys.subtractBits(part.omittedKeys));
      Arrays.setAll(limits, index -> limits[index] + part.limits[index] + 1);
      limitSum += Arrays.stream(part.limits).asDoubleStream().sum();
    }
    if (limitSum > MAX_LIMIT_SUM) {
      keptKeys = keys;
      Arrays.fill(limits, 0);
    }
    int[] keptIds = keptKeys.listIndexes();
    MeasureColumn[] values = MeasureColumn.createColumns(kinds, keptIds.length);
    for (Summary part : parts) {
      MeasureColumn.addColumns(values, keptKeys.findRanks(part.keptIds), part.keptValues);
      int[] widenedIds = keptKeys.intersectBits(part.omittedKeys).listIndexes();
      MeasureColumn.addColumns(
          values, keptKeys.findRanks(widenedIds), part.createOmittedValues(widenedIds.length));
    }
    return new Summary(kinds, keys, keys.subtractBits(keptKeys), limits, keptIds, values);
  }

  private MeasureColumn[] createOmittedValues(int count) {
    MeasureColumn[] columns = MeasureColumn.createColumns(kinds, count);
    for (int index = 0; index < columns.length; index++) {
      columns[index].separateBounds();
      Arrays.fill(columns[index].getLower().getLows(), 0, count, ~limits[index]);
      Arrays.fill(columns[index].getUpper().getLows(), 0, count, limits[index]);
      columns[index].markOverwritten(BitVector.createFull(count));
    }
    return columns;
  }
}
