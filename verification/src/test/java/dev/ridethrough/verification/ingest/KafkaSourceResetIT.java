package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static dev.ridethrough.verification.ingest.CountingJob.WINDOW_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.KafkaUse;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.MockRegistry;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that stops: at a discontinuity until it is reset, or at its end. */
class KafkaSourceResetIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long NEXT_HOUR_MILLIS = HISTORY_MILLIS + 3_600_000;

  private static LocalCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 2, 1).withKafka(KafkaUse.ENDPOINTS));
    admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaServers()));
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @Test
  void holdsTheWindowsOfDeletedMessagesUntilAReset() throws Exception {
    try (CountingJob job = startReadingJob("expired", "")) {
      job.resetSource("{\"to\": \"latest\"}").requireStatus(409);
      List<Node> gateways = cluster.listNodes(Role.GATEWAY);
      cluster.pauseNodes(gateways);
      sendMessages(
          job.name(), 0, formatMessage(HISTORY_MILLIS, 10), formatMessage(HISTORY_MILLIS, 100));
      sendMessages(
          job.name(), 0, formatMessage(NEXT_HOUR_MILLIS, 0), formatMessage(NEXT_HOUR_MILLIS, 0));
      admin
          .deleteRecords(Map.of(new TopicPartition(job.name(), 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();
      cluster.resumeNodes(gateways);

      assertThat(job.waitForSourcePause())
          .contains("waits at offset=1", "before offset=2", "reset-source");
      // The second gateway tries the partition in this time.
      assertThat(
              Waits.pollCondition(
                  Duration.ofSeconds(4),
                  () -> !job.getStatus().path("state").asString().equals("degraded")))
          .isFalse();
      assertThat(job.sumRowCounts()).isZero();
      for (String body :
          List.of(
              "",
              "[]",
              "{",
              "{\"to\": \"soon\"}",
              "{\"offsets\": {\"0\": -1}}",
              "{\"to\": \"latest\", \"topic\": \"a\"}")) {
        job.resetSource(body).requireStatus(400);
      }
      for (String fields :
          List.of(
              "\"offsets\": {\"0\": 1}",
              "\"offsets\": {\"0\": 6}",
              "\"offsets\": {\"1\": 0}",
              "\"offsets\": {\"2\": 0}",
              "\"to\": \"latest\", \"reset_count\": 1",
              "\"to\": \"latest\", \"topic_id\": \"other\"")) {
        job.resetSource("{" + fields + "}").requireStatus(409);
      }

      assertThat(runResetCommand(job, "--to=earliest"))
          .contains("partition=0 from offset=1 to offset=2");

      assertThat(job.waitForTotals(HISTORY_MILLIS).path("total").asLong()).isEqualTo(102);
      job.waitUntilSourceIsRead();
    }
  }

  @Test
  void readsARecreatedTopicOnlyAfterAResetThatNamesIt() throws Exception {
    try (CountingJob job = startReadingJob("recreated", "")) {
      admin.deleteTopics(List.of(job.name())).all().get();
      Waits.waitUntil("a source_error", TIMEOUT, () -> job.getStatus().hasNonNull("source_error"));
      assertThat(job.resetSource("{\"to\": \"earliest\"}").requireStatus(409).body())
          .contains("does not exist");
      String topicId = createTopic(job.name());
      sendMessages(
          job.name(), 0, formatMessage(HISTORY_MILLIS, 10), formatMessage(HISTORY_MILLIS, 100));

      assertThat(job.waitForSourcePause()).contains("--topic-id=" + topicId);
      job.resetSource("{\"to\": \"earliest\"}").requireStatus(409);
      runResetCommand(job, "--to=earliest", "--topic-id=" + topicId);

      assertThat(closeAndSumAmounts(job)).isEqualTo(112);
    }
  }

  @Test
  void pausesAtASchemaIdWhoseDefinitionChangedWhileAllGatewaysWereDown() throws Exception {
    String schema =
        """
        {"type": "record", "name": "Event", "fields": [{"name": "ts", "type": "long"},
          {"name": "%s", "type": "long"}, {"name": "%s", "type": "long"}]}
        """;
    try (MockRegistry registry = new MockRegistry();
        CountingJob job =
            startReadingJob("changed", "schema_registry: '%s'".formatted(registry.getUrl()))) {
      sendMessages(
          job.name(),
          0,
          encodeAvro(registry.registerSchema("AVRO", schema.formatted("id", "amount")), 7, 10),
          "marker".getBytes(UTF_8));
      Waits.waitUntil("the marker's rejection", TIMEOUT, () -> !job.listRejected().isEmpty());
      List<Node> gateways = cluster.listNodes(Role.GATEWAY);
      cluster.killNodes(gateways);
      registry.deleteSchemas();
      byte[] prefix = registry.registerSchema("AVRO", schema.formatted("amount", "id"));
      sendMessages(job.name(), 0, encodeAvro(prefix, 100, 7), encodeAvro(prefix, 1_000, 7));
      cluster.startNodes(gateways);

      assertThat(job.waitForSourcePause()).contains("waits at offset=3", "changed the definition");
      runResetCommand(job, "--offset=0=4");

      assertThat(closeAndSumAmounts(job)).isEqualTo(1_012);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finalizesAllWindowsAtItsEnd(boolean endsAtTime) throws Exception {
    String topic = "bounded_" + endsAtTime;
    createTopic(topic);
    sendMessages(topic, 0, formatMessage(HISTORY_MILLIS, 1), formatMessage(NEXT_HOUR_MILLIS, 10));
    String end =
        endsAtTime ? Instant.ofEpochMilli(System.currentTimeMillis()).toString() : "latest";
    if (endsAtTime) {
      sendMessages(topic, 0, formatMessage(NEXT_HOUR_MILLIS, 100));
    }

    try (CountingJob job = submitJob(topic, "end: " + end)) {
      sendMessages(topic, 1, formatMessage(NEXT_HOUR_MILLIS, 1_000));

      assertFinalTotals(job, 1L, 10L);
      assertThat(job.listRejected()).isEmpty();
    }
  }

  @Test
  void fixesTheEndOfATopicThatIsCreatedLaterOnlyAtAReset() throws Exception {
    try (CountingJob job = submitJob("created_later", "end: latest")) {
      String topicId = createTopic(job.name());
      assertThat(job.waitForSourcePause()).contains("source.kafka.end");
      sendMessages(job.name(), 0, formatMessage(HISTORY_MILLIS, 1));

      runResetCommand(job, "--to=earliest", "--topic-id=" + topicId);

      assertFinalTotals(job, 1L);
    }
  }

  @Test
  void refusesAnEndInTheFuture() {
    String jobFile =
        CountingJob.formatJobFile("future", "kafka: {topic: future, end: 2999-01-01T00:00:00Z}");

    assertThat(cluster.getGateway(0).submitJob(jobFile).requireStatus(400).body())
        .contains("source.kafka.end");
  }

  private static void assertFinalTotals(CountingJob job, Long... expectedTotals) {
    Supplier<List<Long>> totals =
        () ->
            job.gateway().listResults(job.name(), CountingJob.QUERY).stream()
                .filter(result -> result.path("final").asBoolean())
                .map(result -> result.at("/groups/0/rows/0/total").asLong())
                .toList();
    Waits.waitUntil(
        "all final results", TIMEOUT, () -> totals.get().size() >= expectedTotals.length);
    assertThat(totals.get()).containsExactly(expectedTotals);
    assertThat(job.getStatus().at("/kafka_source/ended").asBoolean()).isTrue();
  }

  private static String runResetCommand(CountingJob job, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of("job", "reset-source", job.name(), "--url=" + cluster.formatGatewayUrls()));
    arguments.addAll(List.of(options));
    return Commands.runCli(arguments.toArray(String[]::new)).requireSuccess().stdout();
  }

  /** Returns a job that has committed one message of amount 1 from each partition. */
  private static CountingJob startReadingJob(String topic, String kafkaSetting) throws Exception {
    createTopic(topic);
    sendMessages(topic, 0, formatMessage(HISTORY_MILLIS, 1));
    sendMessages(topic, 1, formatMessage(HISTORY_MILLIS, 1));
    CountingJob job = submitJob(topic, kafkaSetting);
    job.waitUntilSourceIsRead();
    return job;
  }

  private static CountingJob submitJob(String topic, String kafkaSetting) {
    String source = "kafka: {topic: %s, %s}".formatted(topic, kafkaSetting);
    return CountingJob.submitJob(cluster.getGateway(0), topic, source, "producer_timeout: 1s");
  }

  private static long closeAndSumAmounts(CountingJob job) {
    job.waitUntilSourceIsRead();
    job.closeWindows(HISTORY_MILLIS + WINDOW_MILLIS);
    return job.waitForTotals(HISTORY_MILLIS).path("total").asLong();
  }

  /** Returns the topic's ID. */
  private static String createTopic(String topic) throws Exception {
    return admin
        .createTopics(List.of(new NewTopic(topic, 2, (short) 1)))
        .topicId(topic)
        .get()
        .toString();
  }

  private static byte[] formatMessage(long timeMillis, long amount) {
    return "{\"id\": 1, \"ts\": %d, \"amount\": %d}".formatted(timeMillis, amount).getBytes(UTF_8);
  }

  private static byte[] encodeAvro(byte[] prefix, long secondField, long thirdField) {
    ByteBuffer buffer = ByteBuffer.allocate(32).put(prefix);
    LongStream.of(HISTORY_MILLIS, secondField, thirdField)
        .forEach(value -> ByteUtils.writeVarlong(value, buffer));
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  private static void sendMessages(String topic, int partition, byte[]... values) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", cluster.getKafkaServers());
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (byte[] value : values) {
        producer.send(new ProducerRecord<>(topic, partition, null, value)).get();
      }
    }
  }
}
