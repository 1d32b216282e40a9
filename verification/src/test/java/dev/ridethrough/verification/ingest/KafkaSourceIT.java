package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A user's topic, written with kcat. Its last partition stays empty. */
class KafkaSourceIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static LocalCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 2, 1));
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
            cluster.getGateway(0), "history", "kafka: {topic: history}", "producer_timeout: 2s")) {
      Waits.waitUntil("99 closed windows", TIMEOUT, () -> job.sumRowCounts() >= 99 * 2_002);
      assertThat(job.sumRowCounts()).isEqualTo(99 * 2_002);
      List<JsonNode> rejected = job.listRejected();
      assertThat(rejected).hasSize(1);
      assertThat(rejected.getFirst().get("origin").asString()).isEqualTo("history-1@0");
      assertThat(rejected.getFirst().get("record").asString()).isEqualTo("not json");
    }
  }

  @Test
  void countsEachMessageOnceWhileGatewaysFail() throws Exception {
    String source =
        "kafka: {topic: live, bootstrap_servers: \"%s\"}".formatted(cluster.getBootstrapServers());
    try (CountingJob job = CountingJob.submitJob(cluster.getGateway(0), "live", source)) {
      Waits.waitUntil("a source error", TIMEOUT, () -> job.getStatus().hasNonNull("source_error"));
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
  void readsARecreatedTopicFromItsStart() throws Exception {
    try (CountingJob job = startReadingJob("recreated", 100)) {
      List<Node> gateways = cluster.listNodes(Role.GATEWAY);
      cluster.pauseNodes(gateways);
      try (Admin admin = createAdmin()) {
        admin.deleteTopics(List.of("recreated")).all().get();
      }
      createTopic("recreated");
      produceMessages("recreated", 0, createHistory(300));
      cluster.resumeNodes(gateways);
      produceAndWait(job, 5);
      assertThat(closeAndCountRows(job)).isEqualTo(405);
    }
  }

  /** Only a reader that keeps running knows the leader epoch of its position. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNoMessageTwiceAfterAPartitionIsTruncated(boolean restartsReader) throws Exception {
    try (CountingJob job = startReadingJob("truncated_" + restartsReader, 100)) {
      Node broker = cluster.listNodes(Role.BROKER).getFirst();
      Path segment =
          broker.dataDirectory().resolve("log/" + job.name() + "-0/00000000000000000000.log");
      long retainedBytes = Files.size(segment);
      produceAndWait(job, 50);
      List<Node> victims = new ArrayList<>(List.of(broker));
      if (restartsReader) {
        victims.addAll(cluster.listNodes(Role.GATEWAY));
      }
      cluster.killNodes(victims);
      try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        channel.truncate(retainedBytes);
      }
      // With this file, the broker would detect the loss and refuse to start.
      Files.delete(broker.dataDirectory().resolve("log/synced-ranges"));
      cluster.startNodes(victims);
      waitForSourceError(job, "has lost offset=152");
      produceAndWait(job, 5);
      assertThat(closeAndCountRows(job)).isEqualTo(155);
    }
  }

  @Test
  void reportsMessagesThatWereDeletedUnread() throws Exception {
    try (CountingJob job = startReadingJob("expired", 100)) {
      List<Node> gateways = cluster.listNodes(Role.GATEWAY);
      cluster.killNodes(gateways);
      produceMessages("expired", 0, createHistory(50));
      try (Admin admin = createAdmin()) {
        var deletion = Map.of(new TopicPartition("expired", 0), RecordsToDelete.beforeOffset(121));
        admin.deleteRecords(deletion).all().get();
      }
      cluster.startNodes(gateways);
      waitForSourceError(job, "continued at offset=121");
      produceAndWait(job, 5);
      assertThat(closeAndCountRows(job)).isEqualTo(135);
    }
  }

  /** Returns a job that has read {@code messageCount} messages and a marker from a new topic. */
  private CountingJob startReadingJob(String topic, int messageCount) throws Exception {
    createTopic(topic);
    CountingJob job =
        CountingJob.submitJob(cluster.getGateway(0), topic, "kafka: {topic: " + topic + "}");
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
    return Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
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
        cluster.getBootstrapServers(),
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
