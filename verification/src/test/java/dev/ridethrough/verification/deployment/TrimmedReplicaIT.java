package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** An old leader returns after its successor has trimmed the offset at which their logs diverge. */
class TrimmedReplicaIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Each leader appends one batch at the same offset, and the first record is trimmed. */
  private record Divergence(String topic, int oldRecordCount, int newRecordCount) {}

  private static final List<Divergence> DIVERGENCES =
      List.of(
          new Divergence("inside-new-batch", 1, 4),
          new Divergence("inside-old-batch", 4, 1),
          new Divergence("inside-both-batches", 4, 4),
          new Divergence("inside-neither-batch", 1, 1));
  private static final List<String> TOPICS = DIVERGENCES.stream().map(Divergence::topic).toList();
  private static final long DIVERGING_OFFSET = 2;

  @Test
  void returnsOldLeaderToInSyncReplicas() throws Exception {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(0, 3, 0, 3));
        Admin admin = createAdmin(cluster)) {
      var assignment = Map.of(0, List.of(0, 1, 2));
      var topics = TOPICS.stream().map(topic -> new NewTopic(topic, assignment)).toList();
      admin.createTopics(topics).all().get();
      killLeaderWithUnreplicatedBatches(cluster);
      waitForInSyncCount(admin, 2);

      try (var producer = createProducer(cluster.getNode("broker-1"), "all")) {
        for (Divergence divergence : DIVERGENCES) {
          appendAndTrimBatch(admin, producer, divergence);
        }
      }
      cluster.startNode("broker-0");
      waitForInSyncCount(admin, 3);

      // Without broker-2, an acknowledgement requires that broker-0 has fetched the record.
      cluster.killNode("broker-2");
      try (var producer = createProducer(cluster.getNode("broker-1"), "all")) {
        for (Divergence divergence : DIVERGENCES) {
          assertThat(appendBatch(producer, divergence.topic, 1))
              .isGreaterThan(DIVERGING_OFFSET + divergence.newRecordCount);
        }
      }
    }
  }

  private static void killLeaderWithUnreplicatedBatches(LocalCluster cluster) throws Exception {
    Node leader = cluster.getNode("broker-0");
    List<Node> followers = List.of(cluster.getNode("broker-1"), cluster.getNode("broker-2"));
    try (var replicatedProducer = createProducer(leader, "all");
        var producer = createProducer(leader, "1")) {
      for (String topic : TOPICS) {
        appendBatch(replicatedProducer, topic, 1);
        assertThat(producer.partitionsFor(topic).getFirst().leader().id()).isZero();
      }
      cluster.pauseNodes(followers);
      // A pending fetch may carry offset 1 to the followers, but no later one.
      for (String topic : TOPICS) {
        appendBatch(producer, topic, 1);
      }
      for (Divergence divergence : DIVERGENCES) {
        assertThat(appendBatch(producer, divergence.topic, divergence.oldRecordCount))
            .isEqualTo(DIVERGING_OFFSET);
      }
    }
    cluster.killNode(leader.id());
    cluster.resumeNodes(followers);
  }

  private static void appendAndTrimBatch(
      Admin admin, KafkaProducer<String, String> producer, Divergence divergence) throws Exception {
    TopicPartition partition = new TopicPartition(divergence.topic, 0);
    var latest = admin.listOffsets(Map.of(partition, OffsetSpec.latest()));
    if (latest.partitionResult(partition).get().offset() < DIVERGING_OFFSET) {
      appendBatch(producer, divergence.topic, 1);
    }
    assertThat(appendBatch(producer, divergence.topic, divergence.newRecordCount))
        .isEqualTo(DIVERGING_OFFSET);
    appendBatch(producer, divergence.topic, 1);
    var deletion = Map.of(partition, RecordsToDelete.beforeOffset(DIVERGING_OFFSET + 1));
    admin.deleteRecords(deletion).all().get();
  }

  private static void waitForInSyncCount(Admin admin, int expectedCount) {
    for (String topic : TOPICS) {
      Waits.waitUntil(
          "%d in-sync replicas of topic=%s".formatted(expectedCount, topic),
          TIMEOUT,
          () -> countInSyncReplicas(admin, topic) == expectedCount);
    }
  }

  private static int countInSyncReplicas(Admin admin, String topic) {
    var descriptions = admin.describeTopics(List.of(topic)).allTopicNames().toCompletionStage();
    return descriptions.toCompletableFuture().join().values().stream()
        .mapToInt(description -> description.partitions().getFirst().isr().size())
        .sum();
  }

  /** Returns the offset of the batch's first record. */
  private static long appendBatch(
      KafkaProducer<String, String> producer, String topic, int recordCount)
      throws ExecutionException, InterruptedException {
    var acknowledgements =
        IntStream.range(0, recordCount)
            .mapToObj(_ -> producer.send(new ProducerRecord<>(topic, "value")))
            .toList();
    producer.flush();
    return acknowledgements.getFirst().get().offset();
  }

  private static Admin createAdmin(LocalCluster cluster) {
    return Admin.create(
        Map.of("bootstrap.servers", cluster.getBootstrapServers(), "request.timeout.ms", 2000));
  }

  /** With this {@code linger.ms}, only {@code flush} ends a batch. */
  private static KafkaProducer<String, String> createProducer(Node broker, String acks) {
    Map<String, Object> properties =
        Map.ofEntries(
            Map.entry("bootstrap.servers", broker.url().getAuthority()),
            Map.entry("acks", acks),
            Map.entry("enable.idempotence", false),
            Map.entry("linger.ms", 10_000),
            Map.entry("request.timeout.ms", 10_000),
            Map.entry("delivery.timeout.ms", (int) TIMEOUT.toMillis()));
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }
}
