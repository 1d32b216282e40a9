package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.node.Log.OffsetRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the bytes of a partition's files that precede its start offset. Kafka deletes those
 * only every {@code log.retention.check.interval.ms}, and does not report their size. Thread-safe.
 */
final class TrimmedBytesEstimator {
  /** After a longer interval, appends may hide that Kafka has deleted files. */
  private static final Duration MAX_SAMPLE_AGE = Duration.ofMinutes(1);

  private static final int SAMPLED_OFFSET_COUNT = 4;

  /** {@code firstOffset} is the start offset after the last deletion of files. */
  private record Sample(
      long firstOffset, long startOffset, long fileBytes, long trimmedBytes, long timeNanos) {}

  private final Map<TopicPartition, Sample> samples = new HashMap<>();

  /** Measures the mean size of the records from an offset on. */
  @FunctionalInterface
  interface RecordSampler {
    double measureRecordBytes(long offset) throws ExecutionException, InterruptedException;
  }

  /**
   * Blocks. Without a recent measurement, it derives the retained bytes from evenly spaced records.
   */
  long estimateTrimmedBytes(
      TopicPartition partition, long fileBytes, OffsetRange offsets, RecordSampler sampler)
      throws ExecutionException, InterruptedException {
    long recordCount = offsets.endOffset() - offsets.startOffset();
    if (offsets.startOffset() > 0 && recordCount > 0 && findSample(partition) == null) {
      double recordBytes = 0;
      for (int index = 0; index < SAMPLED_OFFSET_COUNT; index++) {
        recordBytes +=
            sampler.measureRecordBytes(
                    offsets.startOffset() + recordCount * index / SAMPLED_OFFSET_COUNT)
                / SAMPLED_OFFSET_COUNT;
      }
      long trimmedBytes = (long) Math.max(0, fileBytes - recordBytes * recordCount);
      long firstOffset = offsets.startOffset() - (long) (trimmedBytes / recordBytes);
      synchronized (this) {
        samples.put(
            partition,
            new Sample(
                firstOffset, offsets.startOffset(), fileBytes, trimmedBytes, System.nanoTime()));
      }
    }
    return updateEstimate(partition, fileBytes, offsets);
  }

  private synchronized @Nullable Sample findSample(TopicPartition partition) {
    long nowNanos = System.nanoTime();
    samples.values().removeIf(sample -> nowNanos - sample.timeNanos > MAX_SAMPLE_AGE.toNanos());
    return samples.get(partition);
  }

  /** Takes the records since the last deletion to be of equal size. */
  private synchronized long updateEstimate(
      TopicPartition partition, long fileBytes, OffsetRange offsets) {
    long nowNanos = System.nanoTime();
    Sample previous = findSample(partition);
    long firstOffset = offsets.startOffset();
    long trimmedBytes = 0;
    if (previous != null
        && fileBytes >= previous.fileBytes
        && offsets.startOffset() >= previous.startOffset) {
      firstOffset = previous.firstOffset;
      trimmedBytes =
          offsets.startOffset() == previous.startOffset
              ? previous.trimmedBytes
              : (long)
                  ((double) fileBytes
                      * (offsets.startOffset() - firstOffset)
                      / (offsets.endOffset() - firstOffset));
    }
    samples.put(
        partition,
        new Sample(firstOffset, offsets.startOffset(), fileBytes, trimmedBytes, nowNanos));
    long maxRetainedBytes =
        (offsets.endOffset() - offsets.startOffset()) * LogAppender.MAX_BATCH_BYTES;
    return Math.max(trimmedBytes, fileBytes - maxRetainedBytes);
  }
}
