package dev.ridethrough.core.operator;

import dev.ridethrough.core.plan.Reduction;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The first {@code limit} members of each group by their pessimistic bound. Each group has a binary
 * heap with its last member at the root; most slots are rejected by one comparison with that root.
 *
 * <p>A <em>score</em> is a value, complemented if the ranking ascends, so that higher is better.
 */
final class TopSelection {
  private final MemberTable table;
  private final Accumulator values;
  private final boolean descending;

  /** Group {@code g} has the heap {@code slots[starts[g]..starts[g + 1])}. */
  private final int[] starts;

  private final int[] slots;
  private final int[] sizes;

  TopSelection(MemberTable table, Reduction.TopMembers ranking) {
    this.table = table;
    descending = ranking.descending();
    values = table.measures()[ranking.measureIndex()].getPessimistic(descending);
    int[] counts = table.countSlots();
    starts = new int[counts.length + 1];
    for (int group = 0; group < counts.length; group++) {
      starts[group + 1] = starts[group] + Math.min(counts[group], ranking.limit());
    }
    slots = new int[starts[counts.length]];
    sizes = new int[counts.length];
    selectSlots();
  }

  /** Returns the selected slots, in order of group. */
  int[] getSlots() {
    return slots;
  }

  int getSize(int group) {
    return sizes[group];
  }

  /** Returns the approximate score of the last selected member of a non-empty group. */
  double estimateLastScore(int group) {
    return estimateScore(slots[starts[group]]);
  }

  /** Returns the approximate score of each group's first member, or 0 if that is higher. */
  double[] estimateFirstScores() {
    double[] scores = new double[sizes.length];
    for (int group = 0; group < scores.length; group++) {
      for (int index = starts[group]; index < starts[group + 1]; index++) {
        scores[group] = Math.max(scores[group], estimateScore(slots[index]));
      }
    }
    return scores;
  }

  /** Returns the selected slots in order of group, then rank. */
  int[] sortSlots() {
    int[] sorted = slots.clone();
    for (int group = 0; group < sizes.length; group++) {
      IntArrays.quickSort(sorted, starts[group], starts[group + 1], this::compareRanks);
    }
    return sorted;
  }

  private double estimateScore(int slot) {
    return descending ? values.estimateValue(slot) : -values.estimateValue(slot);
  }

  private void selectSlots() {
    long[] minScores = new long[sizes.length];
    Arrays.fill(minScores, Long.MIN_VALUE);
    long[] lows = values.getLows();
    long complement = descending ? 0 : -1;
    int[] groupOfSlot = table.groupOfSlot();
    long[] words = table.presentSlots().getWords(table.slotCount());
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        int slot = wordIndex << 6 | Long.numberOfTrailingZeros(word);
        int group = groupOfSlot[slot];
        if ((lows[slot] ^ complement) >= minScores[group] && offerSlot(group, slot)) {
          int lastSlot = slots[starts[group]];
          if (!values.hasCarries() && !values.isNull(lastSlot)) {
            minScores[group] = lows[lastSlot] ^ complement;
          }
        }
      }
    }
  }

  /** Returns whether the group's heap is full. */
  private boolean offerSlot(int group, int slot) {
    int start = starts[group];
    int capacity = starts[group + 1] - start;
    if (sizes[group] < capacity) {
      slots[start + sizes[group]++] = slot;
      if (sizes[group] < capacity) {
        return false;
      }
      for (int node = capacity / 2 - 1; node >= 0; node--) {
        siftDown(start, capacity, node, slots[start + node]);
      }
    } else if (compareRanks(slot, slots[start]) < 0) {
      siftDown(start, capacity, 0, slot);
    }
    return true;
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
