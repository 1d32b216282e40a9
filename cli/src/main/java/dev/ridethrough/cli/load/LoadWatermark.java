package dev.ridethrough.cli.load;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The watermarks that a load declares to a job with {@code source.mode: backfill}, so that it does
 * not fill the log. Records with a wrong later time are sorted last. So future records close
 * nothing, and neither does the latest tenth of the others, up to a million records.
 */
final class LoadWatermark {
  private static final long MAX_TAIL_RECORD_COUNT = 1_000_000;

  private final long delayMillis;
  private final long clockMillis = System.currentTimeMillis();
  private long pastRecordCount;
  private long batchedRecordCount;

  /** The time of the last record that may close windows, once it is in a batch. */
  private volatile long limitMillis = Long.MAX_VALUE;

  LoadWatermark(long delayMillis) {
    this.delayMillis = delayMillis;
  }

  void addRecord(long timeMillis) {
    pastRecordCount += timeMillis <= clockMillis ? 1 : 0;
  }

  /** Takes the sorted records, after all have been added. */
  void addBatch(RecordList records) {
    long tailCount = Math.min(MAX_TAIL_RECORD_COUNT, Math.ceilDiv(pastRecordCount, 10));
    long limitIndex = pastRecordCount - tailCount - 1 - batchedRecordCount;
    if (limitMillis == Long.MAX_VALUE && limitIndex < records.size()) {
      limitMillis = limitIndex < 0 ? -1 : records.get((int) limitIndex).timeMillis();
    }
    batchedRecordCount += records.size();
  }

  /**
   * Returns the watermark of a batch that starts at {@code firstMillis}, and that no unanswered
   * record precedes before {@code reachedMillis}. Null keeps the producer's hold where it is.
   */
  @Nullable Instant findWatermark(long firstMillis, long reachedMillis) {
    return firstMillis > limitMillis
        ? null
        : Instant.ofEpochMilli(Math.max(0, Math.min(reachedMillis, limitMillis) - delayMillis));
  }
}
