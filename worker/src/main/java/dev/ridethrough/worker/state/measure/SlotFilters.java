package dev.ridethrough.worker.state.measure;

import dev.ridethrough.worker.state.array.BitVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Predicates over all slots of a table, without a branch on the data. */
public final class SlotFilters {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int CHUNK_SLOT_COUNT = 4096;

  /** Moves the lowest bits of a long's eight bytes into its highest byte. */
  private static final long BIT_GATHER_MULTIPLIER = 0x0102040810204080L;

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

  /** Returns the slots below {@code slotCount} whose value is not 0. */
  static BitVector findNonZeroValues(long[] values, int slotCount) {
    return collectFlags(
        slotCount, (firstSlot, count, flags) -> flagNonZeroValues(values, firstSlot, count, flags));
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
    byte[] flags = new byte[Math.min(CHUNK_SLOT_COUNT, slotCount + Long.SIZE)];
    for (int firstSlot = 0; firstSlot < slotCount; firstSlot += CHUNK_SLOT_COUNT) {
      int count = Math.min(CHUNK_SLOT_COUNT, slotCount - firstSlot);
      filter.flagSlots(firstSlot, count, flags);
      packFlags(flags, count, words, firstSlot >>> 6);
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

  private static void packFlags(byte[] flags, int count, long[] words, int firstWordIndex) {
    Arrays.fill(flags, count, flags.length, (byte) 0);
    for (int start = 0; start < count; start += Long.SIZE) {
      long word = 0;
      for (int offset = 0; offset < Long.SIZE; offset += Byte.SIZE) {
        word |=
            (long) LONG_VIEW.get(flags, start + offset) * BIT_GATHER_MULTIPLIER >>> 56 << offset;
      }
      words[firstWordIndex + (start >>> 6)] = word;
    }
  }
}
