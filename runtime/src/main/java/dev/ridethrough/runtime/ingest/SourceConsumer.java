package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.ingest.SourceCheckpoint.OffsetRange;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Reads offset ranges of a user's topic. It joins no consumer group and commits no offset. */
final class SourceConsumer implements AutoCloseable {
  private static final int MAX_BATCH_MESSAGE_COUNT = 50_000;
  private static final int MAX_BATCH_BYTES = 8 << 20;

  /** How long a batch collects messages, which bounds the rate of appends. */
  private static final Duration BATCH_DURATION = Duration.ofMillis(100);

  private static final int API_TIMEOUT_MILLIS = 10_000;

  /** The messages in {@code ranges}. Both lists are indexed by partition. */
  record Messages(List<OffsetRange> ranges, List<List<ConsumerRecord<byte[], byte[]>>> records) {}

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final String topic;
  private List<TopicPartition> partitions = List.of();

  SourceConsumer(KafkaClientSettings settings, String topic) {
    Map<String, Object> properties = settings.createConsumerProperties();
    properties.put("isolation.level", "read_committed");
    properties.put("max.poll.records", MAX_BATCH_MESSAGE_COUNT);
    properties.put("fetch.max.bytes", MAX_BATCH_BYTES);
    properties.put("max.partition.fetch.bytes", MAX_BATCH_BYTES / 4);
    properties.put("default.api.timeout.ms", API_TIMEOUT_MILLIS);
    // One second suits the log's brokers, but not a distant cluster.
    properties.put("request.timeout.ms", API_TIMEOUT_MILLIS / 3);
    this.consumer = new KafkaConsumer<>(properties);
    this.topic = topic;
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
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(timeout)) {
        records.get(record.partition()).add(record);
        byteCount += record.serializedValueSize();
        messageCount++;
      }
    }
    List<OffsetRange> ranges = new ArrayList<>();
    for (TopicPartition partition : partitions) {
      List<ConsumerRecord<byte[], byte[]>> read = records.get(partition.partition());
      long endOffset = consumer.position(partition);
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
      ConsumerRecords<byte[], byte[]> polled = consumer.poll(BATCH_DURATION);
      for (ConsumerRecord<byte[], byte[]> record : polled) {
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
    consumer.close();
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
