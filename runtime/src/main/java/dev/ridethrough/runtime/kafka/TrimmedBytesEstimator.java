package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.node.Log.OffsetRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Estimates the bytes of a partition's files that precede its start offset. Kafka deletes those
 * only every {@code log.retention.check.interval.ms}, and does not report their size. Thread-safe.
 */
final class TrimmedBytesEstimator {
  /** After a longer interval, appends may hide that Kafka has deleted files. */
  private static final Duration MAX_SAMPLE_AGE = Duration.ofMinutes(1);

  /** {@code firstOffset} is the start offset after the last deletion of files. */
  private record Sample(
      long firstOffset, long startOffset, long fileBytes, long trimmedBytes, long timeNanos) {}

  private final Map<TopicPartition, Sample> samples = new HashMap<>();

  /** Takes the records since the last deletion to be of equal size. */
  synchronized long estimateTrimmedBytes(
      TopicPartition partition, long fileBytes, OffsetRange offsets) {
    long nowNanos = System.nanoTime();
    samples.values().removeIf(sample -> nowNanos - sample.timeNanos > MAX_SAMPLE_AGE.toNanos());
    Sample previous = samples.get(partition);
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
