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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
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
