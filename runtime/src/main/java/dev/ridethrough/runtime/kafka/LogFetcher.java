package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.Log.ReadClass;
import dev.ridethrough.core.log.LogCursor;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One consumer on its own thread. It feeds at most one cursor per partition. */
final class LogFetcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFetcher.class);

  /** The consumer may notice that a request has timed out only when a poll returns. */
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);

  private static final long FAILURE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long FULL_CURSOR_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MIN_FETCH_BYTES = 512 << 10;

  /** A cursor holds at most this, one more fetch in its queue, and one inside the consumer. */
  static final int PREFETCH_LIMIT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 512, MIN_FETCH_BYTES, 4 << 20);

  /** With room for two fetches in a cursor, one is received while the other is folded. */
  private static final int PARTITION_FETCH_BYTES =
      Math.max(MIN_FETCH_BYTES, PREFETCH_LIMIT_BYTES / 2);

  private static final Counter FETCHED_BYTES =
      Counter.builder()
          .name("ridethrough_fetched_bytes")
          .help("Bytes of the record values fetched from the log")
          .labelNames("read_class")
          .withoutExemplars()
          .register();

  private final CounterDataPoint fetchedBytes;
  private final Map<String, Object> consumerProperties;
  private final Supplier<String> bootstrapServers;
  private final Runnable recordListener;
  private final Map<TopicPartition, KafkaCursor> cursors = new ConcurrentHashMap<>();
  private final Thread thread;
  private volatile @Nullable Consumer<byte[], ByteBuffer> activeConsumer;
  private volatile boolean closed;

  /** The cursors that the consumer is positioned for. Confined to {@link #thread}. */
  private Map<TopicPartition, KafkaCursor> assignedCursors = Map.of();

  LogFetcher(
      KafkaClientSettings settings,
      Supplier<String> bootstrapServers,
      ReadClass readClass,
      Runnable recordListener) {
    this.bootstrapServers = bootstrapServers;
    this.recordListener = recordListener;
    fetchedBytes = FETCHED_BYTES.labelValues(readClass.name().toLowerCase(Locale.ROOT));
    consumerProperties =
        settings.createConsumerProperties(
            Map.of(
                "fetch.max.wait.ms",
                getFetchWaitMillis(readClass),
                "max.partition.fetch.bytes",
                PARTITION_FETCH_BYTES,
                "fetch.max.bytes",
                4 * PREFETCH_LIMIT_BYTES,
                "max.poll.records",
                Integer.MAX_VALUE));
    thread =
        Thread.ofPlatform()
            .name("log-fetcher-" + readClass.name().toLowerCase(Locale.ROOT))
            .daemon()
            .start(this::runUntilClosed);
  }

  /**
   * A broker answers as soon as it has a record, so the wait delays only a new or resumed cursor,
   * which joins the next fetch. A longer wait means fewer requests from an idle node.
   */
  private static int getFetchWaitMillis(ReadClass readClass) {
    return switch (readClass) {
      case CONTROL -> 250;
      case LIVE -> 200;
      case REPLAY -> 50;
    };
  }

  boolean hasCursor(TopicPartition partition) {
    return cursors.containsKey(partition);
  }

  LogCursor openCursor(TopicPartition partition, long offset) {
    KafkaCursor cursor = new KafkaCursor(this, partition, offset, PREFETCH_LIMIT_BYTES);
    cursors.put(partition, cursor);
    wakeUp();
    return cursor;
  }

  void removeCursor(TopicPartition partition, KafkaCursor cursor) {
    cursors.remove(partition, cursor);
    wakeUp();
  }

  /** Makes the thread reconsider which partitions to fetch. */
  void wakeUp() {
    Consumer<byte[], ByteBuffer> consumer = activeConsumer;
    if (consumer != null) {
      consumer.wakeup();
    }
    LockSupport.unpark(thread);
  }

  private void runUntilClosed() {
    while (!closed) {
      try {
        consumerProperties.put("bootstrap.servers", bootstrapServers.get());
        runConsumer(
            new KafkaConsumer<>(
                consumerProperties, new ByteArrayDeserializer(), new ByteBufferDeserializer()));
      } catch (RuntimeException e) {
        LOGGER.warn(
            "Fetching {} failed; recreating the consumer: {}", cursors.keySet(), e.toString());
        LockSupport.parkNanos(FAILURE_BACKOFF_NANOS);
      }
    }
  }

  private void runConsumer(Consumer<byte[], ByteBuffer> consumer) {
    activeConsumer = consumer;
    assignedCursors = Map.of();
    try {
      while (!closed) {
        updateAssignment(consumer);
        if (assignedCursors.isEmpty()) {
          LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
        } else {
          fetchRecords(consumer);
        }
      }
    } finally {
      activeConsumer = null;
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  private void updateAssignment(Consumer<byte[], ByteBuffer> consumer) {
    if (!assignedCursors.equals(cursors)) {
      Map<TopicPartition, KafkaCursor> openCursors = Map.copyOf(cursors);
      consumer.assign(openCursors.keySet());
      openCursors.forEach(
          (partition, cursor) -> {
            if (assignedCursors.get(partition) != cursor) {
              consumer.seek(partition, cursor.getNextOffset());
            }
          });
      assignedCursors = openCursors;
    }
    assignedCursors.forEach(
        (partition, cursor) -> {
          if (cursor.isFull()) {
            consumer.pause(List.of(partition));
          } else {
            consumer.resume(List.of(partition));
          }
        });
  }

  private void fetchRecords(Consumer<byte[], ByteBuffer> consumer) {
    ConsumerRecords<byte[], ByteBuffer> records;
    try {
      records = consumer.poll(POLL_TIMEOUT);
    } catch (WakeupException _) {
      return;
    }
    if (!records.isEmpty()) {
      assignedCursors.forEach((partition, cursor) -> cursor.addRecords(records.records(partition)));
      recordListener.run();
      records.forEach(record -> fetchedBytes.inc(record.serializedValueSize()));
      waitForFullCursors(records.partitions());
    }
  }

  /**
   * A consumer has one fetch in flight for each broker. One that omits a full cursor waits at the
   * broker for the other partitions' next record, and would stall a cursor that is catching up.
   */
  private void waitForFullCursors(Set<TopicPartition> fetchedPartitions) {
    long deadlineNanos = System.nanoTime() + FULL_CURSOR_TIMEOUT_NANOS;
    while (deadlineNanos - System.nanoTime() > 0
        && fetchedPartitions.stream()
            .map(cursors::get)
            .anyMatch(cursor -> cursor != null && cursor.isFull())) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }

  @Override
  public void close() {
    closed = true;
    wakeUp();
  }
}
