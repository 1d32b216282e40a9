package dev.ridethrough.cli.load;

import java.util.List;
import java.util.stream.Stream;

/**
 * What makes a load repeat the batches of an earlier load of the same files, also of one that ran
 * before a column was added. Every record that such a load stored precedes that column's boundary,
 * where the column changes neither its validity nor its text.
 *
 * @param contentId that of the input under the oldest columns that apply to any of its records
 * @param fileOrder the indexes of the files in the order that breaks ties between event times
 * @param lastTimesMillis the time of the last valid record under each version of the columns
 */
record LoadIdentity(String contentId, List<Integer> fileOrder, List<Long> lastTimesMillis) {
  LoadIdentity addLastTime(long timeMillis) {
    return new LoadIdentity(
        contentId,
        fileOrder,
        Stream.concat(lastTimesMillis.stream(), Stream.of(timeMillis)).toList());
  }

  /** Returns the latest time that a batch may hold if its first record has {@code timeMillis}. */
  long findBatchLimit(long timeMillis) {
    return lastTimesMillis.stream()
        .filter(last -> last >= timeMillis)
        .min(Long::compare)
        .orElse(Long.MAX_VALUE);
  }
}
