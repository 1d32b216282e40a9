package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The prefetched records of one cursor. Its fetcher's thread adds, and the agent's thread polls.
 */
final class KafkaCursor implements LogCursor {
  /** The approximate heap size of a queued record apart from its value. */
  private static final int RECORD_OVERHEAD_BYTES = 80;

  private final LogFetcher fetcher;
  private final TopicPartition partition;
  private final long prefetchLimitBytes;
  private final Queue<LogRecord> records = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Confined to the fetcher's thread. */
  private long nextOffset;

  KafkaCursor(LogFetcher fetcher, TopicPartition partition, long offset, long prefetchLimitBytes) {
    this.fetcher = fetcher;
    this.partition = partition;
    this.nextOffset = offset;
    this.prefetchLimitBytes = prefetchLimitBytes;
  }

  @Override
  public @Nullable LogRecord pollRecord() {
    LogRecord record = records.poll();
    if (record != null) {
      long recordBytes = measureRecord(record);
      long remainingBytes = queuedBytes.addAndGet(-recordBytes);
      if (remainingBytes < prefetchLimitBytes
          && remainingBytes + recordBytes >= prefetchLimitBytes) {
        fetcher.wakeUp();
      }
    }
    return record;
  }

  @Override
  public void close() {
    fetcher.removeCursor(partition, this);
    records.clear();
  }

  long getNextOffset() {
    return nextOffset;
  }

  boolean isFull() {
    return queuedBytes.get() >= prefetchLimitBytes;
  }

  /**
   * Skips records before the next offset. The consumer returns those after it has reset to the
   * log's start, which it does for a trimmed offset, but also for one beyond a stale leader's end.
   */
  void addRecords(List<ConsumerRecord<byte[], byte[]>> fetchedRecords) {
    for (ConsumerRecord<byte[], byte[]> fetched : fetchedRecords) {
      if (fetched.offset() >= nextOffset) {
        LogRecord record = new LogRecord(fetched.offset(), fetched.timestamp(), fetched.value());
        queuedBytes.addAndGet(measureRecord(record));
        records.add(record);
        nextOffset = fetched.offset() + 1;
      }
    }
  }

  private static long measureRecord(LogRecord record) {
    return record.value().length + RECORD_OVERHEAD_BYTES;
  }
}
