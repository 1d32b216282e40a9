package dev.ridethrough.migration;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Header;

/** Reads a log through Kafka's public clients, and writes nothing to Kafka. */
final class KafkaSourceLog implements SourceLog, AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final String CONFIRMED_TIME_KEY = "confirmed_time";
  private static final long CONFIRMED_TIME_TOLERANCE_MILLIS = 60_000;

  private final KafkaClientSettings settings;
  private final Admin admin;

  KafkaSourceLog(KafkaClientSettings connection) {
    try {
      settings = connection.raiseTimeouts(REQUEST_TIMEOUT).selectVerifiedServer();
      admin = Admin.create(settings.createAdminProperties());
    } catch (KafkaException cause) {
      throw new ConfigurationException(
          "cannot connect to Kafka: " + KafkaErrors.describeCauses(cause), cause);
    }
  }

  @Override
  public List<Range> listRanges(String topic) {
    try {
      TopicDescription description =
          Objects.requireNonNull(
              awaitResult(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic));
      return IntStream.range(0, description.partitions().size())
          .mapToObj(
              index ->
                  new Range(
                      new LogPartition(topic, index),
                      description.topicId().toString(),
                      fetchOffset(new TopicPartition(topic, index), OffsetSpec.earliest()),
                      fetchOffset(new TopicPartition(topic, index), OffsetSpec.latest())))
          .toList();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof UnknownTopicOrPartitionException) {
        return List.of();
      }
      throw new ConfigurationException(
          "cannot read the offsets of topic=%s from Kafka: %s"
              .formatted(topic, failure.getMessage()),
          failure);
    }
  }

  @Override
  public void readRecords(Range range, Consumer<List<LogRecord>> consumer) {
    Map<String, Object> properties = settings.createConsumerProperties();
    properties.put("auto.offset.reset", "none");
    properties.put("check.crcs", true);
    properties.put("max.poll.records", 4_096);
    properties.put("max.partition.fetch.bytes", 4 << 20);
    try (KafkaConsumer<byte[], byte[]> client = new KafkaConsumer<>(properties)) {
      TopicPartition partition =
          new TopicPartition(range.partition().topic(), range.partition().index());
      client.assign(List.of(partition));
      client.seek(partition, range.startOffset());
      for (Range rest = range; rest.startOffset() < rest.endOffset(); ) {
        List<LogRecord> records = pollRecords(client, rest);
        consumer.accept(records);
        rest = rest.withStartOffset(records.getLast().offset() + 1);
      }
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private long fetchOffset(TopicPartition partition, OffsetSpec position) {
    return awaitResult(admin.listOffsets(Map.of(partition, position)).partitionResult(partition))
        .offset();
  }

  private static <T> T awaitResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }

  /** Kafka's checksum does not cover a batch's offset, so a gap means corruption. */
  private static List<LogRecord> pollRecords(KafkaConsumer<byte[], byte[]> client, Range range) {
    List<LogRecord> records = new ArrayList<>();
    try {
      for (ConsumerRecord<byte[], byte[]> record : client.poll(REQUEST_TIMEOUT.multipliedBy(2))) {
        long expectedOffset = range.startOffset() + records.size();
        if (expectedOffset == range.endOffset()) {
          break;
        }
        if (record.offset() != expectedOffset) {
          throw createReadFailure(
              range, expectedOffset, "Kafka returned offset=" + record.offset());
        }
        if (record.serializedValueSize() <= 0
            || record.serializedValueSize() > Log.MAX_RECORD_BYTES) {
          throw createReadFailure(
              range, expectedOffset, "its value has length=" + record.serializedValueSize());
        }
        records.add(new LogRecord(record.offset(), selectTimestamp(record), record.value()));
      }
    } catch (KafkaException cause) {
      throw createReadFailure(range, range.startOffset(), KafkaErrors.describeCauses(cause));
    }
    if (records.isEmpty()) {
      throw createReadFailure(range, range.startOffset(), "Kafka returned no record in time");
    }
    return records;
  }

  /**
   * A gateway's confirmed time replaces an append time that is far behind, and would expire
   * results.
   */
  static long selectTimestamp(ConsumerRecord<?, ?> record) {
    Header header = record.headers().lastHeader(CONFIRMED_TIME_KEY);
    long confirmedMillis =
        header == null ? record.timestamp() : ByteBuffer.wrap(header.value()).getLong();
    return confirmedMillis - record.timestamp() > CONFIRMED_TIME_TOLERANCE_MILLIS
        ? confirmedMillis
        : record.timestamp();
  }

  private static ConfigurationException createReadFailure(Range range, long offset, String cause) {
    return new ConfigurationException(
        ("cannot read offset=%d of %s: %s; if the leader's replica is corrupt, stop that Kafka"
                + " broker, and repeat the import")
            .formatted(offset, range.formatName(), cause));
  }
}
