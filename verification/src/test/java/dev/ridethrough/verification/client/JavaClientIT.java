package dev.ridethrough.verification.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.Producer;
import dev.ridethrough.client.ProducerOptions;
import dev.ridethrough.client.QueryResult;
import dev.ridethrough.client.RejectedRecord;
import dev.ridethrough.client.ResultSelection;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.client.Subscriber;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The client library on a cluster with TLS and tokens, whose gateways freeze in turn. */
@Timeout(180)
class JavaClientIT {
  private static final int RECORDS_PER_WINDOW = 5000;

  private static Path credentials;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    credentials = directory.resolve("credentials");
    Commands.runCli("credentials", "create", credentials.toString()).requireSuccess();
    cluster =
        LocalCluster.startCluster(
            ClusterOptions.ofSize(1, 1, 2, 1).withExtraArguments("--credentials=" + credentials));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void producesOnceAndKeepsSubscribingWhileGatewaysFreeze() throws Exception {
    createClient("admin").submitJob("sales", SampleJob.formatJobFile("sales"));
    List<RejectedRecord> rejections = new CopyOnWriteArrayList<>();
    ProducerOptions options = new ProducerOptions("sales", rejections::add).setBatchBytes(50_000);
    try (Subscriber subscriber =
            createClient("read").createSubscriber(new ResultSelection("sales", SampleJob.QUERY));
        Producer producer = createClient("ingest").createProducer(options)) {
      for (int index = 0; index < 2; index++) {
        Instant start = Instant.ofEpochMilli(SampleJob.START_MILLIS).plusSeconds(10L * index);
        cluster.pauseNode("gateway-" + index);
        try {
          producer.advanceWatermark(start);
          for (int id = 0; id < RECORDS_PER_WINDOW; id++) {
            producer.sendRecord(Map.of("id", id, "site", "a", "ts", start, "amount", 1));
          }
          producer.advanceWatermark(start.plusSeconds(10));
          QueryResult result = takeExactResult(subscriber);
          assertThat(result.windowStart()).isEqualTo(start);
          assertThat(result.groups().getFirst().rows().getFirst().path("amount").asInt())
              .isEqualTo(RECORDS_PER_WINDOW);
        } finally {
          cluster.resumeNode("gateway-" + index);
        }
      }
      producer.sendRecord(Map.of("id", 1, "ts", SampleJob.START_MILLIS));
      assertThat(producer.flushRecords()).isEqualTo(new Producer.Totals(2 * RECORDS_PER_WINDOW, 1));
      assertThat(rejections).extracting(RejectedRecord::reason).containsExactly("late");
    }
  }

  @Test
  void loadsFileWithIngestTokenAlone(@TempDir Path directory) throws Exception {
    createClient("admin").submitJob("files", SampleJob.formatJobFile("files"));
    Path file = Files.writeString(directory.resolve("a.ndjson"), "{\"id\":1,\"ts\":5}");
    Commands.Result load =
        Commands.runCli(
            "ingest",
            "files",
            file.toString(),
            "--url=" + cluster.formatGatewayUrls(),
            "--state-dir=" + directory,
            "--token-file=" + credentials.resolve("ingest.token"),
            "--ca-file=" + credentials.resolve("ca.pem"));
    assertThat(load.requireSuccess().stdout()).contains("Accepted 1 record");
  }

  @Test
  void namesUntrustedCertificateAndMissingRight() {
    RidethroughClient untrusting =
        new RidethroughClient(new ClientOptions(cluster.listGatewayUrls()));
    assertThatThrownBy(untrusting::listJobs).hasMessageContaining("CA file");
    assertThatThrownBy(() -> createClient("ingest").listJobs()).hasMessageContaining("HTTP 403");
  }

  private static QueryResult takeExactResult(Subscriber subscriber) {
    return Stream.generate(() -> subscriber.takeResult().orElseThrow())
        .filter(result -> result.status() == QueryResult.Status.EXACT)
        .findFirst()
        .orElseThrow();
  }

  private static RidethroughClient createClient(String right) throws IOException {
    return new RidethroughClient(
        new ClientOptions(cluster.listGatewayUrls())
            .setToken(Files.readString(credentials.resolve(right + ".token")).strip())
            .setCaFile(credentials.resolve("ca.pem")));
  }
}
