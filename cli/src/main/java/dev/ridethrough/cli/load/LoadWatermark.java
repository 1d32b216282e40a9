package dev.ridethrough.cli.load;

import dev.ridethrough.core.plan.SourcePlan;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The watermarks that a load declares to a job with {@code source.mode: backfill} if its user
 * trusts its times, so that it does not fill the log. Records with a wrong later time are sorted
 * last, so a <em>tail</em> of the load closes nothing: future records, the latest tenth of the
 * others up to a million, and all records after a gap that is longer than the whole load would last
 * at its rate so far.
 *
 * <p>The log must hold the tail, which therefore has at most a quarter of {@code max_log_size}.
 */
final class LoadWatermark {
  private static final long MAX_TAIL_RECORD_COUNT = 1_000_000;
  private static final long MIN_GAP_MILLIS = 60_000;

  private final SourcePlan source;
  private final long clockMillis = System.currentTimeMillis();
  private long pastRecordCount;
  private long pastByteCount;
  private long batchedRecordCount;
  private long previousMillis;

  /** The time of the record at a twentieth of the load, which skips wrong earlier times. */
  private long baseMillis;

  /** The time of the last record that may close windows, once it is in a batch. */
  private volatile long limitMillis = Long.MAX_VALUE;

  LoadWatermark(SourcePlan source) {
    this.source = source;
  }

  void addRecord(long timeMillis, int textLength) {
    if (timeMillis <= clockMillis) {
      pastRecordCount++;
      // Estimates the record's size in the log, where a number may be longer than its text.
      pastByteCount += textLength + (long) Long.BYTES * source.columns().size();
    }
  }

  boolean mayExceedLog() {
    return pastByteCount > source.maxLogBytes();
  }

  /** Takes the sorted records, after all have been added. */
  void addBatch(RecordList records) {
    long maxTailCount =
        source.maxLogBytes() / 4 / Math.max(1, pastByteCount / Math.max(1, pastRecordCount));
    long tenthCount = Math.ceilDiv(pastRecordCount, 10);
    long minTailCount = Math.min(maxTailCount, Math.min(MAX_TAIL_RECORD_COUNT, tenthCount));
    for (int index = 0; index < records.size() && limitMillis == Long.MAX_VALUE; index++) {
      long timeMillis = records.getTimeMillis(index);
      long tailCount = pastRecordCount - batchedRecordCount;
      if (tailCount <= minTailCount
          || (tailCount <= maxTailCount
              && batchedRecordCount >= Math.max(2, tenthCount)
              && followsGap(timeMillis))) {
        limitMillis = batchedRecordCount == 0 ? -1 : previousMillis;
      }
      if (batchedRecordCount++ == getBaseIndex()) {
        baseMillis = timeMillis;
      }
      previousMillis = timeMillis;
    }
  }

  private boolean followsGap(long timeMillis) {
    long gapMillis = timeMillis - previousMillis;
    return gapMillis > MIN_GAP_MILLIS
        && (double) gapMillis * (batchedRecordCount - getBaseIndex())
            > (double) (previousMillis - baseMillis) * pastRecordCount;
  }

  private long getBaseIndex() {
    return pastRecordCount / 20;
  }

  /**
   * Returns the watermark of a batch that starts at {@code firstMillis}, and that no unanswered
   * record precedes before {@code reachedMillis}. Null keeps the producer's hold where it is.
   */
  @Nullable Instant findWatermark(long firstMillis, long reachedMillis) {
    return firstMillis > limitMillis
        ? null
        : Instant.ofEpochMilli(
            Math.max(0, Math.min(reachedMillis, limitMillis) - source.watermarkDelayMillis()));
  }
}
