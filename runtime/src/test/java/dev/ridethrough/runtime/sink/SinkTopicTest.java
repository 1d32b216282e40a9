package dev.ridethrough.runtime.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.SinkFormat;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.LegacyMessage;
import dev.ridethrough.gateway.serving.SinkTopicState;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.runtime.kafka.EmbeddedKafka;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SinkTopicTest {
  private static final UUID JOB_ID = new UUID(1, 2);

  private static EmbeddedKafka kafka;
  private static Admin admin;

  @BeforeAll
  static void startKafka(@TempDir Path directory) throws Exception {
    kafka = new EmbeddedKafka(directory);
    kafka.startBroker(1);
    admin = Admin.create(kafka.createSettings().createAdminProperties());
    admin.fenceProducers(List.of("first-transaction")).all().get();
  }

  @AfterAll
  static void stopKafka() {
    admin.close();
    kafka.close();
  }

  /**
   * The releases 312b88b and 37541fa wrote the groups without a suffix, and 9f0999b9 the others.
   */
  @Test
  void readsThePositionsOfEarlierReleasesWithoutChangingThem() throws Exception {
    try (SinkTopic topic = openTopic("upgraded")) {
      storeMetadata("upgraded", "0", JOB_ID + ".c7.10000");
      storeMetadata("upgraded", "1", JOB_ID + ".c3.10000");
      storeMetadata("upgraded", "1.v2", JOB_ID + ".c9.20000.t21000");
      Map<Integer, StreamPosition> expected =
          Map.of(
              0,
              new StreamPosition(JOB_ID, false, 7, 10_000),
              1,
              new StreamPosition(JOB_ID, false, 9, 20_000, 21_000));
      assertThat(topic.readState("upgraded", 3, false, true).legacyPositions()).isEqualTo(expected);
      assertThat(topic.readState("upgraded", 3, false, true).groupPosition()).isNull();

      topic.writeResults(
          List.of(),
          Map.of(
              "upgraded",
              new TopicPositions(new SinkPosition(12, 2, 30_000), new SinkPosition(14, 0, 40_000))),
          null);

      // Only a new session's fence waits until the commit has reached the group.
      try (SinkTopic nextTopic = openTopic("upgraded")) {
        SinkTopicState state = nextTopic.readState("upgraded", 3, false, true);
        assertThat(state.legacyPositions()).isEqualTo(expected);
        assertThat(state.groupPosition()).isEqualTo(new SinkPosition(12, 2, 30_000));
        assertThat(state.reservedPosition()).isEqualTo(new SinkPosition(14, 0, 40_000));
      }
    }
  }

  @Test
  void createsAMissingTopicWithAReplicaOnEachOfTwoBrokers() throws Exception {
    try (SinkTopic topic = openTopic("replicated")) {
      topic.writeResults(List.of(), Map.of("replicated", TopicPositions.START), null);
      var description =
          admin.describeTopics(List.of("replicated")).allTopicNames().get().get("replicated");

      assertThat(description.partitions().getFirst().replicas()).hasSize(2);
    }
  }

  @Test
  void countsAStoppedBrokerForTheReplicasOfAMissingTopic(@TempDir Path directory) throws Exception {
    try (EmbeddedKafka otherKafka = new EmbeddedKafka(directory);
        Admin otherAdmin = Admin.create(otherKafka.createSettings().createAdminProperties())) {
      otherKafka.startBroker(1);
      otherKafka.stopBroker(1);
      while (otherAdmin.describeCluster().nodes().get().size() > 1) {
        Thread.sleep(10);
      }

      openTopic(otherKafka, "outage").close();
      while (!otherAdmin.listTopics().names().get().contains("outage")) {
        Thread.sleep(10);
      }

      var description =
          otherAdmin.describeTopics(List.of("outage")).allTopicNames().get().get("outage");
      assertThat(description.partitions().getFirst().replicas()).hasSize(2);
    }
  }

  @Test
  void findsTheLastMessagesOfItsJobAtAnyTimestampWithoutAGroupPosition() throws Exception {
    admin.createTopics(List.of(new NewTopic("shared", 2, (short) 1))).all().get();
    Map<String, Object> properties = kafka.createSettings().createProducerProperties();
    properties.put("transactional.id", "earlier-session");
    try (SinkTopic topic = openTopic("shared");
        KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(properties)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(createMessage(1, JOB_ID + "/3", 5)).get();
      producer.send(createMessage(0, JOB_ID + "/2", 6)).get();
      producer.send(createMessage(0, new UUID(9, 9) + "/0", 70)).get();
      producer.send(new ProducerRecord<>("shared", new byte[1])).get();
      producer.commitTransaction();
      producer.beginTransaction();
      producer.send(createMessage(1, JOB_ID + "/0", 8)).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(createMessage(1, new UUID(9, 9) + "/0", 71)).get();

      for (boolean isRestored : List.of(false, true)) {
        SinkTopicState state = topic.readState("shared", 4, !isRestored, isRestored);
        assertThat(state.messagePosition()).isEqualTo(new SinkPosition(6, 2, 10_000));
        assertThat(state.reservedPosition()).isEqualTo(new SinkPosition(8, 0, 10_000));
      }
      assertThat(topic.readState("shared", 4, false, false).reservedPosition())
          .as("a new job does not read the topic")
          .isEqualTo(SinkPosition.START);
    }
  }

  @Test
  void commitsNothingToATopicThatWasRecreatedDuringTheSession(@TempDir Path directory)
      throws Exception {
    try (EmbeddedKafka otherKafka = new EmbeddedKafka(directory);
        Admin otherAdmin = Admin.create(otherKafka.createSettings().createAdminProperties());
        SinkTopic topic = openTopic(otherKafka, "recreated")) {
      otherAdmin.deleteTopics(List.of("recreated")).all().get();
      otherKafka.createTopic("recreated", 0);
      otherKafka.createTopic("later", 0);
      while (!otherAdmin.listTopics().names().get().contains("later")) {
        Thread.sleep(10);
      }

      assertThatThrownBy(
              () ->
                  topic.writeResults(
                      Collections.singletonList(null),
                      Map.of("recreated", TopicPositions.START),
                      (_, _, sender) ->
                          sender.accept(new ProducerRecord<>("recreated", new byte[1]))))
          .hasMessageContaining("topic=recreated was deleted");
    }
  }

  @Test
  void storesAPositionThatAdvancesWithoutMessages() throws Exception {
    SinkPosition position = new SinkPosition(7, 0, 10_000);
    try (SinkTopic topic = openTopic("skipped")) {
      for (SinkPosition committed : List.of(SinkPosition.START, position)) {
        topic.writeResults(
            List.of(), Map.of("skipped", new TopicPositions(committed, position)), null);
      }
    }

    try (SinkTopic topic = openTopic("skipped")) {
      assertThat(topic.readState("skipped", 1, true, false).groupPosition()).isEqualTo(position);
    }
  }

  @Test
  void ignoresThePositionOfAnotherTopicId() throws Exception {
    SinkPosition position = new SinkPosition(7, 0, 10_000);
    var content = new TopicContent(new UUID(7, 7), SinkFormat.WINDOWS, Map.of(0, position), 0, 0);
    try (SinkTopic topic = openTopic("successor")) {
      storeMetadata(
          "successor",
          "v3",
          PositionMetadata.formatPositions(new TopicPositions(position, position, content)));

      assertThat(topic.readState("successor", 1, true, false).groupPosition())
          .isEqualTo(SinkPosition.START);
    }
  }

  @Test
  void reportsDeletedMessagesUntilAnOperatorResetsTheGroup() throws Exception {
    try (SinkTopic topic = openTopic("expired");
        var producer =
            new KafkaProducer<byte[], byte[]>(kafka.createSettings().createProducerProperties())) {
      producer.send(new ProducerRecord<>("expired", new byte[1])).get();
      assertThat(topic.readState("expired", 1, true, true).mayLackMessages()).isFalse();

      admin
          .deleteRecords(Map.of(new TopicPartition("expired", 0), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
      assertThat(topic.readState("expired", 1, true, true).mayLackMessages()).isTrue();

      storeMetadata("expired", "v3", "");
      assertThat(topic.readState("expired", 1, true, true).mayLackMessages()).isFalse();
    }
  }

  @Test
  void marksOnlyTheTopicThatACancelledJobHasWritten() throws Exception {
    try (SinkTopic topic = openTopic("replaced");
        SinkTopic otherTopic = openTopic("untouched")) {
      storeMetadata("replaced", "v3", "1.0.10000/1.0.10000");
      List<UUID> retiredJobIds = List.of(new UUID(5, 5), JOB_ID);

      topic.markRetiredJobs("replaced", retiredJobIds);
      topic.markRetiredJobs("untouched", retiredJobIds);

      assertThat(topic.readState("replaced", 1, true, true).reservedPosition())
          .isEqualTo(TopicPositions.DIVERGED.reserved());
      assertThat(otherTopic.readState("untouched", 1, false, false).groupPosition()).isNull();
    }
  }

  @Test
  void findsTheLastMessageOfAnEarlierReleaseBehindThoseOfOtherWriters() throws Exception {
    admin.createTopics(List.of(new NewTopic("legacy", 3, (short) 1))).all().get();
    String json =
        """
        {"part":1,"part_count":2,"query":"totals","window_end":"1970-01-01T00:00:10Z","version":7,\
        "status":"exact","closed_at":"1970-01-01T00:00:10.500Z","groups":[]}\
        """;
    long timestampMillis = System.currentTimeMillis();
    try (SinkTopic topic = openTopic("legacy");
        KafkaProducer<byte[], byte[]> producer =
            new KafkaProducer<>(kafka.createSettings().createProducerProperties())) {
      byte[] key = "totals/1970-01-01T00:00:00Z".getBytes(UTF_8);
      producer.send(new ProducerRecord<>("legacy", 1, timestampMillis, key, json.getBytes(UTF_8)));
      for (int index = 0; index < 400; index++) {
        producer.send(new ProducerRecord<>("legacy", index % 2, key, "no JSON".getBytes(UTF_8)));
      }
      producer.flush();
      TopicScanner scanner = topic.createScanner("legacy");
      SinkPosition position = new SinkPosition(7, 0, 10_000);

      var exact = new LegacyMessage(position, ResultStatus.EXACT, true, 10_500, timestampMillis);
      assertThat(scanner.listLegacyMessages("totals", position)).containsExactly(exact);
      assertThat(scanner.listLegacyMessages("other", position)).isEmpty();
      SinkPosition nextPosition = new SinkPosition(8, 0, 10_000);
      assertThat(scanner.listLegacyMessages("totals", nextPosition)).isEmpty();

      String inexact = json.replace(":7,", ":8,").replace("exact", "unavailable");
      producer.send(new ProducerRecord<>("legacy", 0, key, inexact.getBytes(UTF_8))).get();
      assertThat(scanner.listLegacyMessages("totals", nextPosition))
          .map(LegacyMessage::position)
          .containsExactly(position, nextPosition);
    }
  }

  /** A sink that is younger than the retention cannot have lost its position. */
  @Test
  void readsHowLongKafkaKeepsAPosition() throws Exception {
    try (SinkTopic topic = openTopic("retention")) {
      assertThat(topic.fetchPositionRetention()).isEqualTo(Duration.ofDays(7));
    }
  }

  private static ProducerRecord<byte[], byte[]> createMessage(
      int partition, String queryId, long version) {
    String json =
        "{\"part\":0,\"window_end\":\"1970-01-01T00:00:10Z\",\"version\":%d,\"groups\":[]}"
            .formatted(version);
    var message =
        new ProducerRecord<>(
            "shared",
            partition,
            System.currentTimeMillis() - Duration.ofHours(1).toMillis(),
            new byte[1],
            json.getBytes(UTF_8));
    message.headers().add("query_id", queryId.getBytes(UTF_8));
    return message;
  }

  private static SinkTopic openTopic(String name) throws Exception {
    return openTopic(kafka, name);
  }

  private static SinkTopic openTopic(EmbeddedKafka cluster, String name) throws Exception {
    SinkTopic topic =
        new SinkTopic(
            cluster.createSettings(),
            List.of(name),
            JOB_ID,
            SinkTopic.MAX_MESSAGE_BYTES,
            Duration.ofMinutes(2));
    topic.fenceOtherWriters(Set.of());
    return topic;
  }

  private static void storeMetadata(String topic, String groupSuffix, String metadata)
      throws Exception {
    admin
        .alterConsumerGroupOffsets(
            "ridethrough." + JOB_ID + ".sink." + groupSuffix,
            Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0, metadata)))
        .all()
        .get();
  }
}
