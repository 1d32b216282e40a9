package dev.ridethrough.verification.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.KafkaUse;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import dev.ridethrough.verification.http.EventStream;
import dev.ridethrough.verification.http.Json;
import dev.ridethrough.verification.ingest.ThrottledKafkaProxy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Results and the Kafka sink, which is read with kcat, while workers and gateways fail. */
class ServingFaultsIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startCluster(ClusterOptions.ofSize(2, 2, 2, 1).withKafka(KafkaUse.ENDPOINTS));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void movesFromUnavailableToExactWhileAPausedGatewayIsBehind() {
    ApiClient gateway = cluster.getGateway(1);
    List<Node> workers = cluster.listNodes(Role.WORKER);
    try (SalesJob job = SalesJob.submitJob(gateway, "outage", "results: {kafka: {topic: outage}}");
        EventStream stream = gateway.openEventStream(job.getResultsPath("/stream"))) {
      cluster.killNodes(workers);
      job.postLines(SalesJob.formatItems(System.currentTimeMillis() + 1_000, 3));

      JsonNode unavailable = stream.takeEvent(TIMEOUT).parseJson();
      assertThat(unavailable.get("status").asString()).isEqualTo("unavailable");
      assertThat(unavailable.get("reason").asString()).isNotBlank();
      assertThat(gateway.getJobStatus(job.name()).get("state").asString()).isEqualTo("waiting");
      waitForMessage("outage", unavailable);

      cluster.pauseNode("gateway-0");
      cluster.startNodes(workers);
      JsonNode exact = stream.takeEvent(TIMEOUT).parseJson();
      assertThat(exact.get("status").asString()).isEqualTo("exact");
      waitForMessage("outage", exact);
      cluster.resumeNode("gateway-0");

      ApiResponse firstAnswer =
          Waits.waitForValue(
              "an answer of the resumed gateway",
              TIMEOUT,
              () ->
                  Optional.of(cluster.getGateway(0).sendGet(job.getResultsPath("/latest")))
                      .filter(response -> response.status() != 503));
      assertThat(firstAnswer.parseJson()).isEqualTo(exact);
      assertThat(readMessages("outage", "read_uncommitted"))
          .map(message -> message.get("version").asLong())
          .isSorted();
    }
  }

  @Test
  void writesEveryWindowOnceWhileEachGatewayFailsInTurn() {
    String settings = "results: {kafka: {topic: failover}}";
    try (SalesJob job = SalesJob.submitJob(cluster.getGateway(0), "failover", settings)) {
      waitForMessage("failover", job.publishWindow(0, 1));
      for (int index = 0; index < 2; index++) {
        SalesJob survivor = job.selectGateway(cluster.getGateway(1 - index));
        cluster.pauseNode("gateway-" + index);
        waitForMessage("failover", survivor.publishWindow(1 + 2 * index, 1));
        cluster.resumeNode("gateway-" + index);
        waitForMessage("failover", survivor.publishWindow(2 + 2 * index, 1));
      }
      cluster.killNodes(cluster.listNodes(Role.GATEWAY));
      cluster.startNodes(cluster.listNodes(Role.GATEWAY));
      waitForMessage("failover", job.publishWindow(5, 1));

      assertThat(readMessages("failover", "read_committed"))
          .isEqualTo(job.gateway().listResults(job.name(), SalesJob.QUERY));
    }
  }

  /** The writer is unknown, so each gateway is paused in turn until a message has been aborted. */
  @Test
  void writesEveryWindowOnceWhenTheWriterIsPausedInsideATransaction() throws IOException {
    int brokerPort = URI.create("kafka://" + cluster.getKafkaServers()).getPort();
    try (var proxy = new ThrottledKafkaProxy(brokerPort, 1 << 30);
        SalesJob job =
            SalesJob.submitJob(
                cluster.getGateway(0),
                "aborted",
                "results: {kafka: {topic: aborted, bootstrap_servers: '%s'}}"
                    .formatted(proxy.getAddress()))) {
      waitForMessage("aborted", job.publishWindow(0, 1));
      int windowCount = 1;
      for (int round = 0; countAbortedMessages("aborted") == 0; round++) {
        assertThat(round).as("attempts to interrupt a transaction").isLessThan(20);
        SalesJob survivor = job.selectGateway(cluster.getGateway(1 - round % 2));
        ThrottledKafkaProxy.CommitHold hold = proxy.holdCommits();
        survivor.postLines(
            IntStream.range(windowCount, windowCount + 300)
                .mapToObj(index -> SalesJob.formatItems(SalesJob.getStartMillis(index), 1))
                .collect(Collectors.joining()));
        windowCount += 300;
        JsonNode lastResult = survivor.finishWindow(windowCount - 1);
        Waits.waitUntil("the commit of a message", TIMEOUT, hold::holdsCommit);
        cluster.pauseNode("gateway-" + round % 2);
        hold.admitLaterCommits();
        waitForMessage("aborted", lastResult);
        hold.releaseCommits();
        cluster.resumeNode("gateway-" + round % 2);
        waitForMessage("aborted", survivor.publishWindow(windowCount++, 1));
      }
      assertThat(readMessages("aborted", "read_committed"))
          .map(SalesJob::parseStartMillis)
          .hasSize(windowCount)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void showsASinkErrorInEveryGatewaysStatus() throws IOException {
    try (ServerSocket silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        SalesJob job =
            SalesJob.submitJob(
                cluster.getGateway(0),
                "unreachable",
                "results: {kafka: {topic: absent, bootstrap_servers: '127.0.0.1:%d'}}"
                    .formatted(silentServer.getLocalPort()))) {
      for (ApiClient gateway : List.of(cluster.getGateway(0), cluster.getGateway(1))) {
        Waits.waitUntil(
            "sink_error",
            TIMEOUT,
            () ->
                gateway
                    .getJobStatus(job.name())
                    .get("sink_error")
                    .asString("")
                    .startsWith("cannot write topic=absent"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1_048_588, 30_000})
  void dividesALargeResultIntoParts(int maxMessageBytes) throws Exception {
    String topic = "large_" + maxMessageBytes;
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaServers()))) {
      Map<String, String> config = Map.of("max.message.bytes", String.valueOf(maxMessageBytes));
      admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(config))).all().get();
    }
    String settings = "results: {kafka: {topic: %s}}".formatted(topic);
    try (SalesJob job = SalesJob.submitJob(cluster.getGateway(0), topic, settings)) {
      JsonNode result = job.publishWindow(0, 30_000);
      waitForMessage(topic, job.publishWindow(1, 1));

      List<JsonNode> parts =
          readMessages(topic, "read_committed").stream().filter(part -> part.has("part")).toList();
      assertThat(parts.size())
          .isGreaterThan(1)
          .isEqualTo(parts.getFirst().get("part_count").asInt());
      List<JsonNode> groups =
          parts.stream().flatMap(part -> part.get("groups").valueStream()).toList();
      assertThat(groups.equals(result.get("groups").valueStream().toList())).isTrue();
    }
  }

  private static int countAbortedMessages(String topic) {
    return readMessages(topic, "read_uncommitted").size()
        - readMessages(topic, "read_committed").size();
  }

  private static void waitForMessage(String topic, JsonNode result) {
    Waits.waitUntil(
        "version=%s in topic=%s".formatted(result.get("version"), topic),
        TIMEOUT,
        () -> readMessages(topic, "read_committed").contains(result));
  }

  /** Returns no messages if the topic does not exist yet. */
  private static List<JsonNode> readMessages(String topic, String isolationLevel) {
    List<String> command =
        List.of(
            "kcat",
            "-C",
            "-e",
            "-q",
            "-b",
            cluster.getKafkaServers(),
            "-t",
            topic,
            "-X",
            "isolation.level=" + isolationLevel);
    return Commands.runCommand(command, Map.of())
        .stdout()
        .lines()
        .map(Json.MAPPER::readTree)
        .toList();
  }
}
