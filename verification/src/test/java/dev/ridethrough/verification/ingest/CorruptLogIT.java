package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.faults.StoredBatch.BASE_OFFSET_LOW_BYTE;
import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static dev.ridethrough.verification.ingest.CountingJob.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.KafkaUse;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.faults.StoredBatch;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/**
 * In a user's Kafka, the log of an open window is corrupted, and then a new process has to read it.
 */
class CorruptLogIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int REQUEST_COUNT = 20;
  private static final int ROWS_PER_REQUEST = 10_000;
  private static final int DELETED_BATCH_COUNT = 5;

  private static LocalCluster cluster;
  private static Admin admin;
  private static int jobCount;

  private CountingJob job;
  private TopicPartition input;
  private int requestCount;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 3, 1, 3).withKafka(KafkaUse.LOG));
    admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
  }

  @AfterAll
  static void stopCluster() {
    admin.close(Duration.ZERO);
    cluster.close();
  }

  /** Fills more than one segment of 1 MiB. */
  @BeforeEach
  void fillOpenWindow() throws Exception {
    Set<String> oldTopics = admin.listTopics().names().get();
    job =
        CountingJob.submitJob(
            cluster.getGateway(0),
            "corrupt-" + jobCount++,
            "partitions: 1",
            "producer_timeout: 10m");
    sendRows(HISTORY_MILLIS);
    Set<String> topics = new HashSet<>(admin.listTopics().names().get());
    topics.removeIf(topic -> oldTopics.contains(topic) || !topic.endsWith(".input"));
    input = new TopicPartition(topics.iterator().next(), 0);
    var segmentBytes =
        new AlterConfigOp(new ConfigEntry("segment.bytes", "1048576"), AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, input.topic());
    admin.incrementalAlterConfigs(Map.of(resource, List.of(segmentBytes))).all().get();
    while (requestCount < REQUEST_COUNT) {
      sendRows(HISTORY_MILLIS);
    }
  }

  @AfterEach
  void deleteJob() {
    job.close();
    assertThat(cluster.listNodes()).allMatch(Node::isAlive);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "base offset, 7, 8, 1",
    "base offset far beyond the end, 2, 1, 1",
    "length, 8, 1, 1",
    "payload on two replicas, 1000, 1, 2"
  })
  void countsEveryRowDespiteFlippedBitInOlderSegment(
      String field, int byteIndex, int mask, int replicaCount) throws Exception {
    for (Node broker : listReplicas(input).subList(0, replicaCount)) {
      List<StoredBatch> blocks = listBlockBatches(broker);
      StoredBatch batch =
          blocks.stream()
              .skip(2)
              .filter(block -> (block.baseOffset() & 8) == 0)
              .findFirst()
              .orElseThrow();
      assertThat(batch.segment()).isNotEqualTo(blocks.getLast().segment());
      batch.flipBits(byteIndex, mask);
    }
    restartNodes(Role.WORKER);
    job.closeWindows(HISTORY_MILLIS + WINDOW_MILLIS);
    assertThat(job.waitForRowCount(HISTORY_MILLIS))
        .as(field)
        .isEqualTo(REQUEST_COUNT * ROWS_PER_REQUEST);
  }

  /** The leader's search for the followers' next offset stops at the corrupt batch. */
  @Test
  void resumesIngestAfterLeaderSendsCorruptBatchToBothFollowers() throws Exception {
    Node leader = listReplicas(input).getFirst();
    String body = CountingJob.CSV_HEADER + "1," + HISTORY_MILLIS + ",1\n";
    int rowCount = REQUEST_COUNT * ROWS_PER_REQUEST;
    for (int attempt = 0; attempt < 3; attempt++) {
      // Small batches add no index entry, from which the search would start.
      job.postCsv(body).requireStatus(200);
      job.postCsv(body).requireStatus(200);
      StoredBatch corruptBatch = listBatches(leader, input).getLast();
      corruptBatch.flipBits(2, 1);

      sendBody(body);
      rowCount += 3;
      List<Node> replicas = listReplicas(input);
      if (!replicas.getFirst().id().equals(leader.id())) {
        break;
      }
      // The injection is repeated only if it has stopped neither follower.
      assertThat(replicas)
          .allMatch(
              broker ->
                  listBatches(broker, input).getLast().baseOffset() > corruptBatch.baseOffset());
    }
    job.closeWindows(HISTORY_MILLIS + WINDOW_MILLIS);

    assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(rowCount);
    assertThat(listReplicas(input).getFirst().id()).isNotEqualTo(leader.id());
  }

  @Test
  @ExpectedToFail(
      value = "Kafka elects no other leader once the followers are out of sync",
      withExceptions = AssertionError.class)
  void resumesIngestAfterACorruptLeaderHasLostItsFollowers() throws Exception {
    String body = CountingJob.CSV_HEADER + "1," + HISTORY_MILLIS + ",1\n";
    job.postCsv(body).requireStatus(200);
    job.postCsv(body).requireStatus(200);
    cluster.pauseNodes(cluster.listNodes(Role.GATEWAY));
    Map<String, Object> properties =
        Map.of("bootstrap.servers", cluster.getBootstrapServers(), "acks", "1");
    try (var consumer =
            new KafkaConsumer<>(
                properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        var producer =
            new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      consumer.assign(List.of(input));
      consumer.seek(input, consumer.position(input) - 1);
      byte[] lastValue = consumer.poll(TIMEOUT).iterator().next().value();
      listBatches(listReplicas(input).getFirst(), input).getLast().flipBits(2, 1);
      producer.send(new ProducerRecord<>(input.topic(), lastValue)).get();
      Waits.waitUntil(
          "one replica in sync",
          TIMEOUT,
          () ->
              admin
                      .describeTopics(List.of(input.topic()))
                      .allTopicNames()
                      .toCompletionStage()
                      .toCompletableFuture()
                      .join()
                      .get(input.topic())
                      .partitions()
                      .getFirst()
                      .isr()
                      .size()
                  == 1);
    } finally {
      cluster.resumeNodes(cluster.listNodes(Role.GATEWAY));
    }
    Waits.waitUntil(
        "an acknowledgement", Duration.ofSeconds(8), () -> job.postCsv(body).status() == 200);
  }

  /** The leader then finds no later batch, and takes its followers to be in sync. */
  @Test
  void resumesIngestAfterLastLedgerBatchHasCorruptLength() throws Exception {
    var ledger = new TopicPartition(input.topic().replace(".input", ".ledger"), 0);
    cluster.killNodes(cluster.listNodes(Role.GATEWAY));
    listBatches(listReplicas(ledger).getFirst(), ledger).getLast().flipBits(9, 16);
    cluster.startNodes(cluster.listNodes(Role.GATEWAY));
    sendRows(HISTORY_MILLIS);
    job.closeWindows(HISTORY_MILLIS + WINDOW_MILLIS);
    assertThat(job.waitForRowCount(HISTORY_MILLIS))
        .isEqualTo((REQUEST_COUNT + 1) * ROWS_PER_REQUEST);
  }

  @Test
  void readsCorruptLedgerBatchesFromAnotherReplica() throws Exception {
    var ledger = new TopicPartition(input.topic().replace(".input", ".ledger"), 0);
    List<Node> replicas = listReplicas(ledger);
    List<StoredBatch> batches = listBatches(replicas.getFirst(), ledger);
    batches.get(2).flipBits(BASE_OFFSET_LOW_BYTE, 4);
    batches.get(9).flipBits(BASE_OFFSET_LOW_BYTE, 1);
    for (Node broker : replicas.subList(0, 2)) {
      StoredBatch batch = listBatches(broker, ledger).get(15);
      batch.flipBits(batch.byteCount() - 2, 1);
    }
    restartNodes(Role.GATEWAY);
    sendRows(HISTORY_MILLIS);
    job.closeWindows(HISTORY_MILLIS + WINDOW_MILLIS);
    assertThat(job.waitForRowCount(HISTORY_MILLIS))
        .isEqualTo((REQUEST_COUNT + 1) * ROWS_PER_REQUEST);
    assertThat(job.gateway().sumMetric("ridethrough_corrupt_fetches_total")).isPositive();
  }

  @Test
  void reportsWindowAsUnavailableAfterItsRecordsAreDeleted() throws Exception {
    long offset =
        listBlockBatches(listReplicas(input).getFirst()).get(DELETED_BATCH_COUNT).baseOffset();
    admin.deleteRecords(Map.of(input, RecordsToDelete.beforeOffset(offset))).all().get();
    restartNodes(Role.WORKER);
    assertOnlyFirstWindowIsUnavailable();
  }

  @Test
  void reportsWindowAsUnavailableAfterEveryReplicaIsTruncated() throws Exception {
    List<Node> brokers = cluster.listNodes(Role.BROKER);
    cluster.killNodes(brokers);
    for (Node broker : brokers) {
      StoredBatch batch = listBlockBatches(broker).reversed().get(2);
      try (FileChannel segment = FileChannel.open(batch.segment(), StandardOpenOption.WRITE)) {
        segment.truncate(batch.position());
      }
    }
    cluster.startNodes(brokers);
    Waits.waitUntil(
        "replication of all topics", TIMEOUT, new BrokerProbe(cluster)::isFullyReplicated);
    restartNodes(Role.WORKER);
    assertOnlyFirstWindowIsUnavailable();
  }

  private void assertOnlyFirstWindowIsUnavailable() {
    for (int window = 1; window <= 2; window++) {
      long startMillis = HISTORY_MILLIS + window * WINDOW_MILLIS;
      sendRows(startMillis);
      job.closeWindows(startMillis + WINDOW_MILLIS);
      assertThat(job.waitForRowCount(startMillis)).isEqualTo(ROWS_PER_REQUEST);
    }
    String start = Instant.ofEpochMilli(HISTORY_MILLIS).toString();
    JsonNode result =
        Waits.waitForValue(
            "a result with window_start=" + start,
            TIMEOUT,
            () ->
                job.gateway().listResults(job.name(), CountingJob.QUERY).stream()
                    .filter(version -> version.get("window_start").asString().equals(start))
                    .findFirst());
    assertThat(result.get("status").asString()).isEqualTo("unavailable");
    assertThat(result.get("reason").asString()).contains("missing from every replica");
  }

  private void sendRows(long timeMillis) {
    String body =
        new Random(requestCount)
            .longs(ROWS_PER_REQUEST)
            .mapToObj(id -> id + "," + timeMillis + ",1\n")
            .collect(Collectors.joining("", CountingJob.CSV_HEADER, ""));
    sendBody(body);
  }

  private void sendBody(String body) {
    String[] headers = CountingJob.createHeaders("test", requestCount++);
    Waits.waitUntil(
        "an acknowledgement", TIMEOUT, () -> job.postCsv(body, headers).status() == 200);
  }

  private static void restartNodes(Role role) {
    cluster.killNodes(cluster.listNodes(role));
    cluster.startNodes(cluster.listNodes(role));
  }

  /** Returns the leader first. */
  private static List<Node> listReplicas(TopicPartition partition) throws Exception {
    var topics = admin.describeTopics(List.of(partition.topic())).allTopicNames().get().values();
    String leaderRack = topics.iterator().next().partitions().getFirst().leader().rack();
    return cluster.listNodes(Role.BROKER).stream()
        .sorted(Comparator.comparing(broker -> !broker.rack().equals(leaderRack)))
        .toList();
  }

  private List<StoredBatch> listBlockBatches(Node broker) {
    return listBatches(broker, input).stream()
        .filter(batch -> batch.byteCount() > ROWS_PER_REQUEST)
        .toList();
  }

  private static List<StoredBatch> listBatches(Node broker, TopicPartition partition) {
    return StoredBatch.listBatches(
        StoredBatch.listPartitionDirectories(broker, partition.toString()).getFirst());
  }
}
