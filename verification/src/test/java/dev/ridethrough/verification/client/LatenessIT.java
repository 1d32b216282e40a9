package dev.ridethrough.verification.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.QueryResult;
import dev.ridethrough.client.ResultSelection;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.client.Subscriber;
import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Late records and their revisions, through every interface. */
@Timeout(120)
class LatenessIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long START_MILLIS = SampleJob.START_MILLIS;
  private static final String LATENESS = "allowed_lateness: 1m\n  revision_interval: 1s";

  private final LocalCluster cluster = SharedCluster.getCluster();
  private final ApiClient gateway = cluster.getGateway(0);
  private final String job = SharedCluster.createJobName("lateness");

  @TempDir Path directory;

  @AfterEach
  void deleteJob() {
    gateway.deleteJob(job);
  }

  @Test
  void revisesWindowUntilItIsFinal() throws IOException {
    String jobFile = formatJobFile(LATENESS) + "results: {kafka: {topic: %s}}".formatted(job);
    runCli("job", "submit", writeFile("job.yaml", jobFile));
    try (Subscriber subscriber = createSubscriber()) {
      String input = writeFile("a.csv", formatCsv(0, 1));
      assertThat(runCli("ingest", job, input, "--close-windows", "--state-dir=" + directory))
          .contains("revisions");
      assertThat(takeVersion(subscriber)).isEqualTo("amount=1 revision=0 final=false");

      for (int index = 0; index < 2; index++) {
        assertThat(postRecord(index, 0, formatCsv(1_000, 10)).get("accepted").asInt()).isOne();
      }
      assertThat(takeVersion(subscriber)).isEqualTo("amount=11 revision=1 final=false");
      assertThat(runCli("results", job, SampleJob.QUERY, "--format=csv"))
          .contains("status,revision,final", ",11.00,exact,1,false,");

      gateway.postWatermark(job, START_MILLIS + 70_000).requireStatus(200);
      assertThat(takeVersion(subscriber)).isEqualTo("amount=11 revision=1 final=true");
    }
    assertThat(postRecord(0, 1, formatCsv(2_000, 100)).toString()).contains("allowed_lateness");
    assertThat(runCli("job", "status", job)).contains("Final until");
    JsonNode result = gateway.listResults(job, SampleJob.QUERY).getFirst();
    assertThat(result.get("final").asBoolean()).isTrue();
    List<String> command =
        List.of("kcat", "-C", "-e", "-q", "-b", cluster.getKafkaServers(), "-t", job);
    Waits.waitUntil(
        "the final version in the sink",
        TIMEOUT,
        () ->
            Commands.runCommand(command, Map.of())
                .stdout()
                .contains("\"revision\":1,\"final\":true"));
  }

  @Test
  void revisesWindowForLateKafkaMessage() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaServers()))) {
      admin.createTopics(List.of(new NewTopic(job, 1, (short) 1))).all().get();
    }
    produceMessage(0, 1);
    gateway
        .submitJob(
            formatJobFile(LATENESS + "\n  kafka: {topic: %s, idle_timeout: 1s}".formatted(job)))
        .requireStatus(201);
    try (Subscriber subscriber = createSubscriber()) {
      produceMessage(15_000, 100);
      assertThat(takeVersion(subscriber)).isEqualTo("amount=1 revision=0 final=false");
      assertThat(takeVersion(subscriber)).isEqualTo("amount=100 revision=0 final=false");

      produceMessage(1_000, 10);
      assertThat(takeVersion(subscriber)).isEqualTo("amount=11 revision=1 final=false");
    }
  }

  private String formatJobFile(String sourceSettings) {
    return SampleJob.formatJobFile(job).replace("queries:", "  " + sourceSettings + "\nqueries:");
  }

  private static String formatCsv(long offsetMillis, int amount) {
    return "id,site,ts,amount\n1,a,%d,%d\n".formatted(START_MILLIS + offsetMillis, amount);
  }

  private JsonNode postRecord(int gatewayIndex, int sequence, String csv) {
    return cluster
        .getGateway(gatewayIndex)
        .postRecords(
            job,
            "text/csv",
            csv,
            "Producer-Id",
            "late",
            "Producer-Sequence",
            Integer.toString(sequence))
        .parseJson();
  }

  private void produceMessage(long offsetMillis, int amount) throws IOException {
    String file =
        writeFile(
            "message.json",
            "{\"id\": 1, \"site\": \"a\", \"ts\": %d, \"amount\": %d}"
                .formatted(START_MILLIS + offsetMillis, amount));
    Commands.runChecked("kcat", "-P", "-b", cluster.getKafkaServers(), "-t", job, "-p", "0", file);
  }

  private Subscriber createSubscriber() {
    return new RidethroughClient(new ClientOptions(cluster.listGatewayUrls()))
        .createSubscriber(new ResultSelection(job, SampleJob.QUERY, Instant.EPOCH, Map.of()));
  }

  private static String takeVersion(Subscriber subscriber) {
    QueryResult result =
        Stream.generate(() -> subscriber.takeResult().orElseThrow())
            .filter(each -> each.status() == QueryResult.Status.EXACT)
            .findFirst()
            .orElseThrow();
    return "amount=%d revision=%d final=%s"
        .formatted(
            result.groups().getFirst().rows().getFirst().path("amount").asInt(),
            result.getRevision(),
            result.isFinal());
  }

  private String writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text).toString();
  }

  private String runCli(String... arguments) {
    return Commands.runCli(
            Stream.concat(Stream.of(arguments), Stream.of("--url=" + cluster.formatGatewayUrls()))
                .toArray(String[]::new))
        .requireSuccess()
        .stdout();
  }
}
