package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Finds a job's last messages in its topic, for a sink whose positions Kafka lacks. It reads the
 * whole topic, since a message's timestamp says nothing certain about its order.
 */
record TopicScanner(KafkaClientSettings settings, String topic, UUID jobId) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Returns the highest positions of the job's committed messages, and of all its messages. The
   * job's own transactions must have ended.
   *
   * <p>Another writer's open transaction hides later messages from {@code read_committed}. So a
   * first pass finds the job's messages, and the second waits only for those.
   */
  TopicPositions findLastPositions() {
    Map<TopicPartition, Long> startOffsets = new HashMap<>();
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    SinkPosition sentPosition;
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer("read_uncommitted")) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList();
      sentPosition =
          scanMessages(
              consumer,
              consumer.beginningOffsets(partitions),
              consumer.endOffsets(partitions),
              message -> {
                TopicPartition partition = new TopicPartition(topic, message.partition());
                startOffsets.putIfAbsent(partition, message.offset());
                endOffsets.put(partition, message.offset() + 1);
              });
    }
    if (startOffsets.isEmpty()) {
      return TopicPositions.START;
    }
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer("read_committed")) {
      return new TopicPositions(
          scanMessages(consumer, startOffsets, endOffsets, _ -> {}), sentPosition);
    }
  }

  /**
   * Passes the job's messages to {@code handler}, at least those before {@code endOffsets}, and
   * returns their highest position.
   */
  private SinkPosition scanMessages(
      KafkaConsumer<byte[], byte[]> consumer,
      Map<TopicPartition, Long> startOffsets,
      Map<TopicPartition, Long> endOffsets,
      Consumer<ConsumerRecord<byte[], byte[]>> handler) {
    SinkPosition lastPosition = SinkPosition.START;
    consumer.assign(startOffsets.keySet());
    startOffsets.forEach(consumer::seek);
    long progressNanos = System.nanoTime();
    for (long unreadCount = countUnreadOffsets(consumer, endOffsets); unreadCount > 0; ) {
      for (ConsumerRecord<byte[], byte[]> message : consumer.poll(POLL_TIMEOUT)) {
        if (SinkMessages.findPosition(message, jobId) instanceof SinkPosition position) {
          handler.accept(message);
          lastPosition = lastPosition.selectLater(position);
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
    return lastPosition;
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
