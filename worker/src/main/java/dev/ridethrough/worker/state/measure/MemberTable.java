package dev.ridethrough.worker.state.measure;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.vector.RowSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of keys and their intervals, by slot. Groups are numbered from 0.
 *
 * @param slotCount exceeds every present slot
 * @param keyIds the row of {@code memberKeys} for each slot, or null if that is the slot itself
 */
public record MemberTable(
    BitVector presentSlots,
    int slotCount,
    int[] groupOfSlot,
    int groupCount,
    MeasureColumn[] measures,
    RowSet memberKeys,
    int @Nullable [] keyIds) {

  public Accumulator getRankedValues(Reduction.TopMembers ranking) {
    return measures[ranking.measureIndex()].getPessimistic(ranking.descending());
  }

  public int getKeyId(int slot) {
    return keyIds == null ? slot : keyIds[slot];
  }

  public int[] listKeyIds(int[] slots) {
    return keyIds == null ? slots : IntMapping.selectValues(keyIds, slots);
  }

  /** Returns the number of {@code slots} in each group. */
  public int[] countSlots(BitVector slots) {
    int[] counts = new int[groupCount];
    long[] words = slots.getWords(0);
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        counts[groupOfSlot[wordIndex << 6 | Long.numberOfTrailingZeros(word)]]++;
      }
    }
    return counts;
  }

  /**
   * Returns those of {@code candidates} whose {@code values[slot] ^ complement} is a running
   * maximum of their group. They include each group's maximum.
   */
  public int[] listRunningMaxima(BitVector candidates, long[] values, long complement) {
    long[] maxScores = new long[groupCount];
    Arrays.fill(maxScores, Long.MIN_VALUE);
    IntArrayList slots = new IntArrayList();
    long[] words = candidates.getWords(slotCount);
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        int slot = wordIndex << 6 | Long.numberOfTrailingZeros(word);
        if ((values[slot] ^ complement) >= maxScores[groupOfSlot[slot]]) {
          maxScores[groupOfSlot[slot]] = values[slot] ^ complement;
          slots.add(slot);
        }
      }
    }
    return slots.toIntArray();
  }

  public boolean isNullMember(int slot) {
    return memberKeys.getColumn(0).isNull(getKeyId(slot));
  }

  /** Returns each group's count of present slots, less the members whose first column is NULL. */
  public int[] subtractNullMembers(int[] slotCounts) {
    int[] counts = slotCounts.clone();
    if (memberKeys.getColumn(0).hasNulls()) {
      for (int slot : presentSlots.listIndexes()) {
        counts[groupOfSlot[slot]] -= isNullMember(slot) ? 1 : 0;
      }
    }
    return counts;
  }
}
