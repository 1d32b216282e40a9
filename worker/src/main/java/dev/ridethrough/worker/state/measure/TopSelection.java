package dev.ridethrough.worker.state.measure;

import dev.ridethrough.core.plan.Reduction;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * The first {@code limit} members of each group by their pessimistic bound. Each group has a binary
 * heap of {@link TopCandidates} with its last member at the root.
 *
 * <p>A <em>score</em> is a value, complemented if the ranking ascends, so that higher is better.
 */
public final class TopSelection {
  private final MemberTable table;
  private final Accumulator values;
  private final long[] lows;
  private final boolean hasCarries;
  private final boolean descending;

  /** Group {@code g} has the heap {@code slots[starts[g]..starts[g + 1])}. */
  private final int[] starts;

  private final int[] slots;
  private final int[] sizes;

  public TopSelection(MemberTable table, Reduction.TopMembers ranking) {
    this.table = table;
    descending = ranking.descending();
    values = table.getRankedValues(ranking);
    lows = values.getLows();
    hasCarries = values.hasCarries();
    int[] candidates = TopCandidates.listCandidates(table, ranking);
    int[] groupOfSlot = table.groupOfSlot();
    starts = new int[table.groupCount() + 1];
    for (int slot : candidates) {
      starts[groupOfSlot[slot] + 1]++;
    }
    for (int group = 0; group < table.groupCount(); group++) {
      starts[group + 1] = starts[group] + Math.min(starts[group + 1], ranking.limit());
    }
    slots = new int[starts[table.groupCount()]];
    sizes = new int[table.groupCount()];
    for (int slot : candidates) {
      offerSlot(groupOfSlot[slot], slot);
    }
  }

  /** Returns the selected slots, in order of group. */
  public int[] getSlots() {
    return slots;
  }

  public int getSize(int group) {
    return sizes[group];
  }

  /** Returns the scores of each group's first and last member; they ignore any carries. */
  public TopCandidates.Scores computeScores(int limit) {
    double[] firstScores = estimateFirstScores();
    TopCandidates.Scores scores =
        new TopCandidates.Scores(new long[sizes.length], new long[sizes.length]);
    for (int group = 0; group < sizes.length; group++) {
      scores.firstScores()[group] = (long) firstScores[group];
      scores.minScores()[group] =
          sizes[group] < limit
              ? Long.MIN_VALUE
              : lows[slots[starts[group]]] ^ (descending ? 0 : -1);
    }
    return scores;
  }

  /** Returns the approximate score of each group's first member, or 0 if that is higher. */
  public double[] estimateFirstScores() {
    double[] scores = new double[sizes.length];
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
    for (int group = 0; group < sizes.length; group++) {
      IntArrays.quickSort(sorted, starts[group], starts[group + 1], this::compareRanks);
    }
    return sorted;
  }

  private double estimateScore(int slot) {
    return descending ? values.estimateValue(slot) : -values.estimateValue(slot);
  }

  private void offerSlot(int group, int slot) {
    int start = starts[group];
    int capacity = starts[group + 1] - start;
    if (sizes[group] < capacity) {
      slots[start + sizes[group]++] = slot;
      for (int node = capacity / 2 - 1; sizes[group] == capacity && node >= 0; node--) {
        siftDown(start, capacity, node, slots[start + node]);
      }
    } else if (compareRanks(slot, slots[start]) < 0) {
      siftDown(start, capacity, 0, slot);
    }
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
