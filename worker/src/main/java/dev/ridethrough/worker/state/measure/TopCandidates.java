package dev.ridethrough.worker.state.measure;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.array.BitVector;
import java.util.Arrays;
import java.util.Optional;

/**
 * Finds a superset of each group's first members without data-dependent ordering.
 *
 * <ol>
 *   <li>A vectorized pass keeps the members above one sampled score. A group of which that leaves
 *       fewer than {@code limit} keeps all of its members.
 *   <li>The kept members of each group are dealt into buckets, which hold their highest score.
 *   <li>At least {@code limit} members reach the {@code limit}-th highest of those scores, and
 *       typically fewer than twice as many. They are the candidates.
 * </ol>
 */
public final class TopCandidates {
  /** The first pass keeps this many times the limit of a group of mean size. */
  private static final int KEPT_LIMIT_MULTIPLE = 8;

  /** Above this share of the members, the first pass costs more than it saves. */
  private static final double MAX_KEPT_SHARE = 0.4;

  private static final int MIN_SAMPLE_RANK = 4;
  private static final int SAMPLE_COUNT = 512;

  /**
   * By group: the highest score, and a score that at least {@code limit} members reach. Each is
   * {@code Long.MIN_VALUE} if there is none.
   */
  public record Scores(long[] firstScores, long[] minScores) {}

  private final MemberTable table;
  private final Accumulator values;
  private final long complement;
  private final int limit;
  private final int bucketCount;
  private final long[] maxScores;
  private final int[] dealtCounts;

  /** Includes each group's first members. */
  private final BitVector keptSlots;

  private TopCandidates(MemberTable table, Reduction.TopMembers ranking) {
    this.table = table;
    values = table.getRankedValues(ranking);
    complement = ranking.descending() ? 0 : -1;
    limit = ranking.limit();
    bucketCount = (int) computeBucketCount(ranking);
    maxScores = new long[table.groupCount() * bucketCount];
    Arrays.fill(maxScores, Long.MIN_VALUE);
    dealtCounts = new int[table.groupCount()];
    keptSlots = dealMembers();
  }

  static int[] listCandidates(MemberTable table, Reduction.TopMembers ranking) {
    return isApplicable(table, ranking)
        ? new TopCandidates(table, ranking).listSlots()
        : table.presentSlots().listIndexes();
  }

  /** Returns nothing if the groups are too small to fill the buckets, or a value is too large. */
  public static Optional<Scores> computeScores(MemberTable table, Reduction.TopMembers ranking) {
    return isApplicable(table, ranking)
        ? Optional.of(new TopCandidates(table, ranking).rankBuckets())
        : Optional.empty();
  }

  private static boolean isApplicable(MemberTable table, Reduction.TopMembers ranking) {
    return !table.getRankedValues(ranking).hasCarries()
        && table.slotCount() > 0
        && 2 * computeBucketCount(ranking) * table.groupCount() <= table.slotCount();
  }

  private static long computeBucketCount(Reduction.TopMembers ranking) {
    return Long.highestOneBit(3L * ranking.limit());
  }

  /** Fills the buckets, and returns the kept slots. */
  private BitVector dealMembers() {
    BitVector nonNullSlots = values.getNonNullSlots();
    double keptCount = (double) KEPT_LIMIT_MULTIPLE * limit * table.groupCount();
    if (keptCount > MAX_KEPT_SHARE * nonNullSlots.countBits()) {
      dealSlots(nonNullSlots);
      return table.presentSlots();
    }
    long minScore = sampleScore(nonNullSlots, keptCount / table.slotCount());
    BitVector slots =
        SlotFilters.findHighScores(values.getLows(), table.slotCount(), complement, minScore)
            .intersectBits(nonNullSlots);
    dealSlots(slots);
    byte[] isGroupShort = new byte[dealtCounts.length];
    for (int group = 0; group < isGroupShort.length; group++) {
      isGroupShort[group] = (byte) (dealtCounts[group] < limit ? 1 : 0);
    }
    BitVector furtherSlots =
        SlotFilters.selectGroups(table.presentSlots(), table, isGroupShort).subtractBits(slots);
    dealSlots(furtherSlots.intersectBits(nonNullSlots));
    slots.addAll(furtherSlots);
    return slots;
  }

  /** Returns a score that about {@code share} of all slots reach. */
  private long sampleScore(BitVector nonNullSlots, double share) {
    long[] scores = new long[SAMPLE_COUNT];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      int slot = (int) ((long) index * table.slotCount() / SAMPLE_COUNT);
      scores[index] =
          nonNullSlots.isSet(slot) ? values.getLows()[slot] ^ complement : Long.MIN_VALUE;
    }
    Arrays.sort(scores);
    return scores[SAMPLE_COUNT - MIN_SAMPLE_RANK - (int) (share * SAMPLE_COUNT)];
  }

  private void dealSlots(BitVector slots) {
    long[] words = slots.getWords(0);
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      dealWord(words[wordIndex], wordIndex << 6);
    }
  }

  private void dealWord(long word, int firstSlot) {
    long[] lows = values.getLows();
    int[] groupOfSlot = table.groupOfSlot();
    for (long bits = word; bits != 0; bits &= bits - 1) {
      int slot = firstSlot | Long.numberOfTrailingZeros(bits);
      int group = groupOfSlot[slot];
      int bucket = group * bucketCount + (dealtCounts[group]++ & bucketCount - 1);
      maxScores[bucket] = Math.max(maxScores[bucket], lows[slot] ^ complement);
    }
  }

  private Scores rankBuckets() {
    Scores scores = new Scores(new long[table.groupCount()], new long[table.groupCount()]);
    for (int group = 0; group < table.groupCount(); group++) {
      int end = (group + 1) * bucketCount;
      long firstScore = Long.MIN_VALUE;
      for (int bucket = end - bucketCount; bucket < end; bucket++) {
        firstScore = Math.max(firstScore, maxScores[bucket]);
      }
      scores.firstScores[group] = firstScore;
      scores.minScores[group] =
          OrderStatistics.selectScore(maxScores, end - bucketCount, end, end - limit);
    }
    return scores;
  }

  private int[] listSlots() {
    long[] minScores = rankBuckets().minScores();
    int[] slots = new int[keptSlots.countBits()];
    int count = 0;
    long[] words = keptSlots.getWords(0);
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      count = listWord(words[wordIndex], wordIndex << 6, minScores, slots, count);
    }
    return Arrays.copyOf(slots, count);
  }

  /** Appends the word's candidates to {@code slots[0..startCount)}, and returns the new count. */
  private int listWord(long word, int firstSlot, long[] minScores, int[] slots, int startCount) {
    long[] lows = values.getLows();
    int[] groupOfSlot = table.groupOfSlot();
    int count = startCount;
    for (long bits = word; bits != 0; bits &= bits - 1) {
      int slot = firstSlot | Long.numberOfTrailingZeros(bits);
      slots[count] = slot;
      // Halved scores have a difference that cannot overflow, and only add candidates.
      long margin = ((lows[slot] ^ complement) >> 1) - (minScores[groupOfSlot[slot]] >> 1);
      count += (int) (~margin >>> 63);
    }
    return count;
  }
}
