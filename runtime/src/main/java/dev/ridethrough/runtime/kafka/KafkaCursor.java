package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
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

  /** The reader and the router are confined to the fetcher's thread. */
  private final PartitionReader reader;

  private final ReplicaRouter router;

  KafkaCursor(
      LogFetcher fetcher,
      TopicPartition partition,
      PartitionReader reader,
      int attempt,
      long prefetchLimitBytes) {
    this.fetcher = fetcher;
    this.partition = partition;
    this.reader = reader;
    this.prefetchLimitBytes = prefetchLimitBytes;
    router = new ReplicaRouter(partition, attempt);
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

  TopicPartition getPartition() {
    return partition;
  }

  PartitionReader getReader() {
    return reader;
  }

  ReplicaRouter getRouter() {
    return router;
  }

  boolean isFull() {
    return queuedBytes.get() >= prefetchLimitBytes;
  }

  void addRecords(List<LogRecord> fetchedRecords) {
    for (int index = 0; index < fetchedRecords.size(); index++) {
      LogRecord record = fetchedRecords.get(index);
      boolean endsBuffer =
          index + 1 == fetchedRecords.size()
              || fetchedRecords.get(index + 1).buffer() != record.buffer();
      long retainedBytes = RECORD_OVERHEAD_BYTES + (endsBuffer ? record.buffer().length : 0L);
      queuedBytes.addAndGet(retainedBytes);
      records.add(new QueuedRecord(record, retainedBytes));
    }
  }
}
