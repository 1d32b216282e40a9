package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Finds a job's last committed message in its topic, for a sink whose position Kafka lacks. */
record TopicScanner(KafkaClientSettings settings, String topic, UUID jobId) {
  /** The tolerated difference between the log's clock and the timestamps of messages. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Returns the highest position of the job's committed messages from {@code fromMillis} on, or the
   * start. The job's own transactions must have ended.
   *
   * <p>Another writer's open transaction hides later messages from {@code read_committed}. So a
   * first pass finds the job's messages, and the second waits only for those.
   */
  SinkPosition findLastPosition(long fromMillis) {
    Map<TopicPartition, Long> startOffsets = new HashMap<>();
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer("read_uncommitted")) {
      Map<TopicPartition, Long> offsets =
          findOffsets(consumer, Math.max(0, fromMillis - MAX_CLOCK_SKEW.toMillis()));
      scanMessages(
          consumer,
          offsets,
          consumer.endOffsets(offsets.keySet()),
          (message, _) -> {
            TopicPartition partition = new TopicPartition(topic, message.partition());
            startOffsets.putIfAbsent(partition, message.offset());
            endOffsets.put(partition, message.offset() + 1);
          });
    }
    AtomicReference<SinkPosition> lastPosition = new AtomicReference<>(SinkPosition.START);
    if (!startOffsets.isEmpty()) {
      try (KafkaConsumer<byte[], byte[]> consumer = createConsumer("read_committed")) {
        scanMessages(
            consumer,
            startOffsets,
            endOffsets,
            (_, position) -> lastPosition.accumulateAndGet(position, SinkPosition::selectLater));
      }
    }
    return Objects.requireNonNull(lastPosition.get());
  }

  /** Omits the partitions that have no message from {@code timeMillis} on. */
  private Map<TopicPartition, Long> findOffsets(
      KafkaConsumer<byte[], byte[]> consumer, long timeMillis) {
    Map<TopicPartition, Long> times = new HashMap<>();
    consumer
        .partitionsFor(topic)
        .forEach(
            partition -> times.put(new TopicPartition(topic, partition.partition()), timeMillis));
    return consumer.offsetsForTimes(times).entrySet().stream()
        .filter(entry -> entry.getValue() != null)
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  /** Passes the job's messages to {@code handler}, at least those before {@code endOffsets}. */
  private void scanMessages(
      KafkaConsumer<byte[], byte[]> consumer,
      Map<TopicPartition, Long> startOffsets,
      Map<TopicPartition, Long> endOffsets,
      BiConsumer<ConsumerRecord<byte[], byte[]>, SinkPosition> handler) {
    consumer.assign(startOffsets.keySet());
    startOffsets.forEach(consumer::seek);
    long progressNanos = System.nanoTime();
    for (long unreadCount = countUnreadOffsets(consumer, endOffsets); unreadCount > 0; ) {
      for (ConsumerRecord<byte[], byte[]> message : consumer.poll(POLL_TIMEOUT)) {
        if (SinkMessages.findPosition(message, jobId) instanceof SinkPosition position) {
          handler.accept(message, position);
        }
      }
      long previousCount = unreadCount;
      unreadCount = countUnreadOffsets(consumer, endOffsets);
      if (unreadCount < previousCount) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
        throw new TimeoutException(
            "Kafka has no position of the sink, and has not returned its last messages within %d s; another writer may have an open transaction"
                .formatted(STALL_TIMEOUT.toSeconds()));
      }
    }
  }

  private static long countUnreadOffsets(
      KafkaConsumer<?, ?> consumer, Map<TopicPartition, Long> endOffsets) {
    return endOffsets.entrySet().stream()
        .mapToLong(entry -> Math.max(0, entry.getValue() - consumer.position(entry.getKey())))
        .sum();
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(String isolationLevel) {
    Map<String, Object> properties = settings.createConsumerProperties();
    properties.put("isolation.level", isolationLevel);
    properties.put("fetch.max.bytes", SinkTopic.MAX_MESSAGE_BYTES);
    // Bounds the decompressed messages, which the session's memory reservation must cover.
    properties.put("max.poll.records", 2);
    return new KafkaConsumer<>(properties);
  }
}
