package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.verification.history.Distribution;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.Json;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import dev.ridethrough.verification.run.Progress;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Follows the top-20 queries of a live job to its end, and times and checks every event. */
final class TimedSubscribers {
  static final long LONG_WINDOW_MILLIS = 20_000;

  private static final Pattern EXACT_WINDOW = Pattern.compile("[^\\[]*\"status\":\"exact\"");
  private static final int READ_TIMEOUT_MILLIS = 30_000;
  private static final int RESULT_BUFFER_BYTES = 1 << 20;
  private static final int DISTRICT_BUFFER_BYTES = 16 << 10;

  /** {@code districtId} is null for a subscriber of all districts. */
  private record Selection(Query query, @Nullable Integer districtId) {}

  /** One event's data. Equal events of different subscribers are checked once. */
  private record Event(Selection selection, String data) {}

  private final CheckedJob job;
  private final Map<Event, Queue<Long>> arrivalsMillis = new ConcurrentHashMap<>();

  TimedSubscribers(CheckedJob job) {
    this.job = job;
  }

  /** Divides the subscribers between the two queries, and returns after the job's last window. */
  void followJob(int subscriberCount, boolean selectsDistrict) {
    int districtCount = job.getWorkload().population().districtCount();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, subscriberCount)
          .mapToObj(
              index ->
                  new Selection(
                      new Query(
                          QueryKind.DISTRICT_TOP20,
                          index % 2 == 0 ? CheckedJob.SHORT_WINDOW_MILLIS : LONG_WINDOW_MILLIS),
                      selectsDistrict ? index / 2 % districtCount : null))
          .map(selection -> CompletableFuture.runAsync(() -> followQuery(selection), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /**
   * Adds the delays to {@code figures}, and returns the job's violations, these events included.
   */
  long checkEvents(Map<String, Long> figures) {
    LongStream.Builder delaysMillis = LongStream.builder();
    Map<Query, List<JsonNode>> wholeResults = new HashMap<>();
    Map<Long, LongSummaryStatistics> delaysByEnd = new TreeMap<>();
    long mismatchCount = 0;
    for (Map.Entry<Event, Queue<Long>> entry : arrivalsMillis.entrySet()) {
      Selection selection = entry.getKey().selection();
      JsonNode result = Json.MAPPER.readTree(entry.getKey().data());
      Integer districtId = selection.districtId();
      if (districtId == null) {
        job.recordResult(selection.query(), result);
      } else if (wholeResults.computeIfAbsent(selection.query(), this::readWholeResults).stream()
          .noneMatch(whole -> selectDistrict(whole, districtId).equals(result))) {
        mismatchCount++;
      }
      long endMillis = Instant.parse(result.required("window_end").asString()).toEpochMilli();
      for (long arrivalMillis : entry.getValue()) {
        delaysMillis.add(arrivalMillis - endMillis);
        delaysByEnd
            .computeIfAbsent(endMillis, _ -> new LongSummaryStatistics())
            .accept(arrivalMillis - endMillis);
      }
    }
    Distribution delays = Distribution.ofValues(delaysMillis.build());
    figures.put("event_count", (long) delays.count());
    figures.put("delay_p50_ms", Objects.requireNonNull(delays.median()));
    figures.put("delay_p99_ms", Objects.requireNonNull(delays.p99()));
    figures.put("delay_max_ms", Objects.requireNonNull(delays.max()));
    // The first arrival shows the pipeline's delay, and the rest is the gateway's fan-out.
    delaysByEnd.forEach(
        (endMillis, window) ->
            Progress.printLine(
                "endMillis=%d: delays of %d to %d ms"
                    .formatted(endMillis, window.getMin(), window.getMax())));
    figures.put(
        "fan_out_max_ms",
        delaysByEnd.values().stream()
            .mapToLong(window -> window.getMax() - window.getMin())
            .max()
            .orElseThrow());
    return mismatchCount + job.countViolations();
  }

  /** Also records the results, which the oracle then checks. */
  private List<JsonNode> readWholeResults(Query query) {
    List<JsonNode> results = job.getGateway().listResults(job.getName(), query.getName());
    results.forEach(result -> job.recordResult(query, result));
    return results;
  }

  private static JsonNode selectDistrict(JsonNode result, int districtId) {
    ObjectNode selected = Json.MAPPER.createObjectNode().setAll((ObjectNode) result);
    selected
        .putArray("groups")
        .addAll(
            result
                .required("groups")
                .valueStream()
                .filter(
                    group -> group.required("key").required("district_id").asInt() == districtId)
                .toList());
    return selected;
  }

  /**
   * Reads on this thread, because HttpClient would pass all streams through one selector thread.
   */
  private void followQuery(Selection selection) {
    Query query = selection.query();
    long windowCount =
        job.getEndMillis() / query.windowMillis()
            - job.getWorkload().startMillis() / query.windowMillis();
    String filter =
        selection.districtId() == null ? "" : "&key.district_id=" + selection.districtId();
    URI url =
        job.getGateway()
            .getBaseUrl()
            .resolve(
                ApiClient.getResultsPath(job.getName(), query.getName())
                    + "/stream?from=0"
                    + filter);
    try {
      URLConnection connection = url.toURL().openConnection(Proxy.NO_PROXY);
      connection.setReadTimeout(READ_TIMEOUT_MILLIS);
      try (InputStream input = connection.getInputStream()) {
        byte[] buffer = new byte[filter.isEmpty() ? RESULT_BUFFER_BYTES : DISTRICT_BUFFER_BYTES];
        for (long exactCount = 0; exactCount < windowCount; ) {
          int byteCount = readWholeEvents(input, buffer);
          long nowMillis = System.currentTimeMillis();
          for (String line : new String(buffer, 0, byteCount, StandardCharsets.UTF_8).split("\n")) {
            if (line.startsWith("data:")) {
              arrivalsMillis
                  .computeIfAbsent(
                      new Event(selection, line.substring(5)), _ -> new ConcurrentLinkedQueue<>())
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
