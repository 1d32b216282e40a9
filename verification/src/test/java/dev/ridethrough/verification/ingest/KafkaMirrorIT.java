package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static dev.ridethrough.verification.ingest.CountingJob.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.PortRange;
import dev.ridethrough.verification.cluster.StockKafka;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source whose address fails over to another Kafka cluster with a copy of its topic. */
class KafkaMirrorIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long SECOND_WINDOW_MILLIS = HISTORY_MILLIS + WINDOW_MILLIS;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsEachMessageOnceFromAMirror(boolean hasSameClusterId, @TempDir Path directory)
      throws Exception {
    String clusterId = Uuid.randomUuid().toString();
    String mirrorId = hasSameClusterId ? clusterId : Uuid.randomUuid().toString();
    try (PortRange ports = PortRange.reserveRange();
        var original =
            new StockKafka(directory.resolve("a"), ports.getBasePort(), 1, Map.of(), clusterId);
        var mirror =
            new StockKafka(directory.resolve("b"), ports.getBasePort(), 1, Map.of(), mirrorId);
        LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1))) {
      startKafka(original, HISTORY_MILLIS);
      CountingJob job = submitJobAndWaitForCommit(cluster, original);

      original.close();
      startKafka(mirror, HISTORY_MILLIS, SECOND_WINDOW_MILLIS);
      waitForMirror(job);

      mirror.close();
      original.startAllBrokers();
      Waits.waitUntil(
          "no source_error", TIMEOUT, () -> !job.getStatus().hasNonNull("source_error"));

      original.close();
      mirror.startAllBrokers();
      job.resetToCurrentTopic("\"offsets\": {\"0\": 1}");
      job.closeWindows(SECOND_WINDOW_MILLIS);
      assertThat(job.waitForTotals(HISTORY_MILLIS).get("row_count").asLong()).isOne();

      Waits.waitUntil("the mirror's commit", TIMEOUT, () -> hasRead(job, "input-0@2"));
      job.closeWindows(SECOND_WINDOW_MILLIS + WINDOW_MILLIS);
      assertThat(job.waitForTotals(SECOND_WINDOW_MILLIS).get("row_count").asLong()).isOne();
    }
  }

  @Test
  void readsARebuiltKafkaWithEarlierEventTimesAfterAReset(@TempDir Path directory)
      throws Exception {
    try (PortRange ports = PortRange.reserveRange();
        var original = new StockKafka(directory.resolve("a"), ports.getBasePort(), 1, Map.of());
        var rebuilt = new StockKafka(directory.resolve("b"), ports.getBasePort(), 1, Map.of());
        LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1))) {
      startKafka(original, HISTORY_MILLIS + 1);
      CountingJob job = submitJobAndWaitForCommit(cluster, original);

      original.close();
      startKafka(rebuilt, HISTORY_MILLIS, HISTORY_MILLIS + 2);
      job.resetToCurrentTopic("\"to\": \"earliest\"");
      job.closeWindows(SECOND_WINDOW_MILLIS);

      assertThat(job.waitForTotals(HISTORY_MILLIS).get("row_count").asLong()).isEqualTo(3);
    }
  }

  @Test
  void readsNothingWhileTheBootstrapServersBelongToTwoClusters(@TempDir Path directory)
      throws Exception {
    try (PortRange ports = PortRange.reserveRange();
        var first = new StockKafka(directory.resolve("a"), ports.getBasePort(), 1, Map.of());
        var second = new StockKafka(directory.resolve("b"), ports.getBasePort() + 2, 1, Map.of());
        LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1))) {
      startKafka(first, HISTORY_MILLIS);
      startKafka(second, HISTORY_MILLIS);
      CountingJob job =
          CountingJob.submitJob(
              cluster.getGateway(0),
              "ambiguous",
              "kafka: {topic: input, bootstrap_servers: '%s,%s'}"
                  .formatted(first.getBootstrapServers(), second.getBootstrapServers()));
      Waits.waitUntil(
          "a source_error that names both clusters, or a commit",
          TIMEOUT,
          () ->
              job.getStatus().path("source_error").toString().contains("two Kafka clusters")
                  || hasRead(job, "input-0@1"));
      assertThat(job.listRejected()).isEmpty();

      second.close();
      Waits.waitUntil("the first commit", TIMEOUT, () -> hasRead(job, "input-0@1"));

      first.close();
      second.startAllBrokers();
      waitForMirror(job);
      first.startAllBrokers();
      Waits.waitUntil(
          "a source_error that names both clusters after the first has returned",
          TIMEOUT,
          () -> job.getStatus().path("source_error").toString().contains("two Kafka clusters"));
    }
  }

  private static CountingJob submitJobAndWaitForCommit(LocalCluster cluster, StockKafka kafka) {
    CountingJob job =
        CountingJob.submitJob(
            cluster.getGateway(0),
            "mirrored",
            "kafka: {topic: input, bootstrap_servers: '%s'}"
                .formatted(kafka.getBootstrapServers()));
    Waits.waitUntil("the first commit", TIMEOUT, () -> hasRead(job, "input-0@1"));
    return job;
  }

  private static void waitForMirror(CountingJob job) {
    assertThat(job.waitForSourcePause()).contains("may be missing or count twice");
  }

  private static boolean hasRead(CountingJob job, String markerOrigin) {
    return job.listRejected().stream()
            .anyMatch(row -> row.get("origin").asString().equals(markerOrigin))
        && job.getStatus().at("/kafka_source/lag_messages").asLong(-1) == 0;
  }

  /** The topic gets a record for each of {@code timesMillis}, and then an invalid marker. */
  private static void startKafka(StockKafka kafka, long... timesMillis) throws Exception {
    kafka.startAllBrokers();
    Map<String, Object> properties = Map.of("bootstrap.servers", kafka.getBootstrapServers());
    try (Admin admin = Admin.create(properties);
        var producer =
            new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      admin.createTopics(List.of(new NewTopic("input", 1, (short) 1))).all().get();
      for (long timeMillis : timesMillis) {
        String value = "{\"id\": 1, \"ts\": %d, \"amount\": 1}".formatted(timeMillis);
        producer.send(new ProducerRecord<>("input", value)).get();
      }
      producer.send(new ProducerRecord<>("input", "marker")).get();
    }
  }
}
