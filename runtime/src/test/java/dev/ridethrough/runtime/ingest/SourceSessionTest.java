package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.gateway.ingest.Format1Checkpoint;
import dev.ridethrough.core.gateway.ingest.SourceCheckpoint;
import dev.ridethrough.core.gateway.ingest.SourceProgress;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.runtime.kafka.EmbeddedKafka;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SourceSessionTest {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final String JOB_FILE =
      """
      name: upgraded
      source:
        name: readings
        kafka: {topic: input}
        columns: {meter_id: BIGINT, ts: TIMESTAMP}
        partition_key: meter_id
        event_time: ts
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;

  @Test
  void repeatsAFormat1BatchOnlyOnceItHasReadTheWholeRange(@TempDir Path directory)
      throws Exception {
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory)) {
      KafkaClientSettings settings = kafka.createSettings();
      kafka.createTopic("input");
      try (var producer = new KafkaProducer<byte[], byte[]>(settings.createProducerProperties())) {
        producer.send(new ProducerRecord<>("input", "{}".getBytes(UTF_8))).get();
      }
      MemoryPool pool = new MemoryPool(1 << 30);
      Supplier<MemoryPool.Reservation> reservations = () -> pool.createReservation("source", 1);
      UUID jobId = UUID.randomUUID();
      try (var client =
              new SourceClient<SourceSession.Fetch>(settings, "input", reservations.get());
          var committer = new SourceCommitter(jobId, null, null)) {
        while (client.findTopic() == null) {
          client.pollResponses(POLL_TIMEOUT);
        }
        // The partition has lost the second message of the range.
        SourceProgress progress = createProgress(client.findTopic().id(), 2);
        var session =
            new SourceSession(
                new SourceSession.Resources(jobId, settings, client, committer, null, reservations),
                progress);
        for (boolean isEndStale : List.of(true, false)) {
          List<SourceClient.Response<SourceSession.Fetch>> responses = List.of();
          while (responses.isEmpty()) {
            responses = client.pollResponses(session.startRequests(progress, client.findTopic()));
          }
          if (isEndStale) {
            responses
                .getFirst()
                .partitions()
                .getFirst()
                .setHighWatermark(0)
                .setLastStableOffset(0)
                .setRecords(null);
          }
          session.handleResponse(responses.getFirst());
          session.startRequests(progress, client.findTopic());
          assertThat(committer.canStart(true)).as("no commit has started").isEqualTo(isEndStale);
        }
      }
    }
  }

  private static SourceProgress createProgress(String topicId, long endOffset) {
    return new SourceProgress(
        JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1)),
        topicId,
        List.of(new SourceProgress.Partition(new SourceCheckpoint(0, 0, null, 0), null, 0)),
        new Format1Checkpoint(
            1, 0, topicId, null, List.of(new Format1Checkpoint.OffsetRange(0, endOffset))),
        List.of(0),
        false,
        false,
        false,
        0,
        0,
        System.currentTimeMillis());
  }
}
