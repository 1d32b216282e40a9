package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.LegacyMessage;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Reads a sink's topic, where the stored positions do not show what it holds. It reads the whole
 * topic, since a message's timestamp says nothing certain about its order.
 */
record TopicScanner(KafkaClientSettings settings, String topic, UUID jobId) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);
  private static final long FIRST_RANGE_LENGTH = 128;

  /**
   * The outcome of a search for the job's messages.
   *
   * @param positions the highest of its committed messages, and of all its messages
   * @param mayLackMessages whether Kafka has deleted messages of a partition that has none of them
   */
  record Findings(TopicPositions positions, boolean mayLackMessages) {}

  /**
   * The job's own transactions must have ended.
   *
   * <p>Another writer's open transaction hides later messages from {@code read_committed}. So a
   * first pass finds the job's messages, and the second waits only for those.
   */
  Findings findLastPositions() {
    Map<TopicPartition, Long> startOffsets = new HashMap<>();
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    AtomicReference<SinkPosition> sent = new AtomicReference<>(SinkPosition.START);
    Map<TopicPartition, Long> logStartOffsets =
        scanTopic(
            message -> {
              if (SinkMessages.findPosition(message, jobId) instanceof SinkPosition position) {
                TopicPartition partition = new TopicPartition(topic, message.partition());
                startOffsets.putIfAbsent(partition, message.offset());
                endOffsets.put(partition, message.offset() + 1);
                sent.updateAndGet(position::selectLater);
              }
            });
    boolean mayLackMessages =
        logStartOffsets.entrySet().stream()
            .anyMatch(entry -> entry.getValue() > 0 && !startOffsets.containsKey(entry.getKey()));
    if (startOffsets.isEmpty()) {
      return new Findings(TopicPositions.START, mayLackMessages);
    }
    AtomicReference<SinkPosition> committed = new AtomicReference<>(SinkPosition.START);
    try (var consumer = new KafkaConsumer<byte[], byte[]>(createProperties("read_committed"))) {
      readMessages(
          consumer,
          startOffsets,
          endOffsets,
          message -> {
            if (SinkMessages.findPosition(message, jobId) instanceof SinkPosition position) {
              committed.updateAndGet(position::selectLater);
            }
          });
    }
    return new Findings(
        new TopicPositions(
            Objects.requireNonNull(committed.get()), Objects.requireNonNull(sent.get())),
        mayLackMessages);
  }

  /**
   * Returns the query's messages from its last exact one up to {@code position}, as far as Kafka
   * has them. They are usually among the last, so the search reads growing ranges from the end.
   */
  List<LegacyMessage> listLegacyMessages(String queryName, SinkPosition position) {
    try (var consumer = createRangeConsumer()) {
      List<TopicPartition> partitions = listPartitions(consumer);
      Map<TopicPartition, Long> logStartOffsets = consumer.beginningOffsets(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      List<LegacyMessage> matches = new ArrayList<>();
      for (long rangeLength = FIRST_RANGE_LENGTH;
          !isComplete(selectTail(matches, position));
          rangeLength *= 4) {
        Map<TopicPartition, Long> startOffsets = new HashMap<>();
        for (Map.Entry<TopicPartition, Long> end : endOffsets.entrySet()) {
          long logStartOffset = logStartOffsets.getOrDefault(end.getKey(), 0L);
          if (end.getValue() > logStartOffset) {
            startOffsets.put(end.getKey(), Math.max(logStartOffset, end.getValue() - rangeLength));
          }
        }
        if (startOffsets.isEmpty()) {
          break;
        }
        endOffsets = new HashMap<>(endOffsets);
        endOffsets.keySet().retainAll(startOffsets.keySet());
        readMessages(
            consumer,
            startOffsets,
            endOffsets,
            message -> {
              if (SinkMessages.parseLegacyMessage(message, queryName, position)
                  instanceof LegacyMessage match) {
                matches.add(match);
              }
            });
        endOffsets = startOffsets;
      }
      return selectTail(matches, position);
    }
  }

  private static boolean isComplete(List<LegacyMessage> tail) {
    return !tail.isEmpty() && tail.getFirst().status() == ResultStatus.EXACT;
  }

  /**
   * The timestamps put the messages of an earlier job of the same name first. The read of a range
   * can pass its end, so {@code messages} may have repeats.
   */
  private static List<LegacyMessage> selectTail(List<LegacyMessage> messages, SinkPosition last) {
    List<LegacyMessage> tail = new ArrayList<>();
    for (LegacyMessage message :
        messages.stream()
            .distinct()
            .sorted(
                Comparator.comparingLong(LegacyMessage::timestampMillis)
                    .thenComparing(LegacyMessage::position)
                    .reversed())
            .toList()) {
      if (tail.isEmpty() ? message.position().equals(last) : !isComplete(tail)) {
        tail.addFirst(message);
      }
    }
    return tail;
  }

  /** Passes on all messages, aborted ones included, and returns each partition's start offset. */
  Map<TopicPartition, Long> scanTopic(Consumer<ConsumerRecord<byte[], byte[]>> handler) {
    try (var consumer = new KafkaConsumer<byte[], byte[]>(createProperties("read_uncommitted"))) {
      List<TopicPartition> partitions = listPartitions(consumer);
      Map<TopicPartition, Long> startOffsets = consumer.beginningOffsets(partitions);
      readMessages(consumer, startOffsets, consumer.endOffsets(partitions), handler);
      return startOffsets;
    }
  }

  /** Creates a consumer for many short ranges, which a waiting fetch at the end would delay. */
  KafkaConsumer<byte[], byte[]> createRangeConsumer() {
    Map<String, Object> properties = createProperties("read_uncommitted");
    properties.put("fetch.max.wait.ms", 0);
    return new KafkaConsumer<>(properties);
  }

  /** Passes on the messages from {@code startOffsets}, at least those before {@code endOffsets}. */
  static void readMessages(
      KafkaConsumer<byte[], byte[]> consumer,
      Map<TopicPartition, Long> startOffsets,
      Map<TopicPartition, Long> endOffsets,
      Consumer<ConsumerRecord<byte[], byte[]>> handler) {
    consumer.assign(startOffsets.keySet());
    startOffsets.forEach(consumer::seek);
    long progressNanos = System.nanoTime();
    for (long unreadCount = countUnreadOffsets(consumer, endOffsets); unreadCount > 0; ) {
      consumer.poll(POLL_TIMEOUT).forEach(handler);
      long previousCount = unreadCount;
      unreadCount = countUnreadOffsets(consumer, endOffsets);
      if (unreadCount < previousCount) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
        throw new TimeoutException(
            "the sink must read its topic, and Kafka has not returned the next messages within %d s; another writer may have an open transaction"
                .formatted(STALL_TIMEOUT.toSeconds()));
      }
    }
  }

  private List<TopicPartition> listPartitions(KafkaConsumer<?, ?> consumer) {
    return consumer.partitionsFor(topic).stream()
        .map(partition -> new TopicPartition(topic, partition.partition()))
        .toList();
  }

  private static long countUnreadOffsets(
      KafkaConsumer<?, ?> consumer, Map<TopicPartition, Long> endOffsets) {
    return endOffsets.entrySet().stream()
        .mapToLong(entry -> Math.max(0, entry.getValue() - consumer.position(entry.getKey())))
        .sum();
  }

  private Map<String, Object> createProperties(String isolationLevel) {
    Map<String, Object> properties = settings.createConsumerProperties();
    properties.put("isolation.level", isolationLevel);
    properties.put("fetch.max.bytes", SinkTopic.MAX_MESSAGE_BYTES);
    // Bounds the decompressed messages, which the session's memory reservation must cover.
    properties.put("max.poll.records", 2);
    return properties;
  }
}
