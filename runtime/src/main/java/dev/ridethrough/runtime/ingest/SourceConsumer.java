package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.gateway.ingest.SourceCheckpoint.OffsetRange;
import dev.ridethrough.runtime.ingest.SourceBatch.Message;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/** Reads offset ranges of a user's topic. It joins no consumer group and commits no offset. */
final class SourceConsumer implements AutoCloseable {
  /** How long a batch collects messages, which bounds the rate of appends. */
  private static final Duration BATCH_DURATION = Duration.ofMillis(100);

  /** Bounds the messages that one poll decompresses after the batch is full. */
  private static final int MAX_POLL_MESSAGE_COUNT = 256;

  private static final Deserializer<Boolean> KEY_PRESENCE_DESERIALIZER = (_, key) -> key != null;

  private final SourceTopic topic;
  private final TopicDescription description;
  private final SourceBatchMemory memory;
  private final KafkaConsumer<Boolean, byte[]> consumer;
  private final Duration stallTimeout;

  /** The consumer's position in each partition that has one, with its leader epoch. */
  private final Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();

  private List<TopicPartition> partitions = List.of();
  private @Nullable String lastGap;
  private boolean hasReadSucceeded;

  /** The duration of the reads since the last one that advanced or had nothing to fetch. */
  private long stalledNanos;

  SourceConsumer(
      KafkaClientSettings settings, SourceTopic topic, int fetchBytes, SourceBatchMemory memory) {
    this.topic = topic;
    this.description = topic.fetchDescription();
    this.memory = memory;
    this.stallTimeout = settings.getRequestTimeout().multipliedBy(2);
    int leaderCount =
        (int) description.partitions().stream().map(TopicPartitionInfo::leader).distinct().count();
    Map<String, Object> properties = settings.createConsumerProperties();
    properties.put("isolation.level", "read_committed");
    // A reset to the start would count the messages of a truncated partition again.
    properties.put("auto.offset.reset", "none");
    properties.put("max.poll.records", MAX_POLL_MESSAGE_COUNT);
    properties.put("fetch.max.bytes", fetchBytes / leaderCount);
    properties.put("max.partition.fetch.bytes", fetchBytes / 4);
    this.consumer = new KafkaConsumer<>(properties, KEY_PRESENCE_DESERIALIZER, memory);
    assignPartitions(description.partitions().size());
  }

  /** Returns the ID that distinguishes the topic from an earlier one of the same name. */
  String getTopicId() {
    return description.topicId().toString();
  }

  /** Returns once the description of the last jump that the loss of messages has forced. */
  @Nullable String takeLastGap() {
    String gap = lastGap;
    lastGap = null;
    return gap;
  }

  /** Returns whether any read has advanced, or has found nothing to fetch. */
  boolean hasReadSucceeded() {
    return hasReadSucceeded;
  }

  /**
   * Returns the next messages after {@code previousRanges}; a new partition starts at its start.
   */
  SourceBatch readAfter(List<OffsetRange> previousRanges, List<Integer> pausedIndexes) {
    long startNanos = System.nanoTime();
    assignPartitions(previousRanges.size());
    List<Long> endOffsets = topic.fetchEndOffsets(partitions, IsolationLevel.READ_UNCOMMITTED);
    for (int index = 0; index < previousRanges.size(); index++) {
      OffsetRange range = previousRanges.get(index);
      seekPartition(partitions.get(index), range.endOffset(), range.leaderEpoch());
    }
    consumer
        .beginningOffsets(partitions.subList(previousRanges.size(), partitions.size()))
        .forEach((partition, offset) -> seekPartition(partition, offset, null));
    consumer.resume(partitions);
    consumer.pause(pausedIndexes.stream().map(partitions::get).toList());
    List<Long> startOffsets = listOffsets(partitions);
    List<List<Message>> records = createRecordLists(partitions.size());
    long deadlineNanos = System.nanoTime() + BATCH_DURATION.toNanos();
    while (!memory.isBatchFull() && deadlineNanos - System.nanoTime() > 0) {
      pollMessages(Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime())), records);
    }

    List<TopicPartition> blockedPartitions = new ArrayList<>();
    boolean hasAdvanced = false;
    for (TopicPartition partition : partitions) {
      long offset = getOffset(partition);
      if (offset != startOffsets.get(partition.partition())) {
        hasAdvanced = true;
      } else if (offset < endOffsets.get(partition.partition())) {
        blockedPartitions.add(partition);
      }
    }
    blockedPartitions.removeAll(consumer.paused());
    List<TopicPartition> transactionPartitions = filterOpenTransactions(blockedPartitions);
    checkStall(!hasAdvanced && transactionPartitions.size() < blockedPartitions.size(), startNanos);

    List<SourceBatch.Partition> reads = new ArrayList<>();
    for (TopicPartition partition : partitions) {
      int index = partition.partition();
      reads.add(
          new SourceBatch.Partition(
              records.get(index),
              getPosition(partition),
              endOffsets.get(index),
              transactionPartitions.contains(partition)));
    }
    refreshDescription();
    return new SourceBatch(reads);
  }

  /** Returns the messages that the topic now has in {@code ranges}. */
  SourceBatch readRanges(List<OffsetRange> ranges) {
    assignPartitions(ranges.size());
    List<Long> endOffsets = topic.fetchEndOffsets(partitions, IsolationLevel.READ_COMMITTED);
    // A poll fails if any partition has no position, also a paused one.
    consumer.seekToBeginning(partitions);
    positions.clear();
    consumer.pause(partitions);
    List<TopicPartition> unfinished = new ArrayList<>(partitions.subList(0, ranges.size()));
    unfinished.forEach(
        partition ->
            seekPartition(partition, ranges.get(partition.partition()).startOffset(), null));
    consumer.resume(unfinished);
    List<List<Message>> records = createRecordLists(ranges.size());
    while (true) {
      for (TopicPartition partition : List.copyOf(unfinished)) {
        int index = partition.partition();
        long endOffset = ranges.get(index).endOffset();
        if (getOffset(partition) >= Math.min(endOffset, endOffsets.get(index))) {
          discardMessagesFrom(endOffset, records.get(index));
          consumer.pause(List.of(partition));
          unfinished.remove(partition);
        }
      }
      if (unfinished.isEmpty()) {
        break;
      }
      long startNanos = System.nanoTime();
      List<Long> startOffsets = listOffsets(unfinished);
      memory.resumeFixedBatch();
      pollMessages(BATCH_DURATION, records);
      checkStall(listOffsets(unfinished).equals(startOffsets), startNanos);
    }
    List<SourceBatch.Partition> reads = new ArrayList<>();
    for (int index = 0; index < ranges.size(); index++) {
      long offset = Math.min(getOffset(partitions.get(index)), ranges.get(index).endOffset());
      reads.add(
          new SourceBatch.Partition(
              records.get(index), new OffsetAndMetadata(offset), endOffsets.get(index), false));
    }
    refreshDescription();
    return new SourceBatch(reads);
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  /** Follows each read, which may already have applied this topic's offsets to its successor. */
  private void refreshDescription() {
    TopicDescription current = topic.fetchDescription();
    if (!current.topicId().equals(description.topicId())) {
      throw new IllegalStateException("the topic was created again, and is read from its start");
    }
    assignPartitions(current.partitions().size());
  }

  /** The count only grows, since a lower one comes from a broker with old metadata. */
  private void assignPartitions(int partitionCount) {
    if (partitionCount > partitions.size()) {
      partitions =
          IntStream.range(0, partitionCount)
              .mapToObj(index -> new TopicPartition(description.name(), index))
              .toList();
      consumer.assign(partitions);
    }
  }

  /** Appends to {@code records}, which is indexed by partition, and updates the positions. */
  private void pollMessages(Duration timeout, List<List<Message>> records) {
    ConsumerRecords<Boolean, byte[]> polled;
    try {
      polled = consumer.poll(timeout);
    } catch (OffsetOutOfRangeException e) {
      skipLostOffsets(e);
      e.partitions()
          .forEach(
              partition ->
                  discardMessagesFrom(getOffset(partition), records.get(partition.partition())));
      return;
    }
    if (!polled.nextOffsets().keySet().containsAll(polled.partitions())) {
      throw new IllegalStateException("one of interceptor.classes drops the records' nextOffsets");
    }
    // An empty fetch repeats the offset without its leader epoch.
    polled
        .nextOffsets()
        .forEach(
            (partition, next) ->
                positions.merge(
                    partition, next, (old, _) -> old.offset() == next.offset() ? old : next));
    for (TopicPartition partition : polled.partitions()) {
      for (ConsumerRecord<Boolean, byte[]> record : polled.records(partition)) {
        byte[] value =
            record.serializedValueSize() == ConsumerRecord.NULL_SIZE
                ? memory.addAbsentValue()
                : record.value();
        if (value == null) {
          seekPartition(partition, record.offset(), record.leaderEpoch().orElse(null));
          break;
        }
        records
            .get(partition.partition())
            .add(new Message(record.partition(), record.offset(), value));
      }
    }
  }

  private void discardMessagesFrom(long offset, List<Message> records) {
    while (!records.isEmpty() && records.getLast().offset() >= offset) {
      memory.releaseMessage(records.removeLast().value());
    }
  }

  private void skipLostOffsets(OffsetOutOfRangeException cause) {
    Map<TopicPartition, OffsetAndMetadata> divergentOffsets =
        cause instanceof LogTruncationException truncation
            ? truncation.divergentOffsets()
            : Map.of();
    cause
        .offsetOutOfRangePartitions()
        .forEach(
            (partition, offset) -> {
              OffsetAndMetadata divergent = divergentOffsets.get(partition);
              long nextOffset =
                  divergent == null ? findNearestOffset(partition, offset) : divergent.offset();
              positions.remove(partition);
              seekPartition(partition, nextOffset, null);
              lastGap =
                  "partition=%s has lost offset=%d, so messages may be missing; continued at offset=%d"
                      .formatted(partition, offset, nextOffset);
            });
  }

  private long findNearestOffset(TopicPartition partition, long offset) {
    List<TopicPartition> selection = List.of(partition);
    long startOffset = consumer.beginningOffsets(selection).getOrDefault(partition, 0L);
    long endOffset = topic.fetchEndOffsets(selection, IsolationLevel.READ_COMMITTED).getFirst();
    return Math.max(startOffset, Math.min(offset, endOffset));
  }

  /** Returns those of {@code blockedPartitions} whose unread offsets are not stable yet. */
  private List<TopicPartition> filterOpenTransactions(List<TopicPartition> blockedPartitions) {
    List<Long> stableOffsets =
        topic.fetchEndOffsets(blockedPartitions, IsolationLevel.READ_COMMITTED);
    return IntStream.range(0, blockedPartitions.size())
        .filter(index -> getOffset(blockedPartitions.get(index)) >= stableOffsets.get(index))
        .mapToObj(blockedPartitions::get)
        .toList();
  }

  /** The consumer repeats a fetch that times out without reporting it. */
  private void checkStall(boolean isStalled, long startNanos) {
    hasReadSucceeded |= !isStalled;
    stalledNanos = isStalled ? stalledNanos + System.nanoTime() - startNanos : 0;
    if (isStalled && memory.findRefusal() != null) {
      throw new IllegalStateException(memory.findRefusal());
    }
    if (stalledNanos > stallTimeout.toNanos()) {
      throw new TimeoutException(
          "the topic has unread messages, but no fetch has completed in %d ms"
              .formatted(stallTimeout.toMillis()));
    }
  }

  /** Seeks only if the position differs, because a seek discards prefetched messages. */
  private void seekPartition(TopicPartition partition, long offset, @Nullable Integer leaderEpoch) {
    if (!positions.containsKey(partition) || getOffset(partition) != offset) {
      OffsetAndMetadata position =
          new OffsetAndMetadata(offset, Optional.ofNullable(leaderEpoch), "");
      consumer.seek(partition, position);
      positions.put(partition, position);
    }
  }

  private OffsetAndMetadata getPosition(TopicPartition partition) {
    return Objects.requireNonNull(positions.get(partition));
  }

  private long getOffset(TopicPartition partition) {
    return getPosition(partition).offset();
  }

  private List<Long> listOffsets(List<TopicPartition> selection) {
    return selection.stream().map(this::getOffset).toList();
  }

  private static List<List<Message>> createRecordLists(int partitionCount) {
    return Stream.<List<Message>>generate(ArrayList::new).limit(partitionCount).toList();
  }
}
