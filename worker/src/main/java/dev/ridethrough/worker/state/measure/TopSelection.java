package dev.ridethrough.worker.state.measure;

import dev.ridethrough.core.plan.Reduction;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * The first {@code limit} members of each group by their pessimistic bound. It finds the score of
 * the last one among the group's {@link TopCandidates}, and compares keys only for the members with
 * that score, in a binary heap.
 *
 * <p>A <em>score</em> is a value, complemented if the ranking ascends, so that higher is better.
 */
public final class TopSelection {
  private final MemberTable table;
  private final Accumulator values;
  private final long[] lows;
  private final boolean hasCarries;
  private final boolean descending;

  /** Group {@code g} has {@code slots[starts[g]..starts[g + 1])}, its last member first. */
  private final int[] starts;

  private final int[] slots;

  public TopSelection(MemberTable table, Reduction.TopMembers ranking) {
    this.table = table;
    descending = ranking.descending();
    values = table.getRankedValues(ranking);
    lows = values.getLows();
    hasCarries = values.hasCarries();
    int[] candidates = TopCandidates.listCandidates(table, ranking);
    int[] groupOfSlot = table.groupOfSlot();
    int[] candidateEnds = new int[table.groupCount() + 1];
    for (int slot : candidates) {
      candidateEnds[groupOfSlot[slot] + 1]++;
    }
    starts = new int[table.groupCount() + 1];
    int maxCandidateCount = 0;
    for (int group = 0; group < table.groupCount(); group++) {
      starts[group + 1] = starts[group] + Math.min(candidateEnds[group + 1], ranking.limit());
      maxCandidateCount = Math.max(maxCandidateCount, candidateEnds[group + 1]);
      candidateEnds[group + 1] += candidateEnds[group];
    }
    int[] groupedSlots = new int[candidates.length];
    for (int slot : candidates) {
      groupedSlots[candidateEnds[groupOfSlot[slot]]++] = slot;
    }

    slots = new int[starts[table.groupCount()]];
    long[] scores = new long[maxCandidateCount];
    for (int group = 0, start = 0; group < table.groupCount(); start = candidateEnds[group++]) {
      if (getSize(group) > 0) {
        selectMembers(group, groupedSlots, start, candidateEnds[group], scores);
      }
    }
  }

  /** Returns the selected slots, in order of group. */
  public int[] getSlots() {
    return slots;
  }

  public int getSize(int group) {
    return starts[group + 1] - starts[group];
  }

  /** Returns the scores of each group's first and last member; they ignore any carries. */
  public TopCandidates.Scores computeScores(int limit) {
    double[] firstScores = estimateFirstScores();
    TopCandidates.Scores scores =
        new TopCandidates.Scores(new long[table.groupCount()], new long[table.groupCount()]);
    for (int group = 0; group < table.groupCount(); group++) {
      scores.firstScores()[group] = (long) firstScores[group];
      scores.minScores()[group] =
          getSize(group) < limit
              ? Long.MIN_VALUE
              : lows[slots[starts[group]]] ^ (descending ? 0 : -1);
    }
    return scores;
  }

  /** Returns the approximate score of each group's first member, or 0 if that is higher. */
  public double[] estimateFirstScores() {
    double[] scores = new double[table.groupCount()];
    for (int group = 0; group < scores.length; group++) {
      for (int index = starts[group]; index < starts[group + 1]; index++) {
        scores[group] = Math.max(scores[group], estimateScore(slots[index]));
      }
    }
    return scores;
  }

  /** Returns the selected slots in order of group, then rank. */
  public int[] sortSlots() {
    int[] sorted = slots.clone();
    for (int group = 0; group < table.groupCount(); group++) {
      IntArrays.quickSort(sorted, starts[group], starts[group + 1], this::compareRanks);
    }
    return sorted;
  }

  private double estimateScore(int slot) {
    return descending ? values.estimateValue(slot) : -values.estimateValue(slot);
  }

  /** Selects from {@code candidates[start..end)}, and overwrites that range and {@code scores}. */
  private void selectMembers(int group, int[] candidates, int start, int end, long[] scores) {
    int count = end - start;
    for (int index = 0; index < count; index++) {
      scores[index] = getCoarseScore(candidates[start + index]);
    }
    long lastScore = OrderStatistics.selectScore(scores, 0, count, count - getSize(group));
    int heapEnd = starts[group + 1];
    int tiedEnd = start;
    for (int index = start; index < end; index++) {
      int slot = candidates[index];
      long score = getCoarseScore(slot);
      if (score > lastScore) {
        slots[--heapEnd] = slot;
      } else if (score == lastScore) {
        candidates[tiedEnd++] = slot;
      }
    }

    int heapStart = starts[group];
    int heapSize = heapEnd - heapStart;
    System.arraycopy(candidates, start, slots, heapStart, heapSize);
    for (int node = heapSize / 2 - 1; node >= 0; node--) {
      siftDown(heapStart, heapSize, node, slots[heapStart + node]);
    }
    for (int index = start + heapSize; index < tiedEnd; index++) {
      if (compareRanks(candidates[index], slots[heapStart]) < 0) {
        siftDown(heapStart, heapSize, 0, candidates[index]);
      }
    }
  }

  /** A member with a higher result ranks first. Equal results need {@link #compareRanks}. */
  private long getCoarseScore(int slot) {
    // A NULL slot stores 0.
    return hasCarries || (lows[slot] == 0 && values.isNull(slot))
        ? Long.MIN_VALUE
        : lows[slot] ^ (descending ? 0 : -1);
  }

  private void siftDown(int start, int size, int firstNode, int slot) {
    int node = firstNode;
    for (int child = 2 * node + 1; child < size; child = 2 * node + 1) {
      if (child + 1 < size && compareRanks(slots[start + child + 1], slots[start + child]) > 0) {
        child++;
      }
      if (compareRanks(slots[start + child], slot) < 0) {
        break;
      }
      slots[start + node] = slots[start + child];
      node = child;
    }
    slots[start + node] = slot;
  }

  /** Returns a negative number if {@code left} ranks before {@code right}. */
  private int compareRanks(int left, int right) {
    long leftLow = lows[left];
    long rightLow = lows[right];
    // A NULL slot stores 0.
    if (leftLow != rightLow && leftLow != 0 && rightLow != 0 && !hasCarries) {
      return leftLow > rightLow == descending ? -1 : 1;
    }
    return compareMembers(left, right);
  }

  private int compareMembers(int left, int right) {
    int order = Boolean.compare(values.isNull(left), values.isNull(right));
    if (order == 0) {
      order = values.compareSlots(left, values, right) * (descending ? -1 : 1);
    }
    return order != 0
        ? order
        : table
            .memberKeys()
            .compareRows(table.getKeyId(left), table.memberKeys(), table.getKeyId(right));
  }
}
