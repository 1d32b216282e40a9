package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.runtime.kafka.EmbeddedKafka;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A Kafka for each subclass, and a topic name, a producer and a table for each test. */
@Timeout(180)
abstract class TableTopicFixture {
  static final Map<String, String> EAGER_COMPACTION =
      Map.of(
          "cleanup.policy",
          "compact",
          "delete.retention.ms",
          "1",
          "segment.ms",
          "1",
          "min.cleanable.dirty.ratio",
          "0");

  @TempDir static Path directory;
  static EmbeddedKafka kafka;
  static Admin admin;

  final String name = "table-" + UUID.randomUUID();
  KafkaProducer<byte[], byte[]> producer;
  TableReaderFixture table;
  long timestamp = System.currentTimeMillis();

  @BeforeAll
  static void startKafka() throws IOException {
    kafka =
        new EmbeddedKafka(
            directory,
            """
            log.cleaner.backoff.ms=100
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            allow.everyone.if.no.acl.found=true
            """);
    admin = Admin.create(kafka.createSettings().createAdminProperties());
  }

  @AfterAll
  static void stopKafka() {
    admin.close();
    kafka.close();
  }

  @BeforeEach
  void openClients() {
    producer =
        new KafkaProducer<>(
            kafka.createSettings().createProducerProperties(Map.of("linger.ms", 0)));
    table = new TableReaderFixture(kafka.createSettings(), name);
  }

  @AfterEach
  void closeClients() {
    table.close();
    producer.close();
  }

  void createTopic(int partitionCount, Map<String, String> configs) throws Exception {
    admin
        .createTopics(List.of(new NewTopic(name, partitionCount, (short) 1).configs(configs)))
        .all()
        .get();
  }

  /** Writes meter 2 until the topic has no message of meter 1. */
  void deleteAndCompactFirstMeter() throws Exception {
    compactUpTo(sendValue(0, 1, null));
  }

  /** Writes meter 2 until the topic has no message up to {@code tombstoneOffset}. */
  void compactUpTo(long tombstoneOffset) throws Exception {
    compactBetween(0, tombstoneOffset);
  }

  /** The same for the messages from {@code startOffset} on. */
  void compactBetween(long startOffset, long tombstoneOffset) throws Exception {
    Map<String, Object> properties = new HashMap<>(kafka.createSettings().createAdminProperties());
    properties.put("auto.offset.reset", "earliest");
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(name, 0)));
      do {
        timestamp = System.currentTimeMillis();
        sendRow(0, 2, 1);
        Thread.sleep(50);
        consumer.seek(new TopicPartition(name, 0), startOffset);
      } while (pollNextOffset(consumer) <= tombstoneOffset);
    }
  }

  /** Has the effect of a retention on partition 0. */
  void deleteMessagesBefore(long offset) throws Exception {
    admin
        .deleteRecords(Map.of(new TopicPartition(name, 0), RecordsToDelete.beforeOffset(offset)))
        .all()
        .get();
  }

  /** A poll returns no message if its segment has only a transaction marker. */
  private static long pollNextOffset(KafkaConsumer<String, String> consumer) {
    while (true) {
      var messages = consumer.poll(Duration.ofMinutes(1));
      if (!messages.isEmpty()) {
        return messages.iterator().next().offset();
      }
    }
  }

  void sendRow(Integer partitionIndex, long meterId, long feederId) throws Exception {
    sendValue(partitionIndex, meterId, formatRow(meterId, feederId));
  }

  static String formatRow(long meterId, long feederId) {
    return "{\"meter_id\": %d, \"feeder_id\": %d}".formatted(meterId, feederId);
  }

  /** Returns a producer whose open transaction has one message, in partition 0. */
  KafkaProducer<byte[], byte[]> openTransaction(String transactionalId, long meterId, String value)
      throws Exception {
    Map<String, Object> properties =
        Map.of("transactional.id", transactionalId, "transaction.timeout.ms", 600_000);
    var open =
        new KafkaProducer<byte[], byte[]>(
            kafka.createSettings().createProducerProperties(properties));
    open.initTransactions();
    open.beginTransaction();
    open.send(createMessage(0, meterId, value)).get();
    return open;
  }

  /** Returns the message's offset. */
  long sendValue(Integer partitionIndex, long meterId, String value) throws Exception {
    return producer.send(createMessage(partitionIndex, meterId, value)).get().offset();
  }

  ProducerRecord<byte[], byte[]> createMessage(Integer partitionIndex, long meterId, String value) {
    byte[] key = Long.toString(meterId).getBytes(UTF_8);
    return new ProducerRecord<>(
        name, partitionIndex, timestamp++, key, value == null ? null : value.getBytes(UTF_8));
  }
}
