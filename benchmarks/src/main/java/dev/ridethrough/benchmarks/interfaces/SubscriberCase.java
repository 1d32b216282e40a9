package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.benchmarks.support.Tasks;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.history.Distribution;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.Json;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import dev.ridethrough.verification.run.Testbed;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Times the delivery of a live job's top-20 results to many subscribers, at 2M readings/s. */
record SubscriberCase(LocalCluster cluster, CaseReport report) {
  private static final long LONG_WINDOW_MILLIS = 20_000;
  private static final Pattern EXACT_WINDOW = Pattern.compile("[^\\[]*\"status\":\"exact\"");
  private static final int READ_TIMEOUT_MILLIS = 30_000;
  private static final InputSize INPUT =
      new InputSize(InputSize.FULL_POPULATION, 25_000, 8, 100, 30_000);

  /** One event's data. Equal events of different subscribers are checked once. */
  private record Event(Query query, String data) {}

  /** The subscribers are divided between the two top-20 queries. */
  void measureSubscribers(int subscriberCount) {
    long startMillis = Testbed.getNextStartMillis() + 1_000;
    Map<Event, Queue<Long>> arrivalsMillis = new ConcurrentHashMap<>();
    try (CheckedJob job =
        new CheckedJob(cluster, INPUT, startMillis, List.of(LONG_WINDOW_MILLIS), Map.of())) {
      Stopwatch stopwatch = new Stopwatch(cluster);
      CompletableFuture<Void> load = Tasks.startTask(() -> job.postBatches(BatchFormat.ARROW, 32));
      Tasks.runConcurrently(
          subscriberCount,
          index ->
              followQuery(
                  job,
                  new Query(
                      QueryKind.DISTRICT_TOP20,
                      index % 2 == 0 ? CheckedJob.SHORT_WINDOW_MILLIS : LONG_WINDOW_MILLIS),
                  arrivalsMillis));
      load.join();
      job.waitForExactResults();
      Map<String, Long> figures = stopwatch.listTimes();
      LongStream.Builder delaysMillis = LongStream.builder();
      arrivalsMillis.forEach(
          (event, arrivals) -> {
            JsonNode result = Json.MAPPER.readTree(event.data());
            job.recordResult(event.query(), result);
            long endMillis = Instant.parse(result.required("window_end").asString()).toEpochMilli();
            arrivals.forEach(arrivalMillis -> delaysMillis.add(arrivalMillis - endMillis));
          });
      Distribution delays = Distribution.ofValues(delaysMillis.build());
      figures.put("event_count", (long) delays.count());
      figures.put("delay_p50_ms", Objects.requireNonNull(delays.median()));
      figures.put("delay_p99_ms", Objects.requireNonNull(delays.p99()));
      report.addViolations(job.countViolations());
      report.addCase("subscribers_" + subscriberCount, figures);
    }
  }

  /**
   * Reads on this thread, because HttpClient would pass all streams through one selector thread.
   */
  private static void followQuery(
      CheckedJob job, Query query, Map<Event, Queue<Long>> arrivalsMillis) {
    long windowCount =
        job.getEndMillis() / query.windowMillis()
            - job.getWorkload().startMillis() / query.windowMillis();
    URI url =
        job.getGateway()
            .getBaseUrl()
            .resolve(ApiClient.getResultsPath(job.getName(), query.getName()) + "/stream?from=0");
    try {
      URLConnection connection = url.toURL().openConnection(Proxy.NO_PROXY);
      connection.setReadTimeout(READ_TIMEOUT_MILLIS);
      try (BufferedReader lines =
          new BufferedReader(
              new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8),
              1 << 16)) {
        for (long exactCount = 0; exactCount < windowCount; ) {
          String line = Objects.requireNonNull(lines.readLine(), "the event stream has ended");
          if (line.startsWith("data:")) {
            long nowMillis = System.currentTimeMillis();
            arrivalsMillis
                .computeIfAbsent(
                    new Event(query, line.substring(5)), _ -> new ConcurrentLinkedQueue<>())
                .add(nowMillis);
            exactCount += EXACT_WINDOW.matcher(line).lookingAt() ? 1 : 0;
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
