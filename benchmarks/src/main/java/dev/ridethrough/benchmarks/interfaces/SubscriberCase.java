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
import java.io.IOException;
import java.io.InputStream;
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
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Times the delivery of a live job's top-20 results to many subscribers, at 2M readings/s. */
record SubscriberCase(LocalCluster cluster, CaseReport report) {
  private static final long LONG_WINDOW_MILLIS = 20_000;
  private static final Pattern EXACT_WINDOW = Pattern.compile("[^\\[]*\"status\":\"exact\"");
  private static final int READ_TIMEOUT_MILLIS = 30_000;
  private static final int BUFFER_BYTES = 1 << 20;

  /** One event's data. Equal events of different subscribers are checked once. */
  private record Event(Query query, String data) {}

  void measureSubscribers() {
    measureDelays("subscribers_10", 10, 20_000, CheckedJob::runGenerator);
    // Such a producer holds a window until a batch 500 ms past its end is acknowledged.
    measureDelays(
        "subscribers_1000_derived_watermark",
        1_000,
        20_000,
        job -> job.postBatches(BatchFormat.ARROW, 32));
    measureDelays("subscribers_1000", 1_000, 60_000, CheckedJob::runGenerator);
  }

  /** The subscribers are divided between the two top-20 queries. */
  private void measureDelays(
      String name, int subscriberCount, long spanMillis, Consumer<CheckedJob> sender) {
    InputSize size = new InputSize(InputSize.FULL_POPULATION, 25_000, 8, 100, spanMillis);
    long startMillis = Testbed.getNextStartMillis() + 1_000;
    Map<Event, Queue<Long>> arrivalsMillis = new ConcurrentHashMap<>();
    try (CheckedJob job =
        new CheckedJob(cluster, size, startMillis, List.of(LONG_WINDOW_MILLIS), Map.of())) {
      Stopwatch stopwatch = new Stopwatch(cluster);
      CompletableFuture<Void> load = Tasks.startTask(() -> sender.accept(job));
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
      report.addCase(name, figures);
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
      try (InputStream input = connection.getInputStream()) {
        byte[] buffer = new byte[BUFFER_BYTES];
        for (long exactCount = 0; exactCount < windowCount; ) {
          int byteCount = readWholeEvents(input, buffer);
          long nowMillis = System.currentTimeMillis();
          for (String line : new String(buffer, 0, byteCount, StandardCharsets.UTF_8).split("\n")) {
            if (line.startsWith("data:")) {
              arrivalsMillis
                  .computeIfAbsent(
                      new Event(query, line.substring(5)), _ -> new ConcurrentLinkedQueue<>())
                  .add(nowMillis);
              exactCount += EXACT_WINDOW.matcher(line).lookingAt() ? 1 : 0;
            }
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Reads up to the end of an event, and returns the byte count. Decoding characters as they arrive
   * would make these threads, which share the cluster's cores, the larger part of the delay.
   */
  private static int readWholeEvents(InputStream input, byte[] buffer) throws IOException {
    int byteCount = 0;
    while (byteCount < 2 || buffer[byteCount - 1] != '\n' || buffer[byteCount - 2] != '\n') {
      int readCount = input.read(buffer, byteCount, buffer.length - byteCount);
      if (readCount <= 0) {
        throw new IOException(
            "the stream has ended, or its events exceed %d bytes".formatted(buffer.length));
      }
      byteCount += readCount;
    }
    return byteCount;
  }
}
