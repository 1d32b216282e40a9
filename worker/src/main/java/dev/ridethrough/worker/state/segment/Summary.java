package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The rows of a backup that omits values: an interval for each kept key, and one interval for all
 * other keys. Apart from passes over bitmaps, its time and memory follow the kept keys. Every
 * measure is additive, and no value is NULL. It is immutable, so segments share it. See
 * journal/summaries.md.
 *
 * @param keys the present keys, by ID
 * @param omittedKeys those whose measures are from {@code ~limit} to {@code limit}
 * @param keptIds the other present keys, ascending
 * @param keptValues by measure, a slot for each of {@code keptIds}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Summary(
    List<Measure.Kind> kinds,
    BitVector keys,
    BitVector omittedKeys,
    long[] limits,
    int[] keptIds,
    MeasureColumn[] keptValues) {
  /** Sums of a smaller magnitude need no overflow check. */
  private static final double MAX_MAGNITUDE = 0x1p60;

  /**
   * Returns the sum of at least one summary and {@code rows}, all over disjoint rows. Returns
   * nothing if a value is NULL or too large.
   */
  static Optional<Summary> addParts(List<Summary> summaries, KeySlots rows) {
    int rowKeyCount = rows.getPresentSlots().countBits();
    for (int index = 0; index < rows.getMeasures().length; index++) {
      MeasureColumn column = rows.getMeasures()[index];
      double magnitude = column.getMaxMagnitude();
      for (Summary part : summaries) {
        magnitude += part.keptValues[index].getMaxMagnitude() + 2.0 * part.limits[index];
      }
      if (magnitude > MAX_MAGNITUDE
          || column.getLower().getNonNullSlots().countBits() < rowKeyCount) {
        return Optional.empty();
      }
    }
    if (rowKeyCount == 0 && summaries.size() == 1) {
      return Optional.of(summaries.getFirst());
    }
    SummaryBuilder sum = new SummaryBuilder(summaries);
    return Optional.of(rowKeyCount == 0 ? sum.buildSummary() : sum.addRows(rows).buildSummary());
  }

  /**
   * Returns an equivalent summary that also keeps {@code omittedSubset}. Its limits are the same.
   */
  public Summary keepKeys(BitVector omittedSubset) {
    return new SummaryBuilder(List.of(this)).keepKeys(omittedSubset).buildSummary();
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
        + ArrayFootprint.computeBytes(keptIds)
        + Arrays.stream(keptValues).mapToLong(MeasureColumn::getRetainedBytes).sum();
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
