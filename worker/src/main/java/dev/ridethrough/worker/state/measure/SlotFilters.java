package dev.ridethrough.worker.state.measure;

import dev.ridethrough.worker.state.array.BitVector;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Predicates over all slots of a table, without a branch on the data. */
public final class SlotFilters {
  private static final int CHUNK_SLOT_COUNT = 4096;

  /** Testing single slots is faster than a vectorized pass for at most one slot in this many. */
  private static final int SPARSE_TEST_RATIO = 16;

  private interface ChunkFilter {
    /** Stores 1 or 0 in {@code flags[0..count)}, for the slots from {@code firstSlot} on. */
    void flagSlots(int firstSlot, int count, byte[] flags);
  }

  private SlotFilters() {}

  /** Returns those of {@code slots} whose bounds are from {@code ~limit} to {@code limit >= 0}. */
  public static BitVector selectSmallSlots(BitVector slots, MeasureColumn measure, long limit) {
    if (measure.hasCarries()) {
      return new BitVector();
    }
    BitVector smallSlots = slots.subtractBits(findLargeValues(measure.getLower().getLows(), limit));
    return measure.isExact()
        ? smallSlots
        : smallSlots.subtractBits(findLargeValues(measure.getUpper().getLows(), limit));
  }

  private static BitVector findLargeValues(long[] values, long limit) {
    return collectFlags(
        values.length,
        (firstSlot, count, flags) -> flagLargeValues(values, firstSlot, count, limit, flags));
  }

  /** Adds the slots whose value is not 0 to {@code slots}. It skips most of those it has. */
  static void addNonZeroValues(long[] values, BitVector slots) {
    long[] words = slots.getWords(values.length);
    byte[] flags = createFlags(values.length);
    for (int firstSlot = 0; firstSlot < values.length; firstSlot += CHUNK_SLOT_COUNT) {
      int count = Math.min(CHUNK_SLOT_COUNT, values.length - firstSlot);
      if (count == CHUNK_SLOT_COUNT && hasFewClearBits(words, firstSlot >>> 6)) {
        testClearSlots(values, words, firstSlot >>> 6);
      } else {
        flagNonZeroValues(values, firstSlot, count, flags);
        addFlags(flags, count, words, firstSlot >>> 6);
      }
    }
  }

  private static boolean hasFewClearBits(long[] words, int firstWordIndex) {
    int clearCount = 0;
    for (int offset = 0; offset < CHUNK_SLOT_COUNT / Long.SIZE; offset++) {
      clearCount += Long.bitCount(~words[firstWordIndex + offset]);
    }
    return clearCount <= CHUNK_SLOT_COUNT / SPARSE_TEST_RATIO;
  }

  /** Sets each clear bit of one whole chunk whose value is not 0. */
  private static void testClearSlots(long[] values, long[] words, int firstWordIndex) {
    for (int index = firstWordIndex;
        index < firstWordIndex + CHUNK_SLOT_COUNT / Long.SIZE;
        index++) {
      long word = words[index];
      for (long clearBits = ~word; clearBits != 0; clearBits &= clearBits - 1) {
        int bit = Long.numberOfTrailingZeros(clearBits);
        long value = values[index << 6 | bit];
        word |= (value | -value) >>> 63 << bit;
      }
      words[index] = word;
    }
  }

  /**
   * Returns the slots below {@code slotCount} whose {@code value ^ complement} is at least {@code
   * minScore} rounded down to an even number.
   */
  static BitVector findHighScores(long[] values, int slotCount, long complement, long minScore) {
    return collectFlags(
        slotCount,
        (firstSlot, count, flags) ->
            flagHighScores(values, firstSlot, count, complement, minScore >> 1, flags));
  }

  /** Returns those of {@code slots} whose group has 1, and not 0, in {@code flagsByGroup}. */
  static BitVector selectGroups(BitVector slots, MemberTable table, byte[] flagsByGroup) {
    long flagCount =
        IntStream.range(0, flagsByGroup.length).map(group -> flagsByGroup[group]).sum();
    if (flagCount == 0 || flagCount == flagsByGroup.length) {
      return flagCount == 0 ? new BitVector() : slots;
    }
    return collectFlags(
            table.slotCount(),
            (firstSlot, count, flags) ->
                flagMembers(table.groupOfSlot(), firstSlot, count, flagsByGroup, flags))
        .intersectBits(slots);
  }

  private static BitVector collectFlags(int slotCount, ChunkFilter filter) {
    BitVector slots = new BitVector();
    long[] words = slots.getWords(slotCount);
    byte[] flags = createFlags(slotCount);
    for (int firstSlot = 0; firstSlot < slotCount; firstSlot += CHUNK_SLOT_COUNT) {
      int count = Math.min(CHUNK_SLOT_COUNT, slotCount - firstSlot);
      filter.flagSlots(firstSlot, count, flags);
      addFlags(flags, count, words, firstSlot >>> 6);
    }
    return slots;
  }

  /** The compiler vectorizes this loop. */
  private static void flagNonZeroValues(long[] values, int firstSlot, int count, byte[] flags) {
    for (int index = 0; index < count; index++) {
      long value = values[firstSlot + index];
      flags[index] = (byte) ((value | -value) >>> 63);
    }
  }

  /** The compiler vectorizes this loop. Halved scores have a difference that cannot overflow. */
  private static void flagHighScores(
      long[] values, int firstSlot, int count, long complement, long minHalfScore, byte[] flags) {
    long maxRejected = minHalfScore - 1;
    for (int index = 0; index < count; index++) {
      flags[index] = (byte) (maxRejected - ((values[firstSlot + index] ^ complement) >> 1) >>> 63);
    }
  }

  /** The compiler vectorizes this loop. */
  private static void flagLargeValues(
      long[] values, int firstSlot, int count, long limit, byte[] flags) {
    for (int index = 0; index < count; index++) {
      long value = values[firstSlot + index];
      flags[index] = (byte) (limit - (value ^ value >> 63) >>> 63);
    }
  }

  private static void flagMembers(
      int[] groupOfSlot, int firstSlot, int count, byte[] flagsByGroup, byte[] flags) {
    for (int index = 0; index < count; index++) {
      flags[index] = flagsByGroup[groupOfSlot[firstSlot + index]];
    }
  }

  private static byte[] createFlags(int slotCount) {
    return new byte[Math.min(CHUNK_SLOT_COUNT, slotCount + Long.SIZE)];
  }

  private static void addFlags(byte[] flags, int count, long[] words, int firstWordIndex) {
    Arrays.fill(flags, count, flags.length, (byte) 0);
    for (int start = 0; start < count; start += Long.SIZE) {
      words[firstWordIndex + (start >>> 6)] |= BitVector.packFlags(flags, start);
    }
  }
}
