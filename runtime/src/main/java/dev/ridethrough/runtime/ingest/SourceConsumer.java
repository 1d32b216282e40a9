package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.gateway.ingest.SourceCheckpoint.OffsetRange;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Reads offset ranges of a user's topic. It joins no consumer group and commits no offset. */
final class SourceConsumer implements AutoCloseable {
  private static final int MAX_BATCH_MESSAGE_COUNT = 50_000;
  private static final int MAX_BATCH_BYTES = 8 << 20;

  /** How long a batch collects messages, which bounds the rate of appends. */
  private static final Duration BATCH_DURATION = Duration.ofMillis(100);

  /** One second suits the log's brokers, but not a distant cluster. */
  private static final Map<String, Object> TIMEOUT_PROPERTIES =
      Map.of("default.api.timeout.ms", 10_000, "request.timeout.ms", 3_333);

  /** The messages in {@code ranges}. Both lists are indexed by partition. */
  record Messages(List<OffsetRange> ranges, List<List<ConsumerRecord<byte[], byte[]>>> records) {}

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Admin admin;
  private final String topic;
  private List<TopicPartition> partitions = List.of();
  private @Nullable String lastGap;

  SourceConsumer(KafkaClientSettings settings, String topic) {
    Map<String, Object> properties = settings.createConsumerProperties();
    properties.put("isolation.level", "read_committed");
    // A reset to the start would count the messages of a truncated partition again.
    properties.put("auto.offset.reset", "none");
    properties.put("max.poll.records", MAX_BATCH_MESSAGE_COUNT);
    properties.put("fetch.max.bytes", MAX_BATCH_BYTES);
    properties.put("max.partition.fetch.bytes", MAX_BATCH_BYTES / 4);
    properties.putAll(TIMEOUT_PROPERTIES);
    Map<String, Object> adminProperties = settings.createAdminProperties();
    adminProperties.putAll(TIMEOUT_PROPERTIES);
    this.consumer = new KafkaConsumer<>(properties);
    try {
      this.admin = Admin.create(adminProperties);
    } catch (RuntimeException e) {
      consumer.close();
      throw e;
    }
    this.topic = topic;
  }

  /** Describes the last jump to another offset that the loss of messages has forced. */
  @Nullable String findLastGap() {
    return lastGap;
  }

  /** Returns the ID that distinguishes the topic from an earlier one of the same name. */
  String fetchTopicId() {
    KafkaFuture<TopicDescription> description =
        admin.describeTopics(List.of(topic)).topicNameValues().get(topic);
    return Objects.requireNonNull(description)
        .toCompletionStage()
        .toCompletableFuture()
        .join()
        .topicId()
        .toString();
  }

  /** Assigns the partitions that the topic has gained, and returns the partition count. */
  int updatePartitions() {
    int partitionCount = consumer.partitionsFor(topic).size();
    if (partitionCount == 0) {
      throw new UnknownTopicOrPartitionException("the topic does not exist");
    }
    if (partitionCount > partitions.size()) {
      partitions =
          IntStream.range(0, partitionCount)
              .mapToObj(index -> new TopicPartition(topic, index))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
    }
    return partitions.size();
  }

  /** Returns the end of each partition's committed messages. */
  List<Long> fetchEndOffsets() {
    Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
    return partitions.stream().map(partition -> endOffsets.getOrDefault(partition, 0L)).toList();
  }

  /**
   * Returns the next messages after {@code previousRanges}; a new partition starts at its start.
   */
  Messages readAfter(List<OffsetRange> previousRanges, IntPredicate isPaused) {
    consumer.resume(partitions);
    consumer.pause(
        partitions.stream().filter(partition -> isPaused.test(partition.partition())).toList());
    seekPartitions(previousRanges.stream().map(OffsetRange::endOffset).toList());
    List<List<ConsumerRecord<byte[], byte[]>>> records = createRecordLists(partitions.size());
    long deadlineNanos = System.nanoTime() + BATCH_DURATION.toNanos();
    long byteCount = 0;
    int messageCount = 0;
    while (messageCount < MAX_BATCH_MESSAGE_COUNT
        && byteCount < MAX_BATCH_BYTES
        && deadlineNanos - System.nanoTime() > 0) {
      Duration timeout = Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
      Optional<ConsumerRecords<byte[], byte[]>> polled = pollMessages(timeout);
      if (polled.isEmpty()) {
        break;
      }
      for (ConsumerRecord<byte[], byte[]> record : polled.get()) {
        records.get(record.partition()).add(record);
        byteCount += record.serializedValueSize();
        messageCount++;
      }
    }
    List<OffsetRange> ranges = new ArrayList<>();
    for (TopicPartition partition : partitions) {
      List<ConsumerRecord<byte[], byte[]>> read = records.get(partition.partition());
      long endOffset = consumer.position(partition);
      // Messages that a truncation has removed since cannot be read again by the next reader.
      read.removeIf(record -> record.offset() >= endOffset);
      ranges.add(new OffsetRange(read.isEmpty() ? endOffset : read.getFirst().offset(), endOffset));
    }
    return new Messages(ranges, records);
  }

  /** Returns the messages that the topic retains in {@code ranges}. */
  Messages readRanges(List<OffsetRange> ranges) {
    consumer.resume(partitions);
    seekPartitions(ranges.stream().map(OffsetRange::startOffset).toList());
    List<List<ConsumerRecord<byte[], byte[]>>> records = createRecordLists(ranges.size());
    while (pauseFinishedPartitions(ranges)) {
      for (ConsumerRecord<byte[], byte[]> record :
          pollMessages(BATCH_DURATION).orElse(ConsumerRecords.empty())) {
        OffsetRange range = ranges.get(record.partition());
        if (record.offset() >= range.startOffset() && record.offset() < range.endOffset()) {
          records.get(record.partition()).add(record);
        }
      }
    }
    return new Messages(ranges, records);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    consumer.close();
  }

  /** Returns nothing if a position was outside of its partition, and has been moved. */
  private Optional<ConsumerRecords<byte[], byte[]>> pollMessages(Duration timeout) {
    try {
      return Optional.of(consumer.poll(timeout));
    } catch (OffsetOutOfRangeException e) {
      Map<TopicPartition, OffsetAndMetadata> divergentOffsets =
          e instanceof LogTruncationException truncation ? truncation.divergentOffsets() : Map.of();
      e.offsetOutOfRangePartitions()
          .forEach(
              (partition, offset) -> {
                OffsetAndMetadata divergent = divergentOffsets.get(partition);
                long nextOffset =
                    divergent == null ? findNearestOffset(partition, offset) : divergent.offset();
                consumer.seek(partition, nextOffset);
                lastGap =
                    "partition=%s has lost offset=%d, so messages may be missing; continued at offset=%d"
                        .formatted(partition, offset, nextOffset);
              });
      return Optional.empty();
    }
  }

  private long findNearestOffset(TopicPartition partition, long offset) {
    long startOffset = consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
    return offset < startOffset
        ? startOffset
        : Math.min(offset, fetchEndOffsets().get(partition.partition()));
  }

  /** Returns whether any partition has more messages in its range. */
  private boolean pauseFinishedPartitions(List<OffsetRange> ranges) {
    List<Long> endOffsets = fetchEndOffsets();
    for (TopicPartition partition : partitions) {
      int index = partition.partition();
      if (index >= ranges.size()
          || consumer.position(partition)
              >= Math.min(ranges.get(index).endOffset(), endOffsets.get(index))) {
        consumer.pause(List.of(partition));
      }
    }
    return consumer.paused().size() < partitions.size();
  }

  /** Seeks only where the position differs, because a seek discards prefetched messages. */
  private void seekPartitions(List<Long> offsets) {
    for (TopicPartition partition : partitions) {
      int index = partition.partition();
      if (index >= offsets.size()) {
        consumer.seekToBeginning(List.of(partition));
      } else if (consumer.position(partition) != offsets.get(index)) {
        consumer.seek(partition, offsets.get(index));
      }
    }
  }

  private static List<List<ConsumerRecord<byte[], byte[]>>> createRecordLists(int partitionCount) {
    return Stream.<List<ConsumerRecord<byte[], byte[]>>>generate(ArrayList::new)
        .limit(partitionCount)
        .toList();
  }
}
