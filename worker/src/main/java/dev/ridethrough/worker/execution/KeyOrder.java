package dev.ridethrough.worker.execution;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * The stable order of a table's rows by their key columns. A radix sort orders the rows by one word
 * of the key, and then each run of equal words by the next.
 *
 * @param groupStarts the indexes of {@code rows} at which a new key starts
 */
@SuppressWarnings("ArrayRecordComponent")
record KeyOrder(int[] rows, BitSet groupStarts) {
  /** From here on, counting sorts from the lowest digit are faster than an in-place radix sort. */
  private static final int MIN_COUNTING_SORT_ROW_COUNT = 4_096;

  private static final int DIGIT_MASK = (1 << 11) - 1;

  /** A range of the order whose rows are equal before one word of one column. */
  private record Run(int start, int end, int columnIndex, int wordIndex) {}

  static KeyOrder sortRows(List<ServedColumn> keys, int rowCount) {
    long[] rows = new long[rowCount];
    Arrays.setAll(rows, row -> row);
    long[] words = new long[rowCount];
    BitSet groupStarts = new BitSet(rowCount);
    groupStarts.set(0, rowCount > 0);
    Deque<Run> runs = new ArrayDeque<>(List.of(new Run(0, rowCount, 0, 0)));
    while (runs.pollLast() instanceof Run run) {
      if (run.columnIndex == keys.size()) {
        continue;
      }
      ServedColumn column = keys.get(run.columnIndex);
      int wordIndex = Math.max(run.wordIndex, column.getFirstWordIndex());
      if (!readWords(column, wordIndex, run, rows, words)) {
        sortRun(words, rows, run.start, run.end);
      }
      groupStarts.set(run.start, run.end);
      for (int start = findRepeatedWord(words, run.start, run.end); start < run.end; ) {
        int end = start + 1;
        while (end < run.end && words[end] == words[start]) {
          end++;
        }
        groupStarts.clear(start + 1, end);
        runs.add(
            column.hasWordAfter((int) rows[start], wordIndex)
                ? new Run(start, end, run.columnIndex, wordIndex + 1)
                : new Run(start, end, run.columnIndex + 1, 0));
        start = findRepeatedWord(words, end, run.end);
      }
    }
    int[] order = new int[rowCount];
    Arrays.setAll(order, index -> (int) rows[index]);
    return new KeyOrder(order, groupStarts);
  }

  /** Returns whether the run's words are in order. */
  private static boolean readWords(
      ServedColumn column, int wordIndex, Run run, long[] rows, long[] words) {
    boolean isSorted = true;
    long previousWord = Long.MIN_VALUE;
    for (int index = run.start; index < run.end; index++) {
      long word = column.getSortWord((int) rows[index], wordIndex);
      isSorted &= previousWord <= word;
      words[index] = word;
      previousWord = word;
    }
    return isSorted;
  }

  /** Returns the first index whose word equals the next one, or {@code end}. */
  private static int findRepeatedWord(long[] words, int start, int end) {
    for (int index = start; index + 1 < end; index++) {
      if (words[index] == words[index + 1]) {
        return index;
      }
    }
    return end;
  }

  /** Sorts a range by {@code words}, and equal words by {@code rows}, which are ascending. */
  private static void sortRun(long[] words, long[] rows, int start, int end) {
    if (end - start < MIN_COUNTING_SORT_ROW_COUNT) {
      LongArrays.radixSort(words, rows, start, end);
      return;
    }
    long varyingBits = 0;
    for (int index = start; index < end; index++) {
      varyingBits |= words[index] ^ words[start];
    }
    long[] sortedWords = new long[end - start];
    long[] sortedRows = new long[end - start];
    while (varyingBits != 0) {
      int shift = Long.numberOfTrailingZeros(varyingBits);
      varyingBits &= ~((long) DIGIT_MASK << shift);
      int[] nextIndexes = new int[DIGIT_MASK + 2];
      for (int index = start; index < end; index++) {
        nextIndexes[getDigit(words[index], shift) + 1]++;
      }
      for (int digit = 1; digit <= DIGIT_MASK; digit++) {
        nextIndexes[digit] += nextIndexes[digit - 1];
      }
      for (int index = start; index < end; index++) {
        int target = nextIndexes[getDigit(words[index], shift)]++;
        sortedWords[target] = words[index];
        sortedRows[target] = rows[index];
      }
      System.arraycopy(sortedWords, 0, words, start, end - start);
      System.arraycopy(sortedRows, 0, rows, start, end - start);
    }
  }

  /** Inverts the sign bit, since words are in signed order. */
  private static int getDigit(long word, int shift) {
    return (int) ((word ^ Long.MIN_VALUE) >>> shift) & DIGIT_MASK;
  }
}
