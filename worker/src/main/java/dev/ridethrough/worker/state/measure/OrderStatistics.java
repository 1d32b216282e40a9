package dev.ridethrough.worker.state.measure;

import java.util.Arrays;

/** Quickselect on primitive scores, whose partitioning has no branch on the data. */
final class OrderStatistics {
  /** After this many partitionings the pivots are poor, and a sort bounds the time. */
  private static final int MAX_PARTITION_COUNT = 64;

  private OrderStatistics() {}

  /**
   * Returns the score that sorting {@code scores[startIndex..endIndex)} would put at {@code
   * targetIndex}, and permutes that range.
   */
  static long selectScore(long[] scores, int startIndex, int endIndex, int targetIndex) {
    int start = startIndex;
    int end = endIndex;
    for (int count = 0; count < MAX_PARTITION_COUNT; count++) {
      long pivot = findMedian(scores[start], scores[(start + end) >>> 1], scores[end - 1]);
      int lowerEnd = moveLowerScores(scores, start, end, pivot);
      if (targetIndex < lowerEnd) {
        end = lowerEnd;
      } else if (lowerEnd > start) {
        start = lowerEnd;
      } else {
        // The pivot is the minimum, so this moves its duplicates.
        start = pivot == Long.MAX_VALUE ? end : moveLowerScores(scores, start, end, pivot + 1);
        if (targetIndex < start) {
          return pivot;
        }
      }
    }
    Arrays.sort(scores, start, end);
    return scores[targetIndex];
  }

  /** Moves the scores below {@code pivot} to the front of the range, and returns their end. */
  private static int moveLowerScores(long[] scores, int start, int end, long pivot) {
    int lowerEnd = start;
    for (int index = start; index < end; index++) {
      long score = scores[index];
      scores[index] = scores[lowerEnd];
      scores[lowerEnd] = score;
      // The sign of the difference, corrected for its overflow.
      long difference = score - pivot;
      lowerEnd += (int) ((difference ^ ((score ^ pivot) & (difference ^ score))) >>> 63);
    }
    return lowerEnd;
  }

  private static long findMedian(long first, long second, long third) {
    return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
  }
}
