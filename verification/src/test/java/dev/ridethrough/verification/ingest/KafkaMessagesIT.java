package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.KafkaUse;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.MockRegistry;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Which messages of a topic a job reads, and how it decodes them, with two gateways. */
class KafkaMessagesIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int HEAP_BYTES = 256 << 20;
  private static final String AVRO_SCHEMA =
      """
      {"type": "record", "name": "Event", "fields": [{"name": "id", "type": "long"},
        {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-micros"}},
        {"name": "amount", "type": ["null", "long"]}]}
      """;
  private static LocalCluster cluster;
  private static Admin admin;
  private static KafkaProducer<byte[], byte[]> producer;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startCluster(
            ClusterOptions.ofSize(1, 1, 2, 1)
                .withKafka(KafkaUse.ENDPOINTS)
                .withExtraArguments("--gateway-java-options=-Xmx" + HEAP_BYTES));
    admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaServers()));
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            cluster.getKafkaServers(),
            "compression.type",
            "zstd",
            "max.in.flight.requests.per.connection",
            1,
            "metadata.max.age.ms",
            100,
            "max.request.size",
            HEAP_BYTES,
            "buffer.memory",
            2L * HEAP_BYTES);
    producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  @AfterAll
  static void stopCluster() {
    producer.close();
    admin.close();
    cluster.close();
  }

  @Test
  void startsAtTheLatestOffsetAndReadsANewPartitionFromItsStart() throws Exception {
    createTopic("latest");
    sendMessage("latest", 0, HISTORY_MILLIS, formatJson(1));
    try (CountingJob job = submitJob("latest", "start: latest")) {
      sendMessage("latest", 0, HISTORY_MILLIS, formatJson(10));
      admin.createPartitions(Map.of("latest", NewPartitions.increaseTo(3))).all().get();
      sendMessage("latest", 2, HISTORY_MILLIS, formatJson(100));

      assertThat(readAllAndSumAmounts(job, 3)).isEqualTo(110);
    }
  }

  @Test
  void confirmsNoSubmissionBeforeTheLatestOffsetsAreStored() throws Exception {
    createTopic("delayed");
    sendMessage("delayed", 0, System.currentTimeMillis() + 1_800_000, formatJson(1));
    int brokerPort = Integer.parseInt(cluster.getKafkaServers().replaceAll(".*:", ""));
    try (ThrottledKafkaProxy proxy = new ThrottledKafkaProxy(brokerPort, 100_000_000)) {
      proxy.setAcceptsConnections(false);
      String jobFile =
          CountingJob.formatJobFile(
              "delayed",
              "kafka: {topic: delayed, start: latest, bootstrap_servers: '%s'}"
                  .formatted(proxy.getAddress()));
      ApiClient gateway = cluster.getGateway(1);
      ApiResponse first = cluster.getGateway(0).submitJob(jobFile);
      Supplier<ApiResponse> retry =
          () ->
              gateway.sendPost(
                  "/v1/jobs", "application/yaml", jobFile, "Job-Id", first.getHeader("Job-Id"));
      try (CountingJob job = new CountingJob(gateway, "delayed")) {
        assertThat(List.of(first, gateway.submitJob(jobFile)))
            .map(ApiResponse::status)
            .containsExactly(503, 503);
        assertThat(first.body()).contains("start: latest");
        String boundedFile =
            jobFile.replace("start:", "end:").replace("name: delayed", "name: bounded");
        gateway.submitJob(boundedFile).requireStatus(503);
        new CountingJob(gateway, "bounded").close();
        gateway.submitJob(jobFile + "# another file\n").requireStatus(409);

        proxy.setAcceptsConnections(true);
        Waits.waitUntil("status=201", TIMEOUT, () -> retry.get().status() == 201);
        sendMessage("delayed", 1, HISTORY_MILLIS, formatJson(10));

        gateway.submitJob(jobFile).requireStatus(409);
        assertThat(readAllAndSumAmounts(job, 2)).isEqualTo(10);
      }
      assertThat(retry.get().status()).as("a retry after the job's deletion").isEqualTo(404);
    }
  }

  @Test
  void startsAtTheFirstMessageOfATime() throws Exception {
    createTopic("timed");
    sendMessage("timed", 0, HISTORY_MILLIS - 1, formatJson(1));
    sendMessage("timed", 0, HISTORY_MILLIS, formatJson(10));
    sendMessage("timed", 1, HISTORY_MILLIS - 1, formatJson(100));
    try (CountingJob job = submitJob("timed", "start: " + Instant.ofEpochMilli(HISTORY_MILLIS))) {
      sendMessage("timed", 1, HISTORY_MILLIS, formatJson(1_000));

      assertThat(readAllAndSumAmounts(job, 2)).isEqualTo(1_010);
    }
  }

  @Test
  void pausesWhileTheRegistryIsUnreachableAndLosesNothing() throws Exception {
    createTopic("framed");
    try (MockRegistry registry = new MockRegistry()) {
      byte[] avroPrefix = registry.registerSchema("AVRO", AVRO_SCHEMA);
      byte[] jsonPrefix = registry.registerSchema("JSON", "{}");
      ByteBuffer avro = ByteBuffer.allocate(32).put(avroPrefix);
      LongStream.of(7, HISTORY_MILLIS * 1_000, 1, 10)
          .forEach(value -> ByteUtils.writeVarlong(value, avro));
      byte[] json = formatJson(100);
      sendMessage("framed", 0, HISTORY_MILLIS, formatJson(1));
      sendMessage("framed", 0, HISTORY_MILLIS, Arrays.copyOf(avro.array(), avro.position()));
      sendMessage(
          "framed",
          1,
          HISTORY_MILLIS,
          ByteBuffer.allocate(5 + json.length).put(jsonPrefix).put(json).array());
      registry.setAvailable(false);
      try (CountingJob job =
          submitJob("framed", "schema_registry: '%s'".formatted(registry.getUrl()))) {
        Waits.waitUntil(
            "a source_error that names the registry",
            TIMEOUT,
            () -> job.getStatus().path("source_error").toString().contains(registry.getUrl()));
        assertThat(job.getStatus().hasNonNull("closed_until")).isFalse();
        registry.setAvailable(true);
        Waits.waitUntil(
            "no source_error", TIMEOUT, () -> !job.getStatus().hasNonNull("source_error"));

        assertThat(readAllAndSumAmounts(job, 2)).isEqualTo(111);
        assertThat(job.listRejected())
            .allMatch(row -> row.get("record").asString().equals("marker"));
      }
    }
  }

  @Test
  void fetchesAReusedSchemaIdAgainForARecreatedTopic() throws Exception {
    createTopic("reused");
    try (MockRegistry registry = new MockRegistry();
        CountingJob job =
            submitJob("reused", "schema_registry: '%s'".formatted(registry.getUrl()))) {
      sendMessage("reused", 0, HISTORY_MILLIS, registry.registerSchema("AVRO", AVRO_SCHEMA));
      Waits.waitUntil(
          "the empty message's rejection", TIMEOUT, () -> !job.listRejected().isEmpty());
      admin.deleteTopics(List.of("reused")).all().get();
      registry.deleteSchemas();
      createTopic("reused");
      byte[] json = formatJson(100);
      sendMessage(
          "reused",
          0,
          HISTORY_MILLIS,
          ByteBuffer.allocate(5 + json.length)
              .put(registry.registerSchema("JSON", "{}"))
              .put(json)
              .array());
      sendMessage("reused", 0, HISTORY_MILLIS, formatJson(1));
      job.resetToCurrentTopic("\"to\": \"earliest\"");
      assertThat(readAllAndSumAmounts(job, 2)).isEqualTo(101);
    }
  }

  @Test
  void rejectsAMessageThatDecompressesToNearlyTheHeap() throws Exception {
    createTopic("oversized");
    byte[] padding = new byte[HEAP_BYTES / 10 * 9];
    Arrays.fill(padding, (byte) ' ');
    sendMessage("oversized", 0, HISTORY_MILLIS, padding);
    producer.send(new ProducerRecord<>("oversized", 1, padding, formatJson(1))).get();
    sendMessage("oversized", 0, HISTORY_MILLIS, formatJson(10));
    try (CountingJob job = submitJob("oversized", "")) {
      assertThat(readAllAndSumAmounts(job, 2)).isEqualTo(11);
      assertThat(job.listRejected())
          .filteredOn(row -> row.get("origin").asString().equals("oversized-0@0"))
          .isNotEmpty()
          .allMatch(row -> row.get("message").asString().contains("above the limit of 16777216"));
      assertThat(cluster.listNodes(Role.GATEWAY)).allMatch(Node::isAlive);
    }
  }

  @Test
  void ignoresAnAddedColumnInMessagesBeforeItsBoundary() throws Exception {
    createTopic("updated");
    sendMessage("updated", 0, HISTORY_MILLIS, formatJson(1));
    try (CountingJob job = submitJob("updated", "")) {
      Waits.waitUntil(
          "the first commit",
          TIMEOUT,
          () -> job.getStatus().at("/kafka_source/lag_messages").asLong(-1) == 0);
      job.addColumn("note: INT", "kafka: {topic: updated}");
      String message = "{\"id\": 1, \"ts\": %d, \"amount\": 10, \"note\": \"text\"}";
      sendMessage("updated", 0, HISTORY_MILLIS, message.formatted(HISTORY_MILLIS).getBytes(UTF_8));
      sendMessage(
          "updated", 0, HISTORY_MILLIS, message.formatted(HISTORY_MILLIS + 60_000).getBytes(UTF_8));

      assertThat(readAllAndSumAmounts(job, 2)).isEqualTo(11);
      assertThat(job.listRejected())
          .map(row -> row.get("origin").asString())
          .contains("updated-0@2")
          .doesNotContain("updated-0@1");
    }
  }

  @Test
  void pausesAtAnUnknownSchemaIdUntilAnUpdateRejectsIt() throws Exception {
    createTopic("stray");
    try (MockRegistry registry = new MockRegistry()) {
      sendMessage("stray", 0, HISTORY_MILLIS, new byte[] {0, 0, 0, 0, 9});
      ByteBuffer avro = ByteBuffer.allocate(32);
      LongStream.of(7, HISTORY_MILLIS * 1_000, 1, 10)
          .forEach(value -> ByteUtils.writeVarlong(value, avro));
      var message =
          new ProducerRecord<byte[], byte[]>(
              "stray", 0, null, Arrays.copyOf(avro.array(), avro.position()));
      message.headers().add("__value_schema_id", registry.registerSchema("AVRO", AVRO_SCHEMA));
      producer.send(message).get();
      String setting = "schema_registry: '%s'".formatted(registry.getUrl());
      try (CountingJob job = submitJob("stray", setting)) {
        Waits.waitUntil(
            "a source_error that names the remedy",
            TIMEOUT,
            () -> job.getStatus().path("source_error").toString().contains("unknown_schema"));
        assertThat(job.listRejected()).isEmpty();

        job.addColumn(
            "note: INT", "kafka: {topic: stray, unknown_schema: reject, %s}".formatted(setting));

        assertThat(readAllAndSumAmounts(job, 2)).isEqualTo(10);
        assertThat(job.listRejected())
            .anyMatch(row -> row.get("message").asString().contains("no schema with id=9"));
      }
    }
  }

  private static void createTopic(String topic) throws Exception {
    // Retention would delete the messages for their old timestamps.
    admin
        .createTopics(
            List.of(new NewTopic(topic, 2, (short) 1).configs(Map.of("retention.ms", "-1"))))
        .all()
        .get();
  }

  private static CountingJob submitJob(String topic, String kafkaSetting) {
    return CountingJob.submitJob(
        cluster.getGateway(0), topic, "kafka: {topic: %s, %s}".formatted(topic, kafkaSetting));
  }

  private static byte[] formatJson(long amount) {
    return "{\"id\": 1, \"ts\": %d, \"amount\": %d}"
        .formatted(HISTORY_MILLIS, amount)
        .getBytes(UTF_8);
  }

  private static void sendMessage(String topic, int partition, long timestampMillis, byte[] value)
      throws Exception {
    producer.send(new ProducerRecord<>(topic, partition, timestampMillis, null, value)).get();
  }

  /** The rejection of a marker shows that its partition has been read. */
  private static long readAllAndSumAmounts(CountingJob job, int partitionCount) throws Exception {
    for (int partition = 0; partition < partitionCount; partition++) {
      sendMessage(job.name(), partition, HISTORY_MILLIS, "marker".getBytes(UTF_8));
    }
    Waits.waitUntil(
        "the commit of all markers",
        TIMEOUT,
        () ->
            job.getStatus().at("/kafka_source/lag_messages").asLong(-1) == 0
                && job.listRejected().stream()
                        .filter(row -> row.get("record").asString().equals("marker"))
                        .map(row -> row.get("origin"))
                        .distinct()
                        .count()
                    == partitionCount);
    job.closeWindows(HISTORY_MILLIS + CountingJob.WINDOW_MILLIS);
    return job.waitForTotals(HISTORY_MILLIS).get("total").asLong();
  }
}
