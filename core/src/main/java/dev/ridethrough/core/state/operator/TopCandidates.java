package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.plan.Reduction;
import java.util.Arrays;
import java.util.Optional;

/**
 * Finds a superset of each group's first members in two passes without data-dependent ordering. The
 * first pass deals each group's members into buckets and keeps each bucket's highest score. At
 * least {@code limit} members reach the {@code limit}-th highest of those scores, and typically
 * fewer than twice as many; the second pass lists them.
 */
final class TopCandidates {
  private TopCandidates() {}

  /**
   * By group: the highest score, and a score that at least {@code limit} members reach. Each is
   * {@code Long.MIN_VALUE} if there is none.
   */
  record Scores(long[] firstScores, long[] minScores) {}

  static int[] listCandidates(MemberTable table, Reduction.TopMembers ranking) {
    return computeScores(table, ranking)
        .map(
            scores ->
                table.listSlotsAbove(
                    table.getRankedValues(ranking).getLows(),
                    ranking.descending() ? 0 : -1,
                    scores.minScores()))
        .orElseGet(table.presentSlots()::listIndexes);
  }

  /** Returns nothing if the groups are too small to fill the buckets, or a value is too large. */
  static Optional<Scores> computeScores(MemberTable table, Reduction.TopMembers ranking) {
    Accumulator values = table.getRankedValues(ranking);
    long bucketCount = Long.highestOneBit(3L * ranking.limit());
    if (values.hasCarries() || 2 * bucketCount * table.groupCount() > table.slotCount()) {
      return Optional.empty();
    }
    long[] maxScores =
        computeMaxScores(table, values, ranking.descending() ? 0 : -1, (int) bucketCount);
    Scores scores = new Scores(new long[table.groupCount()], new long[table.groupCount()]);
    for (int group = 0; group < table.groupCount(); group++) {
      int end = (group + 1) * (int) bucketCount;
      Arrays.sort(maxScores, end - (int) bucketCount, end);
      scores.firstScores[group] = maxScores[end - 1];
      scores.minScores[group] = maxScores[end - ranking.limit()];
    }
    return Optional.of(scores);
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
