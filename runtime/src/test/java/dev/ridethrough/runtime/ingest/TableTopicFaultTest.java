package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.runtime.kafka.EmbeddedKafka;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults of a table's topic that need several brokers or an authorizer. */
@Timeout(180)
class TableTopicFaultTest {
  private static final Map<String, String> EAGER_COMPACTION =
      Map.of(
          "cleanup.policy", "compact",
          "delete.retention.ms", "1",
          "segment.ms", "1",
          "min.cleanable.dirty.ratio", "0");

  @TempDir private static Path directory;
  private static EmbeddedKafka kafka;
  private static Admin admin;

  private final String name = "table-" + UUID.randomUUID();
  private KafkaProducer<byte[], byte[]> producer;
  private TableReaderFixture table;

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
    kafka.startBroker(1);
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

  /** The supervisor reports the reader's failure as {@code table_error}. */
  @Test
  void reportsAPartitionWithoutALeaderWhileAnotherIsRead() throws Exception {
    kafka.startBroker(2);
    createTopic(Map.of(0, List.of(0), 1, List.of(2)), Map.of());
    sendRow(1, 1);
    table.readUntilRows(Map.of(1L, 1L));
    table.readUntil(() -> table.reader.isHealthy());

    kafka.stopBroker(2);
    table.readUntil(() -> table.reader.hasFailure());
    sendRow(0, 2);
    table.readUntilRows(Map.of(1L, 1L, 2L, 1L));
    assertThat(table.reader.isHealthy()).isFalse();

    // The first reader may keep the error of its last fetch, which depends on the timing.
    table.readUntil(
        () -> {
          if (hasFailure("partition=1 has no reachable leader")) {
            return true;
          }
          if (table.reader.hasFailure()) {
            table.restartReader();
          }
          return false;
        });
  }

  @Test
  void reloadsAfterCompactionByDefaultIfAFollowerConfirmsTheGap() throws Exception {
    compactDuringOutage(List.of(0, 1));

    table.readUntilRows(Map.of(2L, 1L));
  }

  @Test
  void pausesAfterCompactionByDefaultIfNoFollowerConfirmsTheGap() throws Exception {
    compactDuringOutage(List.of(0));

    table.readUntil(() -> hasFailure("no follower confirms"));
    assertThat(table.getRows()).isEqualTo(Map.of(1L, 1L));

    table.updateSettings("compacted: true");
    table.readUntilRows(Map.of(2L, 1L));
  }

  @Test
  void excludesNoMissedDeletionAfterALeaderChange() throws Exception {
    try (var client = createReplicatedTopicAndClient()) {
      var check = new CompactionCheck(new TopicConnection(kafka.createSettings(), client), 1);
      int startEpoch = client.getLeaderEpoch(0);
      assertThat(check.excludesMissedDeletions()).isTrue();

      admin
          .alterPartitionReassignments(
              Map.of(
                  new TopicPartition(name, 0),
                  Optional.of(new NewPartitionReassignment(List.of(0)))))
          .all()
          .get();
      pollUntil(client, () -> client.getLeaderEpoch(0) > startEpoch);

      assertThat(check.excludesMissedDeletions()).isFalse();
    }
  }

  @Test
  void excludesNoMissedDeletionIfTheRetentionIsUnreadable() throws Exception {
    try (var client = createReplicatedTopicAndClient()) {
      var connection = new TopicConnection(kafka.createSettings(), client);
      var check = new CompactionCheck(connection, 1);
      assertThat(check.excludesMissedDeletions()).isTrue();

      admin.createAcls(List.of(createAcl(AclOperation.ALL, AclPermissionType.ALLOW))).all().get();
      admin
          .createAcls(List.of(createAcl(AclOperation.DESCRIBE_CONFIGS, AclPermissionType.DENY)))
          .all()
          .get();

      // Each broker applies the ACL asynchronously. The retention is a day, so it cannot elapse.
      pollUntil(client, () -> !check.excludesMissedDeletions());
      pollUntil(client, () -> !new CompactionCheck(connection, 1).excludesMissedDeletions());
    }
  }

  private boolean hasFailure(String expectedText) {
    return table.reader.hasFailure()
        && table.reader.describeFailure(table.topic).contains(expectedText);
  }

  /** Loads meter 1, deletes it, and writes meter 2 until the leader has removed the tombstone. */
  private void compactDuringOutage(List<Integer> brokerIds) throws Exception {
    createTopic(Map.of(0, brokerIds), EAGER_COMPACTION);
    sendRow(0, 1);
    table.readUntilRows(Map.of(1L, 1L));
    table.restartReader();

    long tombstoneOffset = sendValue(0, 1, null);
    Map<String, Object> properties = new HashMap<>(kafka.createSettings().createAdminProperties());
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(name, 0)));
      do {
        sendRow(0, 2);
        Thread.sleep(50);
        consumer.seekToBeginning(consumer.assignment());
      } while (consumer.poll(Duration.ofMinutes(1)).iterator().next().offset() <= tombstoneOffset);
    }
  }

  /** Broker 1 is the leader. Both brokers have the topic once they have replicated its message. */
  private SourceClient<SourceFetcher.Fetch> createReplicatedTopicAndClient() throws Exception {
    createTopic(Map.of(0, List.of(1, 0)), Map.of("cleanup.policy", "compact"));
    sendRow(0, 1);
    var client =
        new SourceClient<SourceFetcher.Fetch>(
            kafka.createSettings(), name, new MemoryPool(1 << 20).createReservation("responses"));
    pollUntil(client, () -> client.getLeaderEpoch(0) >= 0);
    return client;
  }

  private static void pollUntil(SourceClient<?> client, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout after 60 s").isNegative();
      client.pollResponses(Duration.ofMillis(50));
    }
  }

  private AclBinding createAcl(AclOperation operation, AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL),
        new AccessControlEntry("User:*", "*", operation, permission));
  }

  private void createTopic(
      Map<Integer, List<Integer>> brokerIdsByPartition, Map<String, String> configs)
      throws Exception {
    admin
        .createTopics(List.of(new NewTopic(name, brokerIdsByPartition).configs(configs)))
        .all()
        .get();
  }

  private void sendRow(int partitionIndex, long meterId) throws Exception {
    String value = "{\"meter_id\": %d, \"feeder_id\": 1}".formatted(meterId);
    sendValue(partitionIndex, meterId, value.getBytes(UTF_8));
  }

  /** Returns the message's offset. */
  private long sendValue(int partitionIndex, long meterId, byte[] value) throws Exception {
    byte[] key = Long.toString(meterId).getBytes(UTF_8);
    return producer.send(new ProducerRecord<>(name, partitionIndex, key, value)).get().offset();
  }
}
