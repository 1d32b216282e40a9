package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Faults of a table's topic that need several brokers or an authorizer. */
class TableTopicFaultTest extends TableTopicFixture {
  @BeforeAll
  static void startSecondBroker() throws IOException {
    kafka.startBroker(1);
  }

  /** The supervisor reports the reader's failure as {@code table_error}. */
  @Test
  void reportsAPartitionWithoutALeaderWhileAnotherIsRead() throws Exception {
    kafka.startBroker(2);
    createTopic(Map.of(0, List.of(0), 1, List.of(2)), Map.of());
    sendRow(1, 1, 1);
    table.readUntilRows(Map.of(1L, 1L));
    table.readUntil(() -> table.reader.isHealthy());

    kafka.stopBroker(2);
    table.readUntil(() -> table.reader.hasFailure());
    sendRow(0, 2, 1);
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

  /**
   * The leader has removed a row and its tombstone, and the follower has both. The tombstone's
   * batch remains, so only the row is in a gap between the leader's batches.
   */
  @Test
  void loadsNoDeletedRowFromAFollowerThatHasNotCompacted() throws Exception {
    kafka.startBroker(3, "log.cleaner.backoff.ms=3600000");
    createTopic(Map.of(0, List.of(0, 3)), EAGER_COMPACTION);
    sendRow(0, 5, 1);
    timestamp += 10;
    sendRow(0, 1, 1);
    timestamp += 10;
    try (var batchProducer =
        new KafkaProducer<byte[], byte[]>(
            kafka.createSettings().createProducerProperties(Map.of("linger.ms", 10_000)))) {
      var tombstone = batchProducer.send(createMessage(0, 1, null));
      var _ = batchProducer.send(createMessage(0, 3, formatRow(3, 1)));
      batchProducer.flush();
      compactBetween(1, tombstone.get().offset());
    }

    table.readUntil(() -> table.topic.isLoaded());

    assertThat(table.getRows()).containsOnlyKeys(2L, 3L, 5L);
    kafka.stopBroker(3);
  }

  /** A load needs no setting of the topic. A gap needs its {@code cleanup.policy}. */
  @Test
  void loadsAndThenPausesAfterCompactionIfTheSettingsAreUnreadable() throws Exception {
    // Brokers apply metadata in order, so one that has the topic also has these earlier ACLs.
    createAcl(AclOperation.ALL, AclPermissionType.ALLOW);
    createAcl(AclOperation.DESCRIBE_CONFIGS, AclPermissionType.DENY);
    compactDuringOutage(List.of(0));

    table.readUntil(() -> hasFailure("not known to be compacted"));
    assertThat(table.getRows()).isEqualTo(Map.of(1L, 1L));

    table.updateSettings("compacted: true");
    table.readUntilRows(Map.of(2L, 1L));
  }

  @Test
  void excludesNoMissedDeletionAfterALeaderChange() throws Exception {
    try (var client = createReplicatedTopicAndClient()) {
      var check =
          new CompactionCheck(client, 1, false, () -> new MemoryPool(1).createReservation("keys"));
      int startEpoch = client.getLeaderEpoch(0);
      assertThat(check.findFailure()).isNull();

      admin
          .alterPartitionReassignments(
              Map.of(
                  new TopicPartition(name, 0),
                  Optional.of(new NewPartitionReassignment(List.of(0)))))
          .all()
          .get();
      pollUntil(client, () -> client.getLeaderEpoch(0) > startEpoch);

      assertThat(check.findFailure()).contains("a leader has changed");
    }
  }

  private boolean hasFailure(String expectedText) {
    return table.reader.hasFailure()
        && table.reader.describeFailure(table.topic).contains(expectedText);
  }

  /** Loads meter 1, deletes it, and writes meter 2 until the leader has removed the tombstone. */
  private void compactDuringOutage(List<Integer> brokerIds) throws Exception {
    createTopic(Map.of(0, brokerIds), EAGER_COMPACTION);
    sendRow(0, 1, 1);
    table.readUntilRows(Map.of(1L, 1L));
    table.restartReader();

    deleteAndCompactFirstMeter();
  }

  /** Broker 1 is the leader. Both brokers have the topic once they have replicated its message. */
  private SourceClient<SourceFetcher.Fetch> createReplicatedTopicAndClient() throws Exception {
    createTopic(Map.of(0, List.of(1, 0)), Map.of("cleanup.policy", "compact"));
    sendRow(0, 1, 1);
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

  private void createAcl(AclOperation operation, AclPermissionType permission) throws Exception {
    var binding =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL),
            new AccessControlEntry("User:*", "*", operation, permission));
    admin.createAcls(List.of(binding)).all().get();
  }

  private void createTopic(
      Map<Integer, List<Integer>> brokerIdsByPartition, Map<String, String> configs)
      throws Exception {
    admin
        .createTopics(List.of(new NewTopic(name, brokerIdsByPartition).configs(configs)))
        .all()
        .get();
  }
}
