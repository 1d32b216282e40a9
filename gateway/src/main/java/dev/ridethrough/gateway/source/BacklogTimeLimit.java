package dev.ridethrough.gateway.source;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.SplittableRandom;

/**
 * Limits the event time of one partition, so that messages from fast clocks close no window over
 * messages that Kafka already has and the reader has not read. Messages that reach Kafka later are
 * left to {@code allowed_lateness}. See {@code journal/kafka-default-lateness.md}.
 */
final class BacklogTimeLimit {
  private static final int MAX_UNREAD_END_COUNT = 1_024;
  private static final int SAMPLE_SIZE = 64;

  /** Every message that was written before {@code clockMillis} precedes {@code offset}. */
  private record EndOffset(long offset, long clockMillis) {}

  private final Deque<EndOffset> unreadEnds = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(0);

  /** Every message that was written before this clock time has been read. */
  private long completeMillis;

  /** Of the last read with valid rows, if it left a backlog, and else 0. */
  private long medianMillis;

  /** Returns the part of {@code reachedMillis} that no unread message is expected to precede. */
  long limitTime(
      long reachedMillis, RowBatch rows, SourceRead read, SourceWatermark.Observation observation) {
    updateCompleteTime(read, observation.clockMillis());
    long toleranceMillis = EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
    if (read.countUnreadOffsets() == 0) {
      medianMillis = 0;
      return Math.clamp(completeMillis, reachedMillis - toleranceMillis, reachedMillis);
    }
    updateMedian(rows, read, observation.closingMillis());
    long timeMillis = Math.min(reachedMillis, medianMillis + toleranceMillis);
    // A full log may have no room for another minute of the backlog, so the median must suffice.
    long limitMillis =
        observation.isLogNearLimit() ? Math.max(completeMillis, medianMillis) : completeMillis;
    return Math.clamp(limitMillis, timeMillis - toleranceMillis, timeMillis);
  }

  private void updateCompleteTime(SourceRead read, long clockMillis) {
    while (unreadEnds.size() == MAX_UNREAD_END_COUNT
        || (!unreadEnds.isEmpty() && unreadEnds.getLast().offset >= read.endOffset())) {
      unreadEnds.removeLast();
    }
    unreadEnds.addLast(new EndOffset(read.endOffset(), clockMillis));
    while (!unreadEnds.isEmpty() && unreadEnds.getFirst().offset <= read.nextOffset()) {
      completeMillis = unreadEnds.removeFirst().clockMillis;
    }
  }

  /** Samples each of equal parts at random, since the order of senders may be periodic. */
  private void updateMedian(RowBatch rows, SourceRead read, long closingMillis) {
    int stride = Math.ceilDiv(read.toRow() - read.fromRow(), SAMPLE_SIZE);
    long[] timesMillis = new long[SAMPLE_SIZE];
    int sampleCount = 0;
    for (int startRow = read.fromRow(); startRow < read.toRow(); startRow += stride) {
      int endRow = Math.min(startRow + stride, read.toRow());
      int row = random.nextInt(startRow, endRow);
      while (row < endRow
          && (rows.isRejected(row) || rows.getEventTimeMillis(row) < closingMillis)) {
        row++;
      }
      if (row < endRow) {
        timesMillis[sampleCount++] = rows.getEventTimeMillis(row);
      }
    }
    if (sampleCount > 0) {
      Arrays.sort(timesMillis, 0, sampleCount);
      medianMillis = timesMillis[sampleCount / 2];
    }
  }
}
