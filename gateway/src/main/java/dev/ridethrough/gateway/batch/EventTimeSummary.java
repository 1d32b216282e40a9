package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How far a batch shows event time to have got, in a form that one wrong clock cannot distort.
 *
 * @param fourthLargestSampleMillis a time that four rows have reached, and that is no outlier; 0 if
 *     none
 * @param secondLargestTimeMillis a time that two rows have reached; 0 for a single row
 * @param maxInlierTimeMillis the largest time that is not an outlier within the batch
 * @param fingerprint a hash of the content, so that a retry does not corroborate itself
 */
public record EventTimeSummary(
    long fourthLargestSampleMillis,
    long secondLargestTimeMillis,
    long maxInlierTimeMillis,
    int fingerprint) {
  /** The distance between two clocks that is not treated as an error. */
  public static final long CLOCK_TOLERANCE_MILLIS = 60_000;

  private static final int SAMPLE_SIZE = 64;
  private static final int BULK_ROW_COUNT = 4;
  private static final int CHUNK_ROW_COUNT = 512;

  /**
   * Summarizes the valid rows up to {@code untilMillis}, or returns null if there is none. Rows far
   * ahead of the bulk of the batch count only if the batch ends with two of them, as in-order input
   * does after a gap.
   */
  public static @Nullable EventTimeSummary fromRows(
      RowBatch rows, int fromRow, int toRow, long untilMillis, long contentHash) {
    long[] sample = sampleTimes(rows, fromRow, toRow, untilMillis);
    if (sample.length == 0) {
      return null;
    }
    long limitMillis = Math.min(untilMillis, computeOutlierLimit(sample));
    long largestMillis = 0;
    long secondLargestMillis = 0;

    long[] timesMillis = new long[Math.min(toRow - fromRow, CHUNK_ROW_COUNT)];
    for (int firstRow = fromRow; firstRow < toRow; firstRow += timesMillis.length) {
      int count = Math.min(timesMillis.length, toRow - firstRow);
      rows.copyEventTimes(firstRow, count, timesMillis);
      for (int index = 0; index < count; index++) {
        long timeMillis = timesMillis[index];
        if (timeMillis > secondLargestMillis
            && timeMillis <= limitMillis
            && !rows.isRejected(firstRow + index)) {
          secondLargestMillis = Math.min(largestMillis, timeMillis);
          largestMillis = Math.max(largestMillis, timeMillis);
        }
      }
    }
    long tailMillis = findTailTime(rows, fromRow, toRow, untilMillis);
    long secondLargestTimeMillis = Math.max(secondLargestMillis, tailMillis);
    long fourthLargestSampleMillis =
        sample.length < BULK_ROW_COUNT ? 0 : sample[sample.length - BULK_ROW_COUNT];
    return new EventTimeSummary(
        Math.min(fourthLargestSampleMillis, secondLargestMillis),
        secondLargestTimeMillis,
        Math.max(largestMillis, tailMillis),
        Long.hashCode(contentHash));
  }

  /** Returns the earlier time of the last two counted rows, or 0 if there are fewer. */
  private static long findTailTime(RowBatch rows, int fromRow, int toRow, long untilMillis) {
    int lastRow = -1;
    for (int row = toRow - 1; row >= fromRow; row--) {
      if (isCounted(rows, row, untilMillis)) {
        if (lastRow >= 0) {
          return Math.min(rows.getEventTimeMillis(lastRow), rows.getEventTimeMillis(row));
        }
        lastRow = row;
      }
    }
    return 0;
  }

  /** Returns the times of evenly spaced counted rows, in ascending order. */
  private static long[] sampleTimes(RowBatch rows, int fromRow, int toRow, long untilMillis) {
    int stride = Math.max(1, Math.ceilDiv(toRow - fromRow, SAMPLE_SIZE));
    long[] sample = new long[SAMPLE_SIZE];
    int count = 0;
    for (int row = fromRow; row < toRow; row++) {
      if (isCounted(rows, row, untilMillis)) {
        sample[count++] = rows.getEventTimeMillis(row);
        row += stride - 1;
      }
    }
    Arrays.sort(sample, 0, count);
    return Arrays.copyOf(sample, count);
  }

  /** Returns the 90th percentile of a sample, plus the sample's spread or the clock tolerance. */
  private static long computeOutlierLimit(long[] sample) {
    int count = sample.length;
    long highMillis = sample[(count - 1) * 9 / 10];
    long lowMillis = sample[Math.min(Math.ceilDiv(count, 10), Math.max(0, count - 2))];
    return highMillis + Math.max(CLOCK_TOLERANCE_MILLIS, (highMillis - lowMillis) / 2);
  }

  private static boolean isCounted(RowBatch rows, int row, long untilMillis) {
    return !rows.isRejected(row) && rows.getEventTimeMillis(row) <= untilMillis;
  }

  /** Returns the summary of two consecutive batches; null stands for a batch without rows. */
  public static @Nullable EventTimeSummary concatenateSummaries(
      @Nullable EventTimeSummary first, @Nullable EventTimeSummary second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    long secondLargestTimeMillis =
        Math.max(
            first.secondLargestTimeMillis, second.computeReachedMillis(first.maxInlierTimeMillis));
    return new EventTimeSummary(
        Math.max(first.fourthLargestSampleMillis, second.fourthLargestSampleMillis),
        secondLargestTimeMillis,
        second.maxInlierTimeMillis,
        second.fingerprint);
  }

  /**
   * Returns the time on which two records agree. Only a single row relies on the previous batch, so
   * one wrong record in each of two batches is not an agreement.
   */
  long computeReachedMillis(long previousLeadingMillis) {
    return secondLargestTimeMillis > 0
        ? secondLargestTimeMillis
        : Math.min(previousLeadingMillis, maxInlierTimeMillis);
  }

  /** Returns whether the batch as a whole is too far behind {@code timeMillis} to follow it. */
  public boolean contradictsTime(long timeMillis) {
    return (fourthLargestSampleMillis > 0 ? fourthLargestSampleMillis : maxInlierTimeMillis)
        < timeMillis - CLOCK_TOLERANCE_MILLIS;
  }

  public static EventTimeSummary readFrom(ByteReader reader) {
    long maxInlierTimeMillis = reader.readVarLong();
    return new EventTimeSummary(
        maxInlierTimeMillis - reader.readSignedVarLong(),
        maxInlierTimeMillis - reader.readSignedVarLong(),
        maxInlierTimeMillis,
        (int) reader.readSignedVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(maxInlierTimeMillis)
        .writeSignedVarLong(maxInlierTimeMillis - fourthLargestSampleMillis);
    writer
        .writeSignedVarLong(maxInlierTimeMillis - secondLargestTimeMillis)
        .writeSignedVarLong(fingerprint);
  }
}
