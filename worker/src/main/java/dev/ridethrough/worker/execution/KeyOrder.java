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
      boolean isSorted = true;
      for (int index = run.start; index < run.end; index++) {
        words[index] = column.getSortWord((int) rows[index], run.wordIndex);
        isSorted &= index == run.start || words[index - 1] <= words[index];
      }
      if (!isSorted) {
        LongArrays.radixSort(words, rows, run.start, run.end);
      }
      int start = run.start;
      for (int end = start + 1; end <= run.end; end++) {
        if (end == run.end || words[end] != words[start]) {
          groupStarts.set(start);
          if (end - start > 1) {
            runs.add(
                column.hasWordAfter((int) rows[start], run.wordIndex)
                    ? new Run(start, end, run.columnIndex, run.wordIndex + 1)
                    : new Run(start, end, run.columnIndex + 1, 0));
          }
          start = end;
        }
      }
    }
    return new KeyOrder(Arrays.stream(rows).mapToInt(row -> (int) row).toArray(), groupStarts);
  }
}
