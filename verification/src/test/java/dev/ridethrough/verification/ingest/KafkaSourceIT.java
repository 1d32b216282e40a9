package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.KafkaUse;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A user's topic, written with kcat and the Java producer. Its last partition stays empty. */
class KafkaSourceIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** With allowed lateness, a revision would hide a window that closes before its messages. */
  private static final String NO_LATENESS = "allowed_lateness: 0s";

  private static LocalCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startCluster(
            ClusterOptions.ofSize(1, 1, 2, 1)
                .withKafka(KafkaUse.ENDPOINTS)
                .withExtraArguments("--gateway-java-options=-Xmx512m"));
  }

  @AfterEach
  void restartKilledBrokers() {
    cluster.startNodes(
        cluster.listNodes(Role.BROKER).stream().filter(node -> !node.isAlive()).toList());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void readsABacklogOfUnevenPartitionsAndKeepsBadMessages() throws Exception {
    createTopic("history");
    produceMessages(
        "history",
        0,
        formatMessages(LongStream.range(0, 200_000).map(index -> HISTORY_MILLIS + index)));
    produceMessages("history", 1, List.of("not json"));
    produceMessages(
        "history",
        1,
        formatMessages(LongStream.range(0, 200).map(index -> HISTORY_MILLIS + index * 1_000)));
    try (CountingJob job =
        CountingJob.submitJob(
            cluster.getGateway(0),
            "history",
            "kafka: {topic: history, idle_timeout: 2s}",
            "producer_timeout: 2s",
            NO_LATENESS)) {
      Waits.waitUntil("100 closed windows", TIMEOUT, () -> job.sumRowCounts() >= 100 * 2_002);
      assertThat(job.sumRowCounts()).isEqualTo(100 * 2_002);
      List<JsonNode> rejected = job.listRejected();
      assertThat(rejected).hasSize(1);
      assertThat(rejected.getFirst().get("origin").asString()).isEqualTo("history-1@0");
      assertThat(rejected.getFirst().get("record").asString()).isEqualTo("not json");
    }
  }

  @Test
  void countsEachMessageOnceWhileGatewaysFail() throws Exception {
    String source =
        "kafka: {topic: live, bootstrap_servers: \"%s\", idle_timeout: 1s}"
            .formatted(cluster.getKafkaServers());
    try (CountingJob job =
        CountingJob.submitJob(cluster.getGateway(0), "live", source, NO_LATENESS)) {
      waitForSourceError(job, "the topic does not exist");
      createTopic("live");
      Waits.waitUntil(
          "no source error", TIMEOUT, () -> !job.getStatus().hasNonNull("source_error"));
      CompletableFuture<Void> faults =
          CompletableFuture.runAsync(KafkaSourceIT::injectGatewayFaults);
      long messageCount = 0;
      for (int round = 0; !faults.isDone(); round++) {
        // Ahead of the clock, so that a slow start of kcat cannot make the messages late.
        long timeMillis = System.currentTimeMillis() + 2_000;
        produceMessages(
            "live", round % 2, formatMessages(LongStream.range(timeMillis - 500, timeMillis)));
        messageCount += 500;
      }
      faults.get();
      long expectedCount = messageCount;
      Waits.waitUntil("all messages counted", TIMEOUT, () -> job.sumRowCounts() >= expectedCount);
      assertThat(job.sumRowCounts()).isEqualTo(expectedCount);
      assertThat(job.listRejected()).isEmpty();
    }
  }

  @Test
  void keepsOffsetsAndReadsAddedColumnAfterAnUpdate() throws Exception {
    try (CountingJob job = startReadingJob("updated", 100)) {
      String yaml = job.getStatus().get("definition").asString();
      String query = yaml.substring(yaml.indexOf("  totals:")).replace("totals", "taxes");
      String updatedYaml =
          yaml.replace("ts: TIMESTAMP", "ts: TIMESTAMP, tax: INT")
                  .replace("event_time: ts", "event_time: ts\n  optional_columns: [tax]")
              + query.replace("SUM(amount)", "SUM(tax * 2)");
      job.gateway().updateJob(job.name(), "", updatedYaml).requireStatus(200);
      long startMillis = HISTORY_MILLIS + CountingJob.WINDOW_MILLIS;
      produceMessages(
          job.name(), 1, List.of("{\"id\": 1, \"ts\": %d, \"tax\": 21}".formatted(startMillis)));
      assertAllCounted(job, 101);
      JsonNode result = job.gateway().waitForExactResult(job.name(), "taxes", startMillis);
      assertThat(result.at("/groups/0/rows/0/total").asInt()).isEqualTo(42);
    }
  }

  /** A partition that grows past the old offset again differs only in its leader epoch. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 80"})
  void countsEachMessageOnceAfterAPartitionIsTruncated(boolean restartsReaders, int regrownCount)
      throws Exception {
    try (CountingJob job = startReadingJob("truncated_" + restartsReaders + regrownCount, 100)) {
      List<Node> brokers = cluster.listNodes(Role.KAFKA);
      Path segment = getFirstSegment(job.name());
      long retainedBytes = Files.size(segment);
      produceAndWait(job, 50);
      waitForCommit(job);

      List<Node> gateways = restartsReaders ? cluster.listNodes(Role.GATEWAY) : List.of();

      cluster.killNodes(Stream.concat(brokers.stream(), gateways.stream()).toList());
      try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        channel.truncate(retainedBytes);
      }
      cluster.startNodes(brokers);
      try (var producer = createProducer(Map.of())) {
        createHistory(regrownCount)
            .forEach(message -> producer.send(new ProducerRecord<>(job.name(), 0, null, message)));
      }
      cluster.startNodes(gateways);

      waitForSourceError(job, "waits at offset=101: Kafka has truncated");
      assertThat(job.getStatus().at("/kafka_source/last_gap").asString())
          .containsPattern("has lost offset=15[23],");
      job.resetSource("{\"to\": \"earliest\"}").requireStatus(200);
      produceAndWait(job, 5);
      assertThat(closeAndCountRows(job)).isEqualTo(155 + regrownCount);
    }
  }

  @Test
  void countsATransactionThatCommitsAfterItsWindowsEnd() throws Exception {
    createTopic("transactional");
    try (CountingJob job = submitJob("transactional", "");
        var plainProducer = createProducer(Map.of());
        var transactionalProducer = createProducer(Map.of("transactional.id", "test"))) {
      transactionalProducer.initTransactions();
      transactionalProducer.beginTransaction();
      sendCurrentMessages(transactionalProducer, job, 1, 1);
      transactionalProducer.abortTransaction();
      long messageCount = sendCurrentMessages(plainProducer, job, 30, 0);
      transactionalProducer.beginTransaction();
      messageCount += sendCurrentMessages(transactionalProducer, job, 2, 1);
      messageCount += sendCurrentMessages(plainProducer, job, 40, 0);
      waitForHold(job, 1, "open_transaction");
      transactionalProducer.commitTransaction();
      assertAllCounted(job, messageCount);
    }
  }

  @Test
  void countsTheBacklogOfAPausedPartitionAfterATakeover() throws Exception {
    createTopic("paused");
    try (CountingJob job = submitJob("paused", "");
        var producer = createProducer(Map.of())) {
      long messageCount = sendCurrentMessages(producer, job, 40, 0, 1);
      long pauseMillis = System.currentTimeMillis();
      messageCount += sendCurrentMessages(producer, job, 30, 0);
      long topicPauseMillis = System.currentTimeMillis();
      waitForHold(job, 1, "silent");
      List<Node> gateways = cluster.listNodes(Role.GATEWAY);
      cluster.killNodes(gateways);
      cluster.startNodes(gateways);
      Waits.sleepFor(Duration.ofSeconds(3));
      waitForHold(job, 1, "silent");
      long endMillis = System.currentTimeMillis();
      produceMessages("paused", 0, formatMessages(LongStream.range(topicPauseMillis, endMillis)));
      produceMessages("paused", 1, formatMessages(LongStream.range(pauseMillis, endMillis)));
      assertAllCounted(job, messageCount + 2 * endMillis - pauseMillis - topicPauseMillis);
    }
  }

  /** The log is unavailable from the batch's fetch until compaction has changed its range. */
  @Test
  void countsWhatRemainsOfABatchThatIsCompactedBeforeItsCommit() throws Exception {
    try (CountingJob job = startReadingJob("compacted", 0);
        var producer = createProducer(Map.of())) {
      waitForCommit(job);
      List<Node> brokers = cluster.listNodes(Role.BROKER);
      cluster.killNodes(brokers);
      List<String> messages = createHistory(1_000);
      for (int index = 0; index < messages.size(); index++) {
        producer.send(
            new ProducerRecord<>("compacted", 0, "key" + index % 10, messages.get(index)));
      }
      producer.flush();
      Waits.waitUntil(
          "a failed commit",
          TIMEOUT,
          () -> cluster.findLogLines("job=compacted").toString().contains("has not been stored"));
      setConfig(ConfigResource.Type.TOPIC, "compacted", "max.compaction.lag.ms", "1");
      setConfig(ConfigResource.Type.TOPIC, "compacted", "cleanup.policy", "compact");
      setConfig(ConfigResource.Type.BROKER, "", "log.cleaner.backoff.ms", "200");
      Path segment = getFirstSegment("compacted");
      Waits.waitUntil(
          "the compaction",
          TIMEOUT,
          () -> {
            // Only an append closes the active segment.
            producer.send(new ProducerRecord<>("compacted", 0, "tombstone", null));
            return segment.toFile().length() < 10_000;
          });
      // Exceeds the timeout of an append that was fetched before the compaction.
      Waits.sleepFor(Duration.ofSeconds(11));
      cluster.startNodes(brokers);

      waitUntilRead(job);
      assertThat(closeAndCountRows(job)).isEqualTo(10);
    }
  }

  /** One fetch holds all the messages in compressed form. */
  @ParameterizedTest
  @CsvSource({"50000, 20000", "200, 900000"})
  void readsHighlyCompressedMessagesWithinTheHeap(int messageCount, int paddingBytes)
      throws Exception {
    String topic = "compressed_" + messageCount;
    producePaddedHistory(topic, messageCount, paddingBytes, "zstd");
    try (CountingJob job = submitJob(topic, "")) {
      assertAllCounted(job, messageCount);
    }
  }

  @Test
  void readsABacklogAt8MegabitsPerSecondAndReportsAnOutage() throws Exception {
    producePaddedHistory("distant", 5_000, 1_000, "none");
    int brokerPort = URI.create("kafka://" + cluster.getKafkaServers()).getPort();
    ThrottledKafkaProxy proxy = new ThrottledKafkaProxy(brokerPort, 1_000_000);
    try (CountingJob job =
        submitJob("distant", "bootstrap_servers: '%s'".formatted(proxy.getAddress()))) {
      try (proxy) {
        assertAllCounted(job, 5_000);
      }
      waitForSourceError(job, "cannot read topic=distant from " + proxy.getAddress());
    }
  }

  /** The short {@code producer_timeout} only shortens the first wait for the empty partition. */
  private static CountingJob submitJob(String topic, String kafkaSetting) {
    String source = "kafka: {topic: %s, %s}".formatted(topic, kafkaSetting);
    return CountingJob.submitJob(
        cluster.getGateway(0), topic, source, "producer_timeout: 1s", NO_LATENESS);
  }

  private static void assertAllCounted(CountingJob job, long expectedCount) {
    waitUntilRead(job);
    assertThat(job.listRejected()).allMatch(row -> row.get("reason").asString().equals("invalid"));
    Waits.waitUntil(
        "all messages counted",
        TIMEOUT,
        () -> {
          job.closeWindows(System.currentTimeMillis());
          return job.sumRowCounts() >= expectedCount;
        });
    assertThat(job.sumRowCounts()).isEqualTo(expectedCount);
  }

  /** Appends an invalid message to the first two partitions, and waits for their rejections. */
  private static void waitUntilRead(CountingJob job) {
    String marker = UUID.randomUUID().toString();
    try (var producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(job.name(), 0, marker, marker));
      producer.send(new ProducerRecord<>(job.name(), 1, marker, marker));
    }
    Waits.waitUntil(
        "the markers' rejections",
        TIMEOUT,
        () ->
            job.listRejected().stream().filter(row -> row.toString().contains(marker)).count()
                >= 2);
  }

  private static void waitForHold(CountingJob job, int partition, String reason) {
    Waits.waitUntil(
        "holding_partition=%d with hold_reason=%s".formatted(partition, reason),
        TIMEOUT,
        () -> {
          JsonNode source = job.getStatus().path("kafka_source");
          return source.path("holding_partition").asInt(-1) == partition
              && source.path("hold_reason").asString("").equals(reason);
        });
  }

  /** Sends one message to each partition every 100 ms, and returns the number of messages. */
  private static long sendCurrentMessages(
      KafkaProducer<String, String> producer, CountingJob job, int roundCount, int... partitions) {
    for (int round = 0; round < roundCount; round++) {
      String message = formatMessages(LongStream.of(System.currentTimeMillis())).getFirst();
      for (int partition : partitions) {
        producer.send(new ProducerRecord<>(job.name(), partition, null, message));
      }
      producer.flush();
      Waits.sleepFor(Duration.ofMillis(100));
    }
    return (long) roundCount * partitions.length;
  }

  private static void producePaddedHistory(
      String topic, int messageCount, int paddingBytes, String compression) throws Exception {
    createTopic(topic);
    String prefix = "{\"padding\": \"%s\", ".formatted("x".repeat(paddingBytes));
    List<String> messages = createHistory(messageCount);
    try (var producer =
        createProducer(Map.of("compression.type", compression, "batch.size", 500_000))) {
      for (int index = 0; index < messageCount; index++) {
        String message = prefix + messages.get(index).substring(1);
        producer.send(new ProducerRecord<>(topic, index % 2, null, message));
      }
    }
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> settings) {
    Map<String, Object> properties = new HashMap<>(settings);
    properties.put("bootstrap.servers", cluster.getKafkaServers());
    properties.put("max.in.flight.requests.per.connection", 1);
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  private static void setConfig(ConfigResource.Type type, String name, String key, String value)
      throws InterruptedException, ExecutionException {
    var change = new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET);
    try (Admin admin = createAdmin()) {
      admin
          .incrementalAlterConfigs(Map.of(new ConfigResource(type, name), List.of(change)))
          .all()
          .get();
    }
  }

  private static Path getFirstSegment(String topic) {
    Node broker = cluster.listNodes(Role.KAFKA).getFirst();
    return broker.dataDirectory().resolve("log/" + topic + "-0/00000000000000000000.log");
  }

  /** Returns a job that has read {@code messageCount} messages and a marker from a new topic. */
  private CountingJob startReadingJob(String topic, int messageCount) throws Exception {
    createTopic(topic);
    // No follower can confirm a gap in a topic with one replica.
    String source = "kafka: {topic: %s, compacted: %b}".formatted(topic, topic.equals("compacted"));
    CountingJob job = CountingJob.submitJob(cluster.getGateway(0), topic, source, NO_LATENESS);
    produceAndWait(job, messageCount);
    return job;
  }

  /** Follows the messages with an invalid one, whose rejection shows that all have been read. */
  private void produceAndWait(CountingJob job, int messageCount) throws IOException {
    String marker = UUID.randomUUID().toString();
    List<String> messages = new ArrayList<>(createHistory(messageCount));
    messages.add(marker);
    produceMessages(job.name(), 0, messages);
    Waits.waitUntil(
        "the marker's rejection",
        TIMEOUT,
        () -> job.listRejected().stream().anyMatch(row -> row.toString().contains(marker)));
  }

  /** A rejection is listed before its batch's commit, and after that of the previous batch. */
  private void waitForCommit(CountingJob job) throws IOException {
    produceAndWait(job, 0);
  }

  private static void waitForSourceError(CountingJob job, String expectedText) {
    Waits.waitUntil(
        "source_error=" + expectedText,
        TIMEOUT,
        () -> job.getStatus().path("source_error").toString().contains(expectedText));
  }

  private static long closeAndCountRows(CountingJob job) {
    job.closeWindows(HISTORY_MILLIS + CountingJob.WINDOW_MILLIS);
    return job.waitForRowCount(HISTORY_MILLIS);
  }

  private static List<String> createHistory(int messageCount) {
    return formatMessages(LongStream.range(HISTORY_MILLIS, HISTORY_MILLIS + messageCount));
  }

  private static Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", cluster.getKafkaServers()));
  }

  private static void injectGatewayFaults() {
    List<Node> gateways = cluster.listNodes(Role.GATEWAY);
    for (Node gateway : gateways) {
      Waits.sleepFor(Duration.ofSeconds(1));
      cluster.pauseNodes(List.of(gateway));
      Waits.sleepFor(Duration.ofSeconds(3));
      cluster.resumeNodes(List.of(gateway));
    }
    Waits.sleepFor(Duration.ofSeconds(1));
    cluster.killNodes(gateways);
    Waits.sleepFor(Duration.ofSeconds(4));
    cluster.startNodes(gateways);
  }

  private static void createTopic(String topic) throws InterruptedException, ExecutionException {
    try (Admin admin = createAdmin()) {
      admin.createTopics(List.of(new NewTopic(topic, 3, (short) 1))).all().get();
    }
  }

  private static List<String> formatMessages(LongStream timesMillis) {
    return timesMillis.mapToObj("{\"id\": %1$d, \"ts\": %1$d, \"amount\": 1}"::formatted).toList();
  }

  private void produceMessages(String topic, int partition, List<String> messages)
      throws IOException {
    Path file = Files.write(directory.resolve("messages.ndjson"), messages);
    Commands.runChecked(
        "kcat",
        "-P",
        "-b",
        cluster.getKafkaServers(),
        "-t",
        topic,
        "-p",
        Integer.toString(partition),
        "-X",
        "enable.idempotence=true",
        "-l",
        file.toString());
  }
}
