package dev.ridethrough.worker.state.measure;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.vector.LongVector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lower and an upper bound of one measure for each slot. Every aggregate is monotonic, so the two
 * bounds are accumulated independently. While the column is exact they are the same object.
 */
public final class MeasureColumn {
  private final Accumulator lower;
  private Accumulator upper;

  private MeasureColumn(Accumulator lower, Accumulator upper) {
    this.lower = lower;
    this.upper = upper;
  }

  public static MeasureColumn[] createColumns(List<Measure.Kind> kinds, int slotCount) {
    MeasureColumn[] columns = new MeasureColumn[kinds.size()];
    for (int index = 0; index < columns.length; index++) {
      Accumulator values = new Accumulator(kinds.get(index));
      values.ensureCapacity(slotCount);
      columns[index] = new MeasureColumn(values, values);
    }
    return columns;
  }

  /** Returns columns whose slot {@code i} is a copy of {@code slots[i]}. */
  public static MeasureColumn[] selectSlots(MeasureColumn[] columns, int[] slots) {
    return Arrays.stream(columns)
        .map(column -> column.selectSlots(slots))
        .toArray(MeasureColumn[]::new);
  }

  /** Adds slot {@code i} of each source to {@code targetSlots[i]}, which are distinct. */
  public static void addColumns(
      MeasureColumn[] targets, int[] targetSlots, MeasureColumn[] sources) {
    int[] sourceSlots = IntMapping.createIdentity(targetSlots.length);
    for (int index = 0; index < targets.length; index++) {
      targets[index].addSlots(targetSlots, sources[index], sourceSlots);
    }
  }

  public static void writeColumns(ByteWriter writer, MeasureColumn[] columns, int slotCount) {
    for (MeasureColumn column : columns) {
      column.lower.writeSlots(writer, slotCount);
      writer.writeBoolean(column.isExact());
      if (!column.isExact()) {
        column.upper.writeSlots(writer, slotCount);
      }
    }
  }

  public static MeasureColumn[] readColumns(
      ByteReader reader, List<Measure.Kind> kinds, int slotCount) {
    MeasureColumn[] columns = new MeasureColumn[kinds.size()];
    for (int index = 0; index < columns.length; index++) {
      Accumulator lower = Accumulator.readSlots(reader, kinds.get(index), slotCount);
      Accumulator upper =
          reader.readBoolean() ? lower : Accumulator.readSlots(reader, kinds.get(index), slotCount);
      for (int slot = 0; upper != lower && slot < slotCount; slot++) {
        if (lower.isNull(slot) != upper.isNull(slot) || lower.compareSlots(slot, upper, slot) > 0) {
          throw new FormatException(
              "slot=%d of column=%d is not an interval".formatted(slot, index));
        }
      }
      columns[index] = new MeasureColumn(lower, upper);
    }
    return columns;
  }

  public boolean isExact() {
    return upper == lower;
  }

  /** Returns a limit on the magnitude of both bounds, which is infinite with carries. */
  public double getMaxMagnitude() {
    return Math.max(lower.getMaxMagnitude(), upper.getMaxMagnitude());
  }

  public boolean hasCarries() {
    return lower.hasCarries() || upper.hasCarries();
  }

  public Accumulator getLower() {
    return lower;
  }

  public Accumulator getUpper() {
    return upper;
  }

  /** Returns the bound by which a ranking in the given direction lists its members. */
  public Accumulator getPessimistic(boolean descending) {
    return descending ? lower : upper;
  }

  public Accumulator getOptimistic(boolean descending) {
    return descending ? upper : lower;
  }

  /** Returns the slot as the operand of an expression: NULL, an exact value or an interval. */
  public @Nullable Object decodeValue(int slot, ColumnType type) {
    if (lower.isNull(slot)) {
      return null;
    }
    boolean exact = isExact() || lower.compareSlots(slot, upper, slot) == 0;
    Object lowerBound = lower.decodeValue(slot, type);
    if (exact) {
      return lowerBound;
    }
    return lowerBound instanceof BigDecimal number
        ? new Uncertain.Range(number, (BigDecimal) upper.decodeValue(slot, type))
        : Uncertain.UNKNOWN;
  }

  /** Returns the first {@code slotCount} slots, without copying their values. */
  public LongColumn readLongs(int slotCount) {
    BitSet nullSlots = BitSet.valueOf(lower.getNonNullSlots().getWords(0));
    nullSlots.flip(0, slotCount);
    BitSet unresolvedSlots = new BitSet();
    for (int slot = 0; (!isExact() || hasCarries()) && slot < slotCount; slot++) {
      if (!nullSlots.get(slot)
          && (!lower.fitsLong(slot) || lower.compareSlots(slot, upper, slot) != 0)) {
        unresolvedSlots.set(slot);
      }
    }
    return new LongColumn(lower.getLows(), nullSlots, unresolvedSlots);
  }

  public void ensureCapacity(int slotCount) {
    lower.ensureCapacity(slotCount);
    upper.ensureCapacity(slotCount);
  }

  public void clearSlots() {
    lower.clearSlots();
    upper = lower;
  }

  /** Must be called after {@code slots} have been written into the arrays of the bounds. */
  public void markOverwritten(BitVector slots) {
    for (Accumulator bound : isExact() ? List.of(lower) : List.of(lower, upper)) {
      bound.getNonNullSlots().addAll(slots);
      bound.measureMagnitude();
    }
  }

  public void addRows(int[] slots, LongVector input, int rowCount) {
    lower.addRows(slots, input, rowCount);
    if (!isExact()) {
      upper.addRows(slots, input, rowCount);
    }
  }

  public void addSlots(int[] targetSlots, MeasureColumn source, int[] sourceSlots) {
    if (!isExact() || !source.isExact()) {
      separateBounds();
      upper.addSlots(targetSlots, source.upper, sourceSlots);
    }
    lower.addSlots(targetSlots, source.lower, sourceSlots);
  }

  public void addAllSlots(MeasureColumn source, int slotCount) {
    if (!isExact() || !source.isExact()) {
      separateBounds();
      upper.addAllSlots(source.upper, slotCount);
    }
    lower.addAllSlots(source.lower, slotCount);
  }

  public long getRetainedBytes() {
    return lower.getRetainedBytes() + (isExact() ? 0 : upper.getRetainedBytes());
  }

  public void separateBounds() {
    if (isExact()) {
      upper = lower.copySlots();
    }
  }

  private MeasureColumn selectSlots(int[] slots) {
    Accumulator selection = lower.selectSlots(slots);
    return new MeasureColumn(selection, isExact() ? selection : upper.selectSlots(slots));
  }
}
