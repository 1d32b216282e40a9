package dev.ridethrough.runtime.ingest;

import dev.ridethrough.gateway.entry.TableTopic;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Detects that compaction may have removed a tombstone that a table has not read. Kafka keeps one
 * for {@code delete.retention.ms} after it has been written and its key's earlier messages have
 * been removed. So a gap in the offsets is harmless for that long after the table had read its
 * partition to the end, or had no rows.
 */
final class CompactionCheck {
  /** Bounds the age of {@link TableTopic#caughtUpMillis} while the topic is idle. */
  static final Duration COMMIT_INTERVAL = Duration.ofMinutes(10);

  /** Kafka's default, which a first load assumes if it may not read the topic's setting. */
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(1);

  private static final Duration RETENTION_CACHE_TIME = Duration.ofMinutes(1);

  /** The end of a partition, as of a fetch that was sent at {@code timeMillis}. */
  private record ObservedEnd(long offset, long timeMillis) {}

  private final Supplier<@Nullable Duration> retentionReader;
  private final Map<Integer, ObservedEnd> unreachedEndsByPartition = new HashMap<>();
  private final Map<Integer, Long> caughtUpMillisByPartition = new HashMap<>();
  private @Nullable Duration retention;
  private long retentionExpiryMillis = Long.MIN_VALUE;
  private long emptyTableMillis;

  /** {@code retentionReader} returns null if Kafka refuses to show {@code delete.retention.ms}. */
  CompactionCheck(Supplier<@Nullable Duration> retentionReader) {
    this.retentionReader = retentionReader;
  }

  /**
   * Takes the response to a fetch of the committed {@code offset}, and returns why the table must
   * not continue, or null.
   */
  @Nullable String checkResponse(
      TableTopic committed, PartitionData data, long offset, long sentMillis, long nowMillis) {
    if (committed.keyEncodingBits() == 0) {
      emptyTableMillis = sentMillis;
    }
    recordEnd(data, offset, sentMillis);
    if (committed.keyEncodingBits() == 0 || !hasGap(data, offset)) {
      return null;
    }
    long elapsedMillis = nowMillis - findCaughtUpMillis(committed, data.partitionIndex());
    long retentionMillis = readRetention(committed, nowMillis).toMillis();
    return elapsedMillis < retentionMillis
        ? null
        : ("partition=%d is compacted after offset=%d, and the table has been behind for up to %d"
                + " ms with delete.retention.ms=%d, so it may miss deletions")
            .formatted(data.partitionIndex(), offset, elapsedMillis, retentionMillis);
  }

  /** Returns the next {@link TableTopic#caughtUpMillis}. */
  long computeCaughtUpMillis(TableTopic committed, int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToLong(partition -> findCaughtUpMillis(committed, partition))
        .min()
        .orElse(committed.caughtUpMillis());
  }

  private long findCaughtUpMillis(TableTopic committed, int partition) {
    return Math.max(
        Math.max(committed.caughtUpMillis(), emptyTableMillis),
        caughtUpMillisByPartition.getOrDefault(partition, 0L));
  }

  /** An end counts only once the committed {@code offset} has reached it. */
  private void recordEnd(PartitionData data, long offset, long sentMillis) {
    int partition = data.partitionIndex();
    long endOffset = data.lastStableOffset() < 0 ? data.highWatermark() : data.lastStableOffset();
    ObservedEnd latest = new ObservedEnd(endOffset, sentMillis);
    ObservedEnd awaited =
        offset >= endOffset ? latest : unreachedEndsByPartition.getOrDefault(partition, latest);
    if (offset >= awaited.offset) {
      caughtUpMillisByPartition.put(partition, awaited.timeMillis);
      awaited = latest;
    }
    unreachedEndsByPartition.put(partition, awaited);
  }

  private Duration readRetention(TableTopic committed, long nowMillis) {
    if (nowMillis >= retentionExpiryMillis) {
      retention = retentionReader.get();
      retentionExpiryMillis = nowMillis + RETENTION_CACHE_TIME.toMillis();
    }
    if (retention == null && committed.isLoaded()) {
      throw new KafkaException(
          "unread messages have been compacted; grant the gateways DescribeConfigs on the topic, so"
              + " that delete.retention.ms shows whether deletions are missing");
    }
    return retention == null ? DEFAULT_RETENTION : retention;
  }

  /** Also counts a removed message in the first batch before {@code offset}. */
  private static boolean hasGap(PartitionData data, long offset) {
    long expectedOffset = offset;
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      long baseOffset = batch.baseOffset();
      Integer messageCount = batch.countOrNull();
      if (baseOffset > expectedOffset
          || (messageCount != null && messageCount < batch.nextOffset() - baseOffset)) {
        return true;
      }
      expectedOffset = batch.nextOffset();
    }
    return false;
  }
}
