package dev.ridethrough.worker.state.measure;

import dev.ridethrough.core.block.PackedChunks;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.Capacity;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.array.IntegerCodec;
import dev.ridethrough.worker.state.vector.LongVector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate for each slot. A slot is NULL until it receives a value. Its value is {@code low +
 * carry * 2^64} with both parts signed; the carries are allocated at the first overflow, so sums
 * have 128 bits at the cost of 64. A COUNT is a sum of zeros and ones. The carry of a first or last
 * value is its event time, which so decides before the value does.
 */
public final class Accumulator {
  /** Exceeds the carry of any sum of fewer than 2^47 rows. */
  private static final long MAX_DECODED_CARRY = 1L << 47;

  /** Half the range of a long, which leaves room for the rounding errors of a double. */
  private static final double MAX_UNCHECKED_MAGNITUDE = 0x1p62;

  private final AggregateFunction.Combiner combiner;
  private final boolean additive;
  private final BitVector nonNullSlots = new BitVector();
  private long[] lows = LongArrays.EMPTY_ARRAY;
  private long @Nullable [] carries;

  /** At least the magnitude of every sum. While it is small, additions need no overflow check. */
  private double maxMagnitude;

  /** While true, {@link #nonNullSlots} may lack slots whose sum is not 0. */
  private boolean defersFlags;

  Accumulator(Measure.Kind kind) {
    this(AggregateFunction.fromKind(kind).getCombiner());
  }

  private Accumulator(AggregateFunction.Combiner combiner) {
    this.combiner = combiner;
    additive = combiner == AggregateFunction.Combiner.ADD;
  }

  /** Slots must be below {@code slotCount} in every later call. */
  void ensureCapacity(int slotCount) {
    if (lows.length < slotCount) {
      lows = Capacity.ensureLength(lows, slotCount);
      carries = carries == null ? null : Arrays.copyOf(carries, lows.length);
    }
  }

  /** Makes every slot NULL, and keeps the capacity. */
  void clearSlots() {
    Arrays.fill(lows, 0);
    Arrays.fill(nonNullSlots.getWords(0), 0);
    carries = null;
    maxMagnitude = 0;
    defersFlags = false;
  }

  /** Returns the backing array, whose elements are the values unless {@link #hasCarries}. */
  public long[] getLows() {
    return lows;
  }

  /** Must be called after elements of {@link #getLows} have been made larger in magnitude. */
  void measureMagnitude() {
    maxMagnitude = hasCarries() ? Double.POSITIVE_INFINITY : mergeMagnitudeBits() + 1.0;
  }

  /**
   * Returns a limit such that each element of {@link #getLows} is from {@code ~limit} to {@code
   * limit}.
   */
  public long mergeMagnitudeBits() {
    long magnitudeBits = 0;
    for (long low : lows) {
      magnitudeBits |= low ^ low >> 63;
    }
    return magnitudeBits;
  }

  /**
   * Lets {@link #addRows} omit the flags of sums that are not 0. The next read of the flags derives
   * them in a pass over all slots, so it is worthwhile only before many rows.
   */
  public void deferFlags() {
    defersFlags = additive;
  }

  public BitVector getNonNullSlots() {
    if (defersFlags) {
      defersFlags = false;
      SlotFilters.addNonZeroValues(lows, nonNullSlots);
    }
    return nonNullSlots;
  }

  double getMaxMagnitude() {
    return maxMagnitude;
  }

  public boolean hasCarries() {
    return carries != null;
  }

  public boolean isNull(int slot) {
    return !getNonNullSlots().isSet(slot);
  }

  /** Returns whether the slot's element of {@link #getLows} is its value. */
  boolean fitsLong(int slot) {
    return getCarry(slot) == 0 || combiner.comparesTimes();
  }

  /** Returns one of the {@link Values} for a slot that is not NULL. */
  public Object decodeValue(int slot, ColumnType type) {
    return fitsLong(slot) ? Values.decodeLong(lows[slot], type) : getDecimal(slot, type.scale());
  }

  public BigDecimal getDecimal(int slot, int scale) {
    if (fitsLong(slot)) {
      return BigDecimal.valueOf(lows[slot], scale);
    }
    BigInteger high = BigInteger.valueOf(getCarry(slot)).shiftLeft(Long.SIZE);
    return new BigDecimal(high.add(BigInteger.valueOf(lows[slot])), scale);
  }

  /** Returns the nearest double, or 0 for NULL. */
  public double estimateValue(int slot) {
    return lows[slot] + getCarry(slot) * 0x1p64;
  }

  /** Neither slot may be NULL. */
  public int compareSlots(int slot, Accumulator other, int otherSlot) {
    return compareValue(slot, other.lows[otherSlot], other.getCarry(otherSlot));
  }

  public void addValue(int slot, long value) {
    addValue(slot, value, 0);
  }

  public void addSlot(int slot, Accumulator source, int sourceSlot) {
    if (!source.isNull(sourceSlot)) {
      addValue(slot, source.lows[sourceSlot], source.getCarry(sourceSlot));
    }
  }

  /** Adds each row of {@code input} to {@code slots[row]}. */
  void addRows(int[] slots, LongVector input, int rowCount) {
    long[] inputValues = input.getValues();
    if (combiner.comparesTimes()) {
      addTimedRows(slots, input, rowCount);
      return;
    }
    long magnitudeBits = 0;
    for (int row = 0; row < rowCount; row++) {
      magnitudeBits |= inputValues[row] ^ inputValues[row] >> 63;
    }
    if (!reserveMagnitude((magnitudeBits + 1.0) * rowCount) || input.hasNulls()) {
      for (int row = 0; row < rowCount; row++) {
        if (!input.isNull(row)) {
          addValue(slots[row], inputValues[row]);
        }
      }
      return;
    }
    addSums(slots, inputValues, rowCount);
    if (!defersFlags) {
      nonNullSlots.setBits(slots, rowCount, lows.length);
    }
  }

  private void addTimedRows(int[] slots, LongVector input, int rowCount) {
    if (carries == null) {
      carries = new long[lows.length];
      maxMagnitude = Double.POSITIVE_INFINITY;
    }
    long[] times = carries;
    long[] values = input.getValues();
    long[] inputTimes = input.getTimes();
    long[] words = nonNullSlots.getWords(lows.length);
    boolean keepsLast = combiner == AggregateFunction.Combiner.LAST;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row];
      long time = inputTimes[row];
      boolean isLater = time == times[slot] ? values[row] > lows[slot] : time > times[slot];
      if ((isLater == keepsLast || (words[slot >>> 6] >>> slot & 1) == 0) && !input.isNull(row)) {
        lows[slot] = values[row];
        times[slot] = time;
        words[slot >>> 6] |= 1L << slot;
      }
    }
  }

  private void addSums(int[] slots, long[] addends, int rowCount) {
    long[] sums = lows;
    long[] words = nonNullSlots.getWords(sums.length);
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row];
      long sum = sums[slot] + addends[row];
      sums[slot] = sum;
      if (sum == 0) {
        words[slot >>> 6] |= 1L << slot;
      }
    }
  }

  /**
   * Adds slot {@code sourceSlots[i]} of {@code source} to {@code targetSlots[i]}, for each i. The
   * target slots of a sum must be distinct.
   */
  public void addSlots(int[] targetSlots, Accumulator source, int[] sourceSlots) {
    if (!reserveMagnitude(source.maxMagnitude)) {
      for (int index = 0; index < sourceSlots.length; index++) {
        addSlot(targetSlots[index], source, sourceSlots[index]);
      }
      return;
    }
    long[] sums = lows;
    long[] words = nonNullSlots.getWords(sums.length);
    long[] sourceWords = source.getNonNullSlots().getWords(source.lows.length);
    for (int index = 0; index < sourceSlots.length; index++) {
      int slot = targetSlots[index];
      int sourceSlot = sourceSlots[index];
      sums[slot] += source.lows[sourceSlot];
      words[slot >>> 6] |= (sourceWords[sourceSlot >>> 6] >>> sourceSlot & 1) << slot;
    }
  }

  /** Adds each slot of {@code source} to the same slot; all of them are below {@code slotCount}. */
  void addAllSlots(Accumulator source, int slotCount) {
    if (!reserveMagnitude(source.maxMagnitude)) {
      for (int slot : source.getNonNullSlots().listIndexes()) {
        addSlot(slot, source, slot);
      }
      return;
    }
    long[] sums = lows;
    long[] addends = source.lows;
    for (int slot = 0, count = Math.min(slotCount, addends.length); slot < count; slot++) {
      sums[slot] += addends[slot];
    }
    nonNullSlots.addAll(source.getNonNullSlots());
  }

  /** Returns an accumulator whose slot {@code i} is a copy of {@code slots[i]}. */
  Accumulator selectSlots(int[] slots) {
    Accumulator selection = new Accumulator(combiner);
    long[] selectedLows = new long[slots.length];
    long[] words = getNonNullSlots().getWords(lows.length);
    long allNonNull = 1;
    for (int index = 0; index < slots.length; index++) {
      int slot = slots[index];
      selectedLows[index] = lows[slot];
      allNonNull &= words[slot >>> 6] >>> slot;
    }
    selection.lows = selectedLows;
    selection.maxMagnitude = maxMagnitude;
    selection.nonNullSlots.setRange(0, slots.length);
    for (int index = 0; allNonNull == 0 && index < slots.length; index++) {
      if (isNull(slots[index])) {
        selection.nonNullSlots.clearBit(index);
      }
    }
    for (int index = 0; carries != null && index < slots.length; index++) {
      selection.setCarry(index, carries[slots[index]]);
    }
    return selection;
  }

  Accumulator copySlots() {
    Accumulator copy = new Accumulator(combiner);
    copy.lows = lows.clone();
    copy.maxMagnitude = maxMagnitude;
    copy.carries = carries == null ? null : carries.clone();
    copy.nonNullSlots.addAll(getNonNullSlots());
    return copy;
  }

  /** Every slot at or above {@code slotCount} must be NULL. */
  void writeSlots(ByteWriter writer, int slotCount) {
    boolean hasNulls = getNonNullSlots().countBits() < slotCount;
    writer.writeBoolean(hasNulls);
    if (hasNulls) {
      int[] slots = nonNullSlots.listIndexes();
      IntegerCodec.writeIndexes(writer, slots);
      selectSlots(slots).writeValues(writer, slots.length);
    } else {
      writeValues(writer, slotCount);
    }
  }

  static Accumulator readSlots(ByteReader reader, Measure.Kind kind, int slotCount) {
    if (!reader.readBoolean()) {
      return readValues(reader, kind, slotCount);
    }
    int[] slots = IntegerCodec.readIndexes(reader, slotCount);
    Accumulator accumulator = new Accumulator(kind);
    accumulator.ensureCapacity(slotCount);
    accumulator.addSlots(
        slots, readValues(reader, kind, slots.length), IntMapping.createIdentity(slots.length));
    return accumulator;
  }

  public void writeCarries(ByteWriter writer, int[] slots) {
    IntegerCodec.writeLongs(
        writer, Arrays.stream(slots).mapToLong(this::getCarry).toArray(), slots.length);
  }

  public static long[] readCarries(ByteReader reader, int count) {
    long[] carries = IntegerCodec.readLongs(reader, count);
    for (long carry : carries) {
      if (carry > MAX_DECODED_CARRY || carry < -MAX_DECODED_CARRY) {
        throw new FormatException("carry=%d exceeds limit=%d".formatted(carry, MAX_DECODED_CARRY));
      }
    }
    return carries;
  }

  long getRetainedBytes() {
    return ArrayFootprint.computeBytes(lows) * (hasCarries() ? 2 : 1)
        + nonNullSlots.getRetainedBytes();
  }

  private void writeValues(ByteWriter writer, int count) {
    PackedChunks.writeLongs(writer, lows, count);
    writer.writeBoolean(carries != null);
    if (carries != null) {
      IntegerCodec.writeLongs(writer, carries, count);
    }
  }

  private static Accumulator readValues(ByteReader reader, Measure.Kind kind, int count) {
    Accumulator accumulator = new Accumulator(kind);
    accumulator.nonNullSlots.setRange(0, count);
    accumulator.lows = PackedChunks.readLongs(reader, count);
    if (reader.readBoolean()) {
      accumulator.carries = readCarries(reader, count);
    }
    accumulator.measureMagnitude();
    return accumulator;
  }

  /** Raises {@link #maxMagnitude}, and returns whether plain additions are safe. */
  private boolean reserveMagnitude(double addedMagnitude) {
    maxMagnitude += addedMagnitude;
    return additive && maxMagnitude < MAX_UNCHECKED_MAGNITUDE;
  }

  private void addValue(int slot, long low, long carry) {
    if (additive) {
      long previous = lows[slot];
      long sum = previous + low;
      lows[slot] = sum;
      long addedCarry = ((previous ^ sum) & (low ^ sum)) < 0 ? carry + Long.signum(low) : carry;
      if (addedCarry != 0) {
        setCarry(slot, getCarry(slot) + addedCarry);
      }
      if (Math.abs((double) sum) > maxMagnitude) {
        maxMagnitude = Math.abs((double) sum);
      }
    } else if (isNull(slot)
        || compareValue(slot, low, carry) < 0
            == (combiner == AggregateFunction.Combiner.MAX
                || combiner == AggregateFunction.Combiner.LAST)) {
      lows[slot] = low;
      setCarry(slot, carry);
    }
    nonNullSlots.setBit(slot);
  }

  private int compareValue(int slot, long low, long carry) {
    int carryOrder = Long.compare(getCarry(slot), carry);
    return carryOrder != 0 ? carryOrder : Long.compare(lows[slot], low);
  }

  private long getCarry(int slot) {
    return carries == null ? 0 : carries[slot];
  }

  public void setCarry(int slot, long carry) {
    if (carries == null) {
      if (carry == 0) {
        return;
      }
      carries = new long[lows.length];
    }
    carries[slot] = carry;
    maxMagnitude = Double.POSITIVE_INFINITY;
  }
}
