package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import java.nio.ByteBuffer;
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

  /** {@code retainedBytes} includes the buffer if the record is the buffer's last in the queue. */
  private record QueuedRecord(LogRecord record, long retainedBytes) {}

  private final LogFetcher fetcher;
  private final TopicPartition partition;
  private final long prefetchLimitBytes;
  private final Queue<QueuedRecord> records = new ConcurrentLinkedQueue<>();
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
    QueuedRecord queued = records.poll();
    if (queued == null) {
      return null;
    }
    long remainingBytes = queuedBytes.addAndGet(-queued.retainedBytes());
    if (remainingBytes < prefetchLimitBytes
        && remainingBytes + queued.retainedBytes() >= prefetchLimitBytes) {
      fetcher.wakeUp();
    }
    return queued.record();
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
  @SuppressWarnings("ByteBufferBackingArray") // Only the size and identity of the array are used.
  void addRecords(List<ConsumerRecord<byte[], ByteBuffer>> fetchedRecords) {
    for (int index = 0; index < fetchedRecords.size(); index++) {
      ConsumerRecord<byte[], ByteBuffer> fetched = fetchedRecords.get(index);
      if (fetched.offset() >= nextOffset) {
        byte[] buffer = fetched.value().array();
        boolean endsBuffer =
            index + 1 == fetchedRecords.size()
                || fetchedRecords.get(index + 1).value().array() != buffer;
        long retainedBytes = RECORD_OVERHEAD_BYTES + (endsBuffer ? buffer.length : 0L);
        queuedBytes.addAndGet(retainedBytes);
        records.add(new QueuedRecord(createView(fetched), retainedBytes));
        nextOffset = fetched.offset() + 1;
      }
    }
  }

  private static LogRecord createView(ConsumerRecord<byte[], ByteBuffer> fetched) {
    ByteBuffer value = fetched.value();
    return new LogRecord(
        fetched.offset(),
        fetched.timestamp(),
        value.array(),
        value.arrayOffset() + value.position(),
        value.remaining());
  }
}
