package dev.ridethrough.core.operator;

import dev.ridethrough.core.plan.Reduction;
import java.util.Arrays;

/**
 * Finds a superset of each group's first members in two passes without data-dependent ordering. The
 * first pass deals each group's members into buckets and keeps each bucket's highest score. At
 * least {@code limit} members reach the {@code limit}-th highest of those scores, and typically
 * fewer than twice as many; the second pass lists them.
 */
final class TopCandidates {
  private TopCandidates() {}

  static int[] listCandidates(MemberTable table, Accumulator values, Reduction.TopMembers ranking) {
    int limit = ranking.limit();
    long bucketCount = Long.highestOneBit(3L * limit);
    if (values.hasCarries() || 2 * bucketCount * table.groupCount() > table.slotCount()) {
      return table.presentSlots().listIndexes();
    }
    long complement = ranking.descending() ? 0 : -1;
    long[] maxScores = computeMaxScores(table, values, complement, (int) bucketCount);
    long[] minScores = new long[table.groupCount()];
    for (int group = 0; group < minScores.length; group++) {
      int end = (group + 1) * (int) bucketCount;
      Arrays.sort(maxScores, end - (int) bucketCount, end);
      minScores[group] = maxScores[end - limit];
    }
    return table.listSlotsAbove(values.getLows(), complement, minScores);
  }

  private static long[] computeMaxScores(
      MemberTable table, Accumulator values, long complement, int bucketCount) {
    long[] maxScores = new long[table.groupCount() * bucketCount];
    Arrays.fill(maxScores, Long.MIN_VALUE);
    long[] lows = values.getLows();
    int[] groupOfSlot = table.groupOfSlot();
    long[] words = values.getNonNullSlots().getWords(table.slotCount());
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        int slot = wordIndex << 6 | Long.numberOfTrailingZeros(word);
        // Adding the word index spreads a group whose slots are a fixed stride apart.
        int bucket = groupOfSlot[slot] * bucketCount + (slot + wordIndex & bucketCount - 1);
        maxScores[bucket] = Math.max(maxScores[bucket], lows[slot] ^ complement);
      }
    }
    return maxScores;
  }
}
