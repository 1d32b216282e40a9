package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a sink's topic holds after the job, its topics, or the topic itself have changed. */
class KafkaSinkContentIT {
  private static final String SELECT =
      "SELECT id, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1'"
          + " SECOND)) GROUP BY window_start, window_end, id HAVING COUNT(*) = 1";
  private static final String JOB_FILE =
      """
      name: %1$s
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        event_time: ts
        allowed_lateness: 1h
        revision_interval: 1s
      results: {kafka: {bootstrap_servers: "%2$s", %3$s}}
      queries:
        first: {sql: "%4$s"}
        second: {sql: "%4$s"}
      """;

  private final String servers = SharedCluster.getCluster().getKafkaServers();
  private final CountingJob job =
      new CountingJob(
          SharedCluster.getCluster().getGateway(0), SharedCluster.createJobName("sink"));

  @AfterEach
  void deleteJob() {
    job.close();
  }

  @Test
  void deletesTheRowsOfItsPredecessorInTheWindowsThatItWrites() {
    String file = formatJob("format: rows, topics: {first: TOPIC}");
    try (var reader = new TopicReader(servers, job.name())) {
      job.gateway().submitJob(file).requireStatus(201);
      publishWindow(0, 1, 2);
      publishWindow(1, 3);
      reader.waitForMessages(3);
      job.close();

      job.gateway().submitJob(file).requireStatus(201);
      publishWindow(0, 1);

      assertThat(describeRows(reader, 5))
          .containsExactly("first:1", "first:2", "first:3", "-first:2", "first:1");
    }
  }

  @Test
  void writesAMovedQueryOnceAndDeletesTheRowThatItLostElsewhere() {
    String shared = formatJob("format: rows, topic: TOPIC");
    try (var reader = new TopicReader(servers, job.name());
        var otherReader = new TopicReader(servers, job.name() + "-2")) {
      String divided = formatJob("format: rows, topic: TOPIC, topics: {second: TOPIC-2}");
      job.gateway().submitJob(divided).requireStatus(201);
      publishWindow(0, 1, 2);
      reader.waitForMessages(2);
      otherReader.waitForMessages(2);

      updateJob(shared);
      assertThat(describeRows(reader, 4))
          .containsExactly("first:1", "first:2", "second:1", "second:2");

      updateJob(divided);
      sendRecords(0, 1);
      waitForRows(otherReader, "second:2");
      publishWindow(1, 3);
      waitForRows(otherReader, "second:2", "second:3");

      updateJob(shared);
      waitForRows(reader, "first:2", "first:3", "second:2", "second:3");
      assertThat(describeRows(reader, 1)).containsOnlyOnce("first:1", "second:1", "first:3");
    }
  }

  @Test
  void refusesATopicThatItHasWrittenInAnotherFormat() {
    try (var reader = new TopicReader(servers, job.name())) {
      job.gateway().submitJob(formatJob("topics: {first: TOPIC}")).requireStatus(201);
      publishWindow(0, 1);
      reader.waitForMessages(1);
      updateJob(formatJob("format: rows, topic: TOPIC-2"));

      updateJob(formatJob("format: rows, topic: TOPIC"));

      Waits.waitUntil(
          "sink_error",
          Duration.ofMinutes(1),
          () -> job.getStatus().path("sink_error").toString().contains("format=windows"));
      assertThat(reader.waitForMessages(1)).hasSize(1);
    }
  }

  @Test
  void continuesWithoutTheDeletedTopicOfARemovedQuery() throws Exception {
    String oldTopic = job.name() + "-2";
    String file = formatJob("format: rows, topics: {first: TOPIC, second: TOPIC-2}");
    file = file.replace("allowed_lateness: 1h", "").replace("revision_interval: 1s", "");
    try (var reader = new TopicReader(servers, job.name());
        Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      job.gateway().submitJob(file).requireStatus(201);
      publishWindow(0, 1);
      updateJob(file.replace(", second: " + oldTopic, "").replaceAll("  second: \\{sql.*", ""));
      // Each batch tells the log that Kafka has the previous one.
      for (int id = 2; id <= 4; id++) {
        publishWindow(100 * id, id);
        reader.waitForMessages(id);
      }

      admin.deleteTopics(List.of(oldTopic)).all().get();
      publishWindow(500, 5);
      reader.waitForMessages(5);
      publishWindow(600, 6);

      waitForRows(reader, "first:1", "first:2", "first:3", "first:4", "first:5", "first:6");
      assertThat(admin.listTopics().names().get()).doesNotContain(oldTopic);

      job.gateway().updateJob(job.name(), "?discard=second", file).requireStatus(200);
      publishWindow(700, 7);
      Waits.waitUntil(
          "the topic of the query that was added again",
          Duration.ofMinutes(1),
          () ->
              admin
                  .listTopics()
                  .names()
                  .toCompletionStage()
                  .toCompletableFuture()
                  .join()
                  .contains(oldTopic));
      try (var newReader = new TopicReader(servers, oldTopic)) {
        waitForRows(newReader, "second:7");
      }
    }
  }

  @Test
  void writesEachFinalRowOfAScriptOnceWithFlinksTimestamps() {
    String script =
        """
        SET 'pipeline.name' = '%1$s';
        SET 'table.local-time-zone' = 'Europe/Berlin';
        CREATE TABLE events (id BIGINT, ts TIMESTAMP_LTZ(3), WATERMARK FOR ts AS ts)
          WITH ('allowed_lateness' = '10s', 'revision_interval' = '1s');
        CREATE TABLE counts (started TIMESTAMP(3), n BIGINT) WITH ('connector' = 'kafka', 'topic' = '%1$s',
          'properties.bootstrap.servers' = '%2$s', 'format' = 'json');
        INSERT INTO counts SELECT window_start, COUNT(*)
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end;
        """;
    try (var reader = new TopicReader(servers, job.name())) {
      job.gateway().submitJob(script.formatted(job.name(), servers)).requireStatus(201);
      publishWindow(0, 1);
      job.gateway().waitForExactResult(job.name(), "counts", HISTORY_MILLIS);
      sendRecords(0, 2);
      publishWindow(1, 1);
      job.closeWindows(HISTORY_MILLIS + 60_000);

      assertThat(reader.waitForMessages(2))
          .map(message -> JsonMapper.shared().readTree(message.value()))
          .map(row -> row.get("started").asString() + "=" + row.get("n"))
          .containsExactly("2023-11-14 23:13:20=2", "2023-11-14 23:13:21=1");
    }
  }

  private String formatJob(String sink) {
    return JOB_FILE.formatted(job.name(), servers, sink.replace("TOPIC", job.name()), SELECT);
  }

  private void updateJob(String file) {
    job.gateway().updateJob(job.name(), "", file).requireStatus(200);
  }

  private void publishWindow(int windowIndex, int... ids) {
    sendRecords(windowIndex, ids);
    job.closeWindows(HISTORY_MILLIS + (windowIndex + 1) * 1_000L);
  }

  private void sendRecords(int windowIndex, int... ids) {
    job.postCsv(
            Arrays.stream(ids)
                .mapToObj(id -> id + "," + (HISTORY_MILLIS + windowIndex * 1_000L) + "\n")
                .collect(Collectors.joining("", "id,ts\n", "")))
        .requireStatus(200);
  }

  /** Waits until compaction would leave exactly {@code expectedRows}. */
  private static void waitForRows(TopicReader reader, String... expectedRows) {
    Waits.waitUntil(
        "rows=" + List.of(expectedRows),
        Duration.ofMinutes(1),
        () -> {
          Set<String> rows = new HashSet<>();
          for (String row : describeRows(reader, 1)) {
            boolean _ = row.startsWith("-") ? rows.remove(row.substring(1)) : rows.add(row);
          }
          return rows.equals(Set.of(expectedRows));
        });
  }

  private static List<String> describeRows(TopicReader reader, int minCount) {
    return reader.waitForMessages(minCount).stream().map(KafkaSinkContentIT::describeRow).toList();
  }

  /** A deletion starts with a minus sign. */
  private static String describeRow(ConsumerRecord<String, String> message) {
    JsonNode key = JsonMapper.shared().readTree(message.key());
    return (message.value() == null ? "-" : "")
        + key.get("query").asString()
        + ":"
        + key.at("/key/id");
  }
}
