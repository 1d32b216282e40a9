package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.entry.TopicIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.apache.kafka.clients.NodeApiVersions;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class SourceClientTest {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final SequencedMap<Integer, SourcePosition> POSITIONS =
      new TreeMap<>(Map.of(0, new SourcePosition(0, null)));

  private static EmbeddedKafka kafka;

  @BeforeAll
  static void startKafka(@TempDir Path directory) throws IOException {
    kafka = new EmbeddedKafka(directory);
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  @ParameterizedTest
  @CsvSource({
    "metadata.max.age.ms, metadata.max.idle.ms",
    "retry.backoff.ms, retry.backoff.max.ms"
  })
  void findsAnAddedPartitionInSpiteOfLongIntervalsInTheProperties(String key, String secondKey)
      throws Exception {
    try (var client = createClient(key, Map.of(key, "180000", secondKey, "180000"))) {
      addPartition(key);
      long deadlineNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();
      while (client.findTopic().partitionCount() == 1 && System.nanoTime() - deadlineNanos < 0) {
        client.pollResponses(POLL_TIMEOUT);
      }

      assertThat(client.findTopic().partitionCount()).isEqualTo(2);
    }
  }

  /** Without a poll, the client does not refresh its metadata. */
  @Test
  void dropsAnEmptyResponseWhileExpiredMetadataHidesAPartition() throws Exception {
    try (var client = createClient("expired", Map.of())) {
      sendFetch(client, 1);
      addPartition("expired");
      Thread.sleep(500);

      assertThat(waitForResponse(client).partitions()).isEmpty();
      sendFetch(client, 2);
      assertThat(waitForResponse(client).partitions()).hasSize(1);
    }
  }

  @Test
  void allowsTimeForATieredReadOnlyWithABacklog() throws Exception {
    try (var client = createClient("tiered", Map.of())) {
      SourceClient.Topic topic = client.findTopic();

      assertThat(client.buildFetch(topic, POSITIONS, createOptions(true, 1)).build().maxWait())
          .isGreaterThanOrEqualTo(500);
      assertThat(client.buildFetch(topic, POSITIONS, createOptions(false, 1)).build().maxWait())
          .isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"AAAAAAAAAAAAAAAAAAAAAA, 13", "cmlkZXRocm91Z2gtdGVzdA, 12"})
  void refusesAKafkaThatDoesNotFetchByTopicId(String topicId, short maxFetchVersion) {
    var topic = new SourceClient.Topic(new TopicIdentity("cluster", topicId), 1, 1);
    var versions = NodeApiVersions.create(ApiKeys.FETCH.id, (short) 4, maxFetchVersion);

    assertThatThrownBy(() -> SourceClient.checkTopicIds(topic, versions))
        .hasMessageContaining("Kafka 3.1");
  }

  /** A broker that waited for half of this timeout would fail the test. */
  private static SourceClient.FetchOptions createOptions(boolean hasBacklog, int partitionCount) {
    return new SourceClient.FetchOptions(
        1 << 20,
        Duration.ofMinutes(10),
        hasBacklog,
        partitionCount,
        false,
        IsolationLevel.READ_COMMITTED);
  }

  private static void sendFetch(SourceClient<String> client, int partitionCount) {
    Node leader = client.findLeader(0);
    while (leader == null || !client.canSend(leader)) {
      client.pollResponses(POLL_TIMEOUT);
      leader = client.findLeader(0);
    }
    client.sendFetch(
        leader, client.findTopic(), POSITIONS, createOptions(true, partitionCount), "");
  }

  private static SourceClient.Response<String> waitForResponse(SourceClient<String> client) {
    List<SourceClient.Response<String>> responses = client.pollResponses(Duration.ofMinutes(1));
    assertThat(responses).hasSize(1);
    assertThat(responses.getFirst().failure()).isNull();
    return responses.getFirst();
  }

  private static SourceClient<String> createClient(String topic, Map<String, String> overrides)
      throws Exception {
    kafka.createTopic(topic, 0);
    try (var producer = createProducer()) {
      assertThat(producer.partitionsFor(topic)).hasSize(1);
    }
    Map<String, Object> properties = new HashMap<>(kafka.createSettings().createAdminProperties());
    properties.putAll(overrides);
    SourceClient<String> client =
        new SourceClient<>(
            new KafkaClientSettings(properties),
            topic,
            new MemoryPool(1 << 30).createReservation("source", 1));
    while (client.findTopic() == null) {
      client.pollResponses(POLL_TIMEOUT);
    }
    return client;
  }

  private static void addPartition(String topic) throws Exception {
    try (Admin admin = Admin.create(kafka.createSettings().createAdminProperties());
        var producer = createProducer()) {
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      producer.send(new ProducerRecord<>(topic, 1, null, new byte[1])).get();
    }
  }

  private static KafkaProducer<byte[], byte[]> createProducer() {
    return new KafkaProducer<>(kafka.createSettings().createProducerProperties(Map.of()));
  }
}
