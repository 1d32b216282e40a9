package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.benchmarks.support.KafkaTopic;
import dev.ridethrough.benchmarks.support.Tasks;
import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.ResultSelection;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.client.Subscriber;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.EventStream;
import dev.ridethrough.verification.http.Json;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Times a backfill, and then each way of reading all windows of its 10-second feeder sums. */
record OutputCases(LocalCluster cluster, CaseReport report) {
  private static final Query QUERY =
      new Query(QueryKind.FEEDER_LOAD, CheckedJob.SHORT_WINDOW_MILLIS);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int LATEST_REQUEST_COUNT = 200;

  /** Half an hour of event time: 180 windows with up to 6,000 groups each. */
  private static final InputSize LONG_BACKFILL =
      new InputSize(
          new Population(1, 100_000, 6_000, 200, ReadingSchema.INTEGER_IDS, 15),
          50_000,
          1,
          10_000,
          1_800_000);

  void measureOutputs() {
    measureReads("small", InputSize.SMALL);
    measureReads("large", LONG_BACKFILL);
    measureKafkaSink("small", InputSize.SMALL);
    measureKafkaSink("large", LONG_BACKFILL);
  }

  private void measureReads(String sizeName, InputSize size) {
    try (CheckedJob job = submitJob(size, Map.of())) {
      report.addCase(
          "backfill_" + sizeName,
          new InputCases(cluster, report)
              .measureLoad(job, () -> job.postBatches(BatchFormat.ARROW, 4)));
      long windowCount = size.spanMillis() / QUERY.windowMillis();
      ApiClient gateway = job.getGateway();
      String path = ApiClient.getResultsPath(job.getName(), QUERY.getName());
      RidethroughClient client =
          new RidethroughClient(new ClientOptions(cluster.listGatewayUrls()));
      ResultSelection selection = new ResultSelection(job.getName(), QUERY.getName());
      measureRead(
          "get_pages_" + sizeName,
          job,
          windowCount,
          () -> gateway.listResults(job.getName(), QUERY.getName()).stream());
      measureRead(
          "get_latest_" + sizeName,
          job,
          LATEST_REQUEST_COUNT,
          () ->
              parseLazily(
                  Stream.generate(() -> gateway.sendGet(path + "/latest").requireStatus(200).body())
                      .limit(LATEST_REQUEST_COUNT)
                      .toList()));
      measureRead(
          "event_stream_" + sizeName,
          job,
          windowCount,
          () -> {
            try (EventStream stream = gateway.openEventStream(path + "/stream?from=0")) {
              return parseLazily(
                  Stream.generate(() -> stream.takeEvent(TIMEOUT).data())
                      .limit(windowCount)
                      .toList());
            }
          });
      measureRead(
          "java_subscriber_" + sizeName,
          job,
          windowCount,
          () -> {
            try (Subscriber subscriber =
                client.createSubscriber(selection.withFrom(Instant.EPOCH))) {
              return Stream.generate(() -> subscriber.takeResult().orElseThrow().json())
                  .limit(windowCount)
                  .toList()
                  .stream();
            }
          });
      measureRead(
          "results_command_" + sizeName,
          job,
          windowCount,
          () ->
              Commands.runCli(
                      "results",
                      "--url=" + cluster.formatGatewayUrls(),
                      "--format=ndjson",
                      job.getName(),
                      QUERY.getName())
                  .requireSuccess()
                  .stdout()
                  .lines()
                  .map(Json.MAPPER::readTree));
      report.addViolations(job.countViolations());
    }
  }

  /** Times the same backfill until a consumer of the sink's topic has every result of one query. */
  private void measureKafkaSink(String sizeName, InputSize size) {
    KafkaTopic topic = KafkaTopic.createTopic(cluster, "results-" + UUID.randomUUID(), 1);
    try (CheckedJob job =
        submitJob(size, Map.of("results.kafka", "{topic: " + topic.name() + "}"))) {
      long windowCount = size.spanMillis() / QUERY.windowMillis();
      measureRead(
          "kafka_sink_" + sizeName,
          job,
          windowCount,
          () -> {
            CompletableFuture<Void> load =
                Tasks.startTask(() -> job.postBatches(BatchFormat.ARROW, 4));
            List<String> messages = new ArrayList<>();
            Instant deadline = Instant.now().plus(Testbed.RECOVERY_TIMEOUT);
            topic.readMessages(
                message -> {
                  if (message.contains('"' + QUERY.getName() + '"')) {
                    messages.add(message);
                  }
                },
                () -> messages.size() >= windowCount || Instant.now().isAfter(deadline));
            load.join();
            return parseLazily(messages);
          });
      job.waitForExactResults();
      report.addViolations(job.countViolations());
    }
  }

  private CheckedJob submitJob(InputSize size, Map<String, String> settings) {
    return new CheckedJob(
        cluster,
        size,
        CheckedJob.BACKFILL_START_MILLIS,
        List.of(Math.min(size.spanMillis(), 300_000)),
        settings);
  }

  /** Times {@code read}, but not the consumption of the stream that it returns. */
  private void measureRead(
      String name, CheckedJob job, long expectedCount, Supplier<Stream<JsonNode>> read) {
    Stopwatch stopwatch = new Stopwatch(cluster);
    Stream<JsonNode> results = read.get();
    Map<String, Long> figures = stopwatch.listTimes();
    results.forEach(
        result -> {
          job.recordResult(QUERY, result);
          figures.merge("result_count", 1L, Long::sum);
          figures.merge("group_count", (long) result.path("groups").size(), Long::sum);
        });
    report.addViolations(Math.abs(expectedCount - figures.getOrDefault("result_count", 0L)));
    report.addCase(name, figures);
  }

  private static Stream<JsonNode> parseLazily(List<String> documents) {
    return documents.stream().map(Json.MAPPER::readTree);
  }
}
