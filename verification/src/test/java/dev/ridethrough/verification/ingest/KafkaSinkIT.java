package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Directories;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaSinkIT {
  private static final String JOB_FILE =
      """
      name: %1$s
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
      results: {kafka: {topic: %1$s, bootstrap_servers: "%2$s"}}
      queries:
        counts:
          sql: >
            SELECT id, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end, id
      """;

  @Test
  void reportsAServerOfAnotherProtocol() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        LocalCluster cluster =
            LocalCluster.startCluster(
                ClusterOptions.ofSize(1, 1, 1, 1)
                    .withExtraArguments("--gateway-java-options=-Xmx512m"))) {
      Thread.startVirtualThread(new FutureTask<>(() -> answerInHttp(server)));
      ApiClient gateway = cluster.getGateway(0);

      publishResult(gateway, "http", "127.0.0.1:" + server.getLocalPort(), 1);

      Waits.waitUntil(
          "sink_error",
          Duration.ofMinutes(1),
          () -> gateway.getJobStatus("http").hasNonNull("sink_error"));
      assertThat(gateway.getJobStatus("http").get("sink_error").asString())
          .contains("another protocol");
    }
  }

  /**
   * A job's owner is random, so jobs are submitted until one's sink has failed on both gateways.
   */
  @Test
  void writesThroughTheThirdGatewayWhileTwoCannotConnect(@TempDir Path directory) throws Exception {
    String servers = SharedCluster.getCluster().getKafkaServers();
    String settings = "ridethrough.default=true\nbootstrap.servers=";
    Path file = Files.writeString(directory.resolve("kafka.properties"), settings + servers);
    try (var proxy = new ThrottledKafkaProxy(URI.create("kafka://" + servers).getPort(), 1 << 30);
        LocalCluster cluster =
            LocalCluster.startCluster(
                ClusterOptions.ofSize(1, 1, 3, 1)
                    .withExtraArguments("--external-kafka-config=" + file));
        Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      proxy.setAcceptsConnections(false);
      var isolatedGateways = cluster.listNodes(Role.GATEWAY).subList(1, 3);
      cluster.killNodes(isolatedGateways);
      Files.writeString(file, settings + proxy.getAddress());
      cluster.startNodes(isolatedGateways);
      ApiClient gateway = cluster.getGateway(0);

      String name =
          Stream.generate(() -> writeFirstResult(gateway, admin))
              .limit(40)
              .filter(
                  job ->
                      isolatedGateways.stream()
                          .allMatch(node -> hasSinkFailed(cluster.getClient(node), job)))
              .findFirst()
              .orElseThrow();

      Waits.waitUntil(
          "the end of sink_error",
          Duration.ofMinutes(1),
          () -> !gateway.getJobStatus(name).hasNonNull("sink_error"));
      assertThat(cluster.findLogLines("topic=" + name + " from gateway=gateway-1")).isNotEmpty();
      proxy.setAcceptsConnections(true);
      cluster.killNode("gateway-0");
      closeWindowWithOneRow(new CountingJob(cluster.getGateway(1), name), HISTORY_MILLIS + 1_000);
      try (var reader = new TopicReader(servers, name)) {
        assertThat(reader.waitForMessages(2)).map(ConsumerRecord::key).doesNotHaveDuplicates();
      }
    }
  }

  /** A timeout that the first outage had raised would hide the second for 80 s. */
  @Test
  void reportsASecondOutageAsSoonAsTheFirst() throws Exception {
    LocalCluster cluster = SharedCluster.getCluster();
    int brokerPort = URI.create("kafka://" + cluster.getKafkaServers()).getPort();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaServers()));
        var proxy = new ThrottledKafkaProxy(brokerPort, 1 << 30);
        var job = new CountingJob(cluster.getGateway(0), SharedCluster.createJobName("outages"))) {
      String groupId = publishResult(job.gateway(), job.name(), proxy.getAddress(), 1);
      Waits.waitUntil("a position", Duration.ofMinutes(1), () -> hasPosition(admin, groupId));

      for (int outage = 1; outage <= 2; outage++) {
        proxy.disconnectClients();
        closeWindowWithOneRow(job, HISTORY_MILLIS + outage * 1_000L);
        Waits.waitUntil(
            "a failed connection in outage=" + outage,
            Duration.ofSeconds(70),
            () -> job.getStatus().path("sink_error").toString().contains("no bootstrap server"));
        proxy.setAcceptsConnections(true);
        Waits.waitUntil(
            "a write", Duration.ofMinutes(1), () -> !job.getStatus().hasNonNull("sink_error"));
      }
    }
  }

  @Test
  void writesResultsOf64QueriesWithinTwoSeconds() throws Exception {
    LocalCluster cluster = SharedCluster.getCluster();
    String servers = cluster.getKafkaServers();
    Map<String, Object> properties =
        Map.of("bootstrap.servers", servers, "isolation.level", "read_committed");
    try (var proxy = new ThrottledKafkaProxy(URI.create("kafka://" + servers).getPort(), 1 << 30);
        var consumer =
            new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
        var job = new CountingJob(cluster.getGateway(0), SharedCluster.createJobName("queries"))) {
      submitJobWithQueries(job, proxy.getAddress(), 64);
      closeWindowWithOneRow(job, HISTORY_MILLIS);
      consumer.assign(List.of(new TopicPartition(job.name(), 0)));
      consumer.seekToBeginning(consumer.assignment());
      Set<String> keys = new HashSet<>();
      IntSupplier keyCounter =
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(message -> keys.add(message.key()));
            return keys.size();
          };
      Waits.waitUntil("64 results", Duration.ofMinutes(2), () -> keyCounter.getAsInt() == 64);
      proxy.setResponseDelay(Duration.ofMillis(150));

      closeWindowWithOneRow(job, HISTORY_MILLIS + 1_000);

      assertThat(Waits.pollCondition(Duration.ofSeconds(2), () -> keyCounter.getAsInt() == 128))
          .isTrue();
    }
  }

  /** Deleting the group has the effect of Kafka's expiry, which takes at least a minute. */
  @Test
  void storesThePositionOfAQuietQueryAgain() throws Exception {
    LocalCluster cluster = SharedCluster.getCluster();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaServers()));
        CountingJob job =
            new CountingJob(cluster.getGateway(0), SharedCluster.createJobName("quiet"))) {
      String groupId = publishResult(job.gateway(), job.name(), cluster.getKafkaServers(), 1);
      Waits.waitUntil("a position", Duration.ofMinutes(1), () -> hasPosition(admin, groupId));

      admin.deleteConsumerGroups(List.of(groupId)).all().get();

      assertThat(Waits.pollCondition(Duration.ofMinutes(1), () -> hasPosition(admin, groupId)))
          .isTrue();
    }
  }

  @Test
  void writesAVersionOnceIfThePositionExpiresWhileNoGatewayRuns() throws Exception {
    String servers = SharedCluster.getCluster().getKafkaServers();
    Map<String, Object> properties =
        Map.of("bootstrap.servers", servers, "isolation.level", "read_committed");
    String name = SharedCluster.createJobName("expired-position");
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1));
        Admin admin = Admin.create(Map.of("bootstrap.servers", servers));
        var consumer =
            new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      String groupId = publishResult(cluster.getGateway(0), name, servers, 1);
      Waits.waitUntil("a position", Duration.ofMinutes(1), () -> hasPosition(admin, groupId));
      String jobId = cluster.getGateway(0).getJobStatus(name).get("id").asString();
      cluster.killNodes(cluster.listNodes(Role.GATEWAY));
      // A transaction in flight could otherwise store the position after its deletion.
      admin.fenceProducers(List.of("ridethrough." + jobId + ".sink")).all().get();
      admin.deleteConsumerGroups(List.of(groupId)).all().get();

      cluster.startNodes(cluster.listNodes(Role.GATEWAY));
      Waits.waitUntil("a new position", Duration.ofMinutes(1), () -> hasPosition(admin, groupId));

      var partition = new TopicPartition(name, 0);
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(consumer.assignment());
      closeWindowWithOneRow(new CountingJob(cluster.getGateway(0), name), HISTORY_MILLIS + 1_000);
      String lastKey = "counts/" + Instant.ofEpochMilli(HISTORY_MILLIS + 1_000);
      List<String> keys = new ArrayList<>();
      Waits.waitUntil(
          "the next window's result",
          Duration.ofMinutes(1),
          () -> {
            consumer.poll(Duration.ofSeconds(1)).forEach(message -> keys.add(message.key()));
            return keys.contains(lastKey);
          });
      assertThat(keys).containsOnlyOnce("counts/" + Instant.ofEpochMilli(HISTORY_MILLIS));
    }
  }

  @Test
  void commitsAResultThatTakesLongerThanTheFirstTransactionTimeout() throws Exception {
    LocalCluster cluster = SharedCluster.getCluster();
    int brokerPort = URI.create("kafka://" + cluster.getKafkaServers()).getPort();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaServers()));
        ThrottledKafkaProxy proxy = new ThrottledKafkaProxy(brokerPort, 160_000, true);
        CountingJob job =
            new CountingJob(cluster.getGateway(0), SharedCluster.createJobName("slow"))) {
      String groupId = publishResult(job.gateway(), job.name(), proxy.getAddress(), 400_000);

      assertThat(Waits.pollCondition(Duration.ofMinutes(3), () -> hasPosition(admin, groupId)))
          .isTrue();
    }
  }

  @Test
  void writesFinalVersionAfterAnOutageLongerThanTheRetention() throws Exception {
    LocalCluster cluster = SharedCluster.getCluster();
    Map<String, Object> properties = Map.of("bootstrap.servers", cluster.getKafkaServers());
    try (Admin admin = Admin.create(properties);
        var consumer =
            new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
        CountingJob job =
            new CountingJob(cluster.getGateway(0), SharedCluster.createJobName("expired"))) {
      // The limit admits a transaction marker of 78 bytes, but no result.
      var topic = new NewTopic(job.name(), 1, (short) 1).configs(Map.of("max.message.bytes", "99"));
      admin.createTopics(List.of(topic)).all().get();
      String jobFile = JOB_FILE.formatted(job.name(), cluster.getKafkaServers());
      job.gateway()
          .submitJob(jobFile.replace("{kafka", "{retention: 3s, kafka"))
          .requireStatus(201);
      closeWindowWithOneRow(job, HISTORY_MILLIS);
      job.gateway().waitForExactResult(job.name(), "counts", HISTORY_MILLIS);
      BooleanSupplier hasExpired = () -> job.gateway().listResults(job.name(), "counts").isEmpty();
      assertThat(Waits.pollCondition(Duration.ofSeconds(10), hasExpired)).isFalse();

      var reset =
          new AlterConfigOp(new ConfigEntry("max.message.bytes", ""), AlterConfigOp.OpType.DELETE);
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, job.name());
      admin.incrementalAlterConfigs(Map.of(resource, List.of(reset))).all().get();

      consumer.assign(List.of(new TopicPartition(job.name(), 0)));
      consumer.seekToBeginning(consumer.assignment());
      List<String> keys = new ArrayList<>();
      for (int windowIndex = 1; keys.isEmpty() && windowIndex <= 60; windowIndex++) {
        closeWindowWithOneRow(job, HISTORY_MILLIS + windowIndex * 1_000L);
        consumer.poll(Duration.ofSeconds(1)).forEach(message -> keys.add(message.key()));
      }
      assertThat(keys).contains("counts/" + Instant.ofEpochMilli(HISTORY_MILLIS));
      Waits.waitUntil("the expiry", Duration.ofMinutes(1), hasExpired);
    }
  }

  @Test
  void distinguishesTheMessagesOfAResubmittedJobByTheirHeaders() {
    LocalCluster cluster = SharedCluster.getCluster();
    try (var job = new CountingJob(cluster.getGateway(0), SharedCluster.createJobName("again"));
        var reader = new TopicReader(cluster.getKafkaServers(), job.name())) {
      List<String> queryIds = new ArrayList<>();
      for (int submission = 1; submission <= 2; submission++) {
        job.gateway().deleteJob(job.name());
        var _ = publishResult(job.gateway(), job.name(), cluster.getKafkaServers(), 1);
        queryIds.add(job.getStatus().at("/queries/0/id").asString());

        var headers = reader.waitForMessages(submission).getLast().headers();

        assertThat(headers.lastHeader("job").value()).asString(US_ASCII).isEqualTo(job.name());
        assertThat(headers.lastHeader("query_id").value())
            .asString(US_ASCII)
            .isEqualTo(queryIds.getLast());
      }
      assertThat(queryIds).doesNotHaveDuplicates();
    }
  }

  @Test
  void stopsAfterARestoreUntilAnUpdateNamesANewTopic(@TempDir Path directory) throws Exception {
    String servers = SharedCluster.getCluster().getKafkaServers();
    String name = SharedCluster.createJobName("restored");
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1));
        var firstReader = new TopicReader(servers, name);
        var secondReader = new TopicReader(servers, name + "-2")) {
      CountingJob job = new CountingJob(cluster.getGateway(0), name);
      var _ = publishResult(job.gateway(), name, servers, 1);
      firstReader.waitForMessages(1);
      String backup = directory.resolve("backup").toString();
      cluster.stopAllNodes();
      Commands.runChecked("cp", "-a", cluster.getDataDirectory().toString(), backup);
      cluster.startAllNodes();
      closeWindowWithOneRow(job, HISTORY_MILLIS + 1_000);
      firstReader.waitForMessages(2);

      cluster.stopAllNodes();
      Directories.deleteTree(cluster.getDataDirectory());
      Commands.runChecked("cp", "-a", backup, cluster.getDataDirectory().toString());
      Directories.deleteTree(cluster.getDataDirectory().resolve("witness"));
      cluster.startAllNodes();
      closeWindowWithOneRow(job, HISTORY_MILLIS + 2_000);
      Waits.waitUntil(
          "sink_error",
          Duration.ofMinutes(1),
          () -> job.getStatus().path("problems").toString().contains("restore from a backup"));
      String jobFile =
          JOB_FILE.formatted(name, servers).replace("topic: " + name, "topic: " + name + "-2");
      job.gateway().updateJob(name, "", jobFile).requireStatus(200);

      assertThat(secondReader.waitForMessages(2))
          .map(ConsumerRecord::key)
          .containsExactly(
              "counts/" + Instant.ofEpochMilli(HISTORY_MILLIS),
              "counts/" + Instant.ofEpochMilli(HISTORY_MILLIS + 2_000));
      Waits.waitUntil(
          "the end of sink_error",
          Duration.ofMinutes(1),
          () -> job.getStatus().path("problems").isEmpty());
      assertThat(firstReader.waitForMessages(2)).hasSize(2);
    }
  }

  /** The producers stand in for a paused gateway, and for a sink of another cluster. */
  @Test
  void fencesOnlyTheWriterOfTheCancelledJobBeforeWriting() {
    LocalCluster cluster = SharedCluster.getCluster();
    String servers = cluster.getKafkaServers();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers));
        CountingJob job =
            new CountingJob(cluster.getGateway(0), SharedCluster.createJobName("cancelled"))) {
      String cancelledGroupId = publishResult(job.gateway(), job.name(), servers, 1);
      Waits.waitUntil(
          "a position", Duration.ofMinutes(1), () -> hasPosition(admin, cancelledGroupId));
      String cancelledId = job.gateway().getJobStatus(job.name()).get("id").asString();
      job.gateway().deleteJob(job.name());

      try (var cancelledWriter = openTransaction(servers, cancelledId, job.name());
          var otherWriter = openTransaction(servers, new UUID(1, 2).toString(), job.name())) {
        String groupId = publishResult(job.gateway(), job.name(), servers, 1);
        Waits.waitUntil("a position", Duration.ofMinutes(1), () -> hasPosition(admin, groupId));

        assertThatThrownBy(cancelledWriter::commitTransaction)
            .isInstanceOf(ProducerFencedException.class);
        otherWriter.commitTransaction();
      }
    }
  }

  /** Submits a job for the default cluster, and waits until its first result is in the topic. */
  private static String writeFirstResult(ApiClient gateway, Admin admin) {
    String name = SharedCluster.createJobName("rotation");
    String jobFile = JOB_FILE.replace(", bootstrap_servers: \"%2$s\"", "").formatted(name);
    String jobId = gateway.submitJob(jobFile).requireStatus(201).parseJson().get("id").asString();
    closeWindowWithOneRow(new CountingJob(gateway, name), HISTORY_MILLIS);
    String groupId = "ridethrough." + jobId + ".sink.v3";
    Waits.waitUntil("a position", Duration.ofSeconds(90), () -> hasPosition(admin, groupId));
    return name;
  }

  private static boolean hasSinkFailed(ApiClient gateway, String jobName) {
    return gateway
        .sendGet("/metrics")
        .body()
        .contains("ridethrough_sink_failures_total{job_name=\"" + jobName + "\"}");
  }

  /** Returns the ID of a job with {@code queryCount} equal queries. */
  private static String submitJobWithQueries(CountingJob job, String servers, int queryCount) {
    String query = JOB_FILE.substring(JOB_FILE.indexOf("  counts:"));
    String jobFile =
        IntStream.range(1, queryCount)
            .mapToObj(index -> query.replace("counts", "counts_" + index))
            .collect(Collectors.joining("", JOB_FILE.formatted(job.name(), servers), ""));
    return job.gateway().submitJob(jobFile).requireStatus(201).parseJson().get("id").asString();
  }

  private static KafkaProducer<String, String> openTransaction(
      String servers, String jobId, String topic) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            servers,
            "transactional.id",
            "ridethrough." + jobId + ".sink",
            "transaction.timeout.ms",
            600_000);
    var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    producer.beginTransaction();
    var _ = producer.send(new ProducerRecord<>(topic, "result"));
    producer.flush();
    return producer;
  }

  private static void closeWindowWithOneRow(CountingJob job, long startMillis) {
    job.postCsv("id,ts\n1," + startMillis).requireStatus(200);
    job.closeWindows(startMillis + 1_000);
  }

  /** Submits a job, closes one window, and returns the consumer group of its position. */
  private static String publishResult(
      ApiClient gateway, String name, String servers, int groupCount) {
    String jobId =
        gateway
            .submitJob(JOB_FILE.formatted(name, servers))
            .requireStatus(201)
            .parseJson()
            .get("id")
            .asString();
    String body =
        new Random(1)
            .longs(groupCount)
            .mapToObj(id -> id + "," + HISTORY_MILLIS)
            .collect(Collectors.joining("\n", "id,ts\n", ""));
    gateway.postRecords(name, "text/csv", body).requireStatus(200);
    gateway.postWatermark(name, HISTORY_MILLIS + 1_000).requireStatus(200);
    return "ridethrough." + jobId + ".sink.v3";
  }

  /** A position after the start commits together with the messages of its result. */
  private static boolean hasPosition(Admin admin, String groupId) {
    return admin
        .listConsumerGroupOffsets(groupId)
        .partitionsToOffsetAndMetadata()
        .toCompletionStage()
        .toCompletableFuture()
        .join()
        .values()
        .stream()
        .anyMatch(offset -> offset != null && !offset.metadata().startsWith("0.0.0/"));
  }

  private static Void answerInHttp(ServerSocket server) throws Exception {
    while (true) {
      try (Socket client = server.accept()) {
        client.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));
        client.getInputStream().readAllBytes();
      } catch (java.net.SocketException error) {
        if (server.isClosed()) {
          throw error;
        }
      }
    }
  }
}
