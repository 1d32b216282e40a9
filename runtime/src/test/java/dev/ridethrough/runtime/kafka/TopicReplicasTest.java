package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.runtime.node.SystemClock;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The replica counts of the log's topics, while Kafka's brokers come and go. */
@Timeout(90)
class TopicReplicasTest {
  private static final String TOPIC = Topics.CONTROL.topic();

  private EmbeddedKafka kafka;
  private KafkaClientSettings settings;
  private RetryingAdmin admin;

  @BeforeEach
  void startKafka(@TempDir Path directory) throws Exception {
    kafka = new EmbeddedKafka(directory);
    settings = kafka.createSettings();
    admin = new RetryingAdmin(settings);
  }

  @AfterEach
  void stopKafka() {
    admin.close();
    kafka.close();
  }

  @Test
  void restoresThreeReplicasOfATopicThatWasCreatedOnOneBroker() throws Exception {
    assertThat(createControlTopic()).isOne();
    kafka.startBroker(1);
    kafka.startBroker(2);
    try (var _ = new ReplicaReassigner(settings, admin, new SystemClock())) {
      waitUntil(
          () -> describePartition().isr().size() == 3 && !readMinInSyncReplicas().equals("1"));
    }
    assertThat(readMinInSyncReplicas()).isEqualTo("2");
    assertThat(createControlTopic()).isZero();
  }

  @Test
  void acceptsATopicWhileKafkaMovesAReplica() throws Exception {
    kafka.startBroker(1);
    kafka.startBroker(2);
    assertThat(createControlTopic()).isOne();
    reassignToStoppedBroker(List.of(0, 1, 3));
    assertThat(createControlTopic()).isZero();
  }

  @Test
  void acceptsATopicWhileItGetsItsSecondReplica() throws Exception {
    assertThat(createControlTopic()).isOne();
    reassignToStoppedBroker(List.of(0, 1));
    assertThat(createControlTopic()).isZero();
  }

  @Test
  void changesTheLeadersOfAllStalledPartitions() throws Exception {
    kafka.startBroker(1);
    List<String> topics = List.of(TOPIC, Topics.getLedger(new UUID(1, 2)).topic());
    try (var reassigner = new ReplicaReassigner(settings, admin, new SystemClock())) {
      for (String topic : topics) {
        kafka.createTopic(topic, 0, 1);
        reassigner.sampleAppend(new TopicPartition(topic, 0), new CompletableFuture<>());
      }

      waitUntil(
          () -> topics.stream().allMatch(topic -> describePartition(topic).leader().id() == 1));
    }
  }

  /** The last broker is new and stopped, so the reassignment stays in progress. */
  private void reassignToStoppedBroker(List<Integer> brokerIds) throws Exception {
    int replicaCount = describePartition().replicas().size();
    kafka.startBroker(brokerIds.getLast());
    kafka.stopBroker(brokerIds.getLast());
    var change =
        Map.of(new TopicPartition(TOPIC, 0), Optional.of(new NewPartitionReassignment(brokerIds)));
    admin.submitCall(client -> client.alterPartitionReassignments(change).all().get()).join();
    waitUntil(() -> describePartition().replicas().size() > replicaCount);
  }

  private int createControlTopic() {
    return admin
        .submitCall(
            client ->
                new TopicOperations(client)
                    .createTopics(List.of(new TopicSpec(TOPIC, 1, true)), new AtomicInteger()))
        .join();
  }

  private TopicPartitionInfo describePartition() {
    return describePartition(TOPIC);
  }

  private TopicPartitionInfo describePartition(String topic) {
    return admin
        .submitCall(client -> client.describeTopics(List.of(topic)).allTopicNames().get())
        .join()
        .get(topic)
        .partitions()
        .getFirst();
  }

  private String readMinInSyncReplicas() {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
    return admin
        .submitCall(client -> client.describeConfigs(List.of(resource)).all().get())
        .join()
        .get(resource)
        .get("min.insync.replicas")
        .value();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(100);
    }
  }
}
