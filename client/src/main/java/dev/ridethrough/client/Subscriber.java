package dev.ridethrough.client;

import java.io.EOFException;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the results of one query. When its gateway fails or goes silent it resumes on another,
 * with the current version of every window that changed meanwhile. One thread reads; any thread may
 * close it.
 */
public final class Subscriber implements AutoCloseable {
  /** Gateways send a keep-alive comment several times in this interval. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(6);

  /** With several gateways, the subscriber asks for frequent comments, and has a short timeout. */
  private static final String KEEP_ALIVE_HEADER = "Keep-Alive-Millis";

  private static final long KEEP_ALIVE_MILLIS = 75;
  private static final long MIN_IDLE_TIMEOUT_MILLIS = 250;

  /** Each failure doubles the short timeout, until a stream has lasted for this long. */
  private static final long STABLE_STREAM_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_TRACKED_WINDOWS = 10_000;
  private static final int MAX_PROBLEM_LINES = 100;

  private final ResultSelection selection;
  private final TreeMap<Instant, Long> versionsByWindow = new TreeMap<>();
  private final RetrySchedule schedule;
  private volatile LineStream lines = new LineStream(IDLE_TIMEOUT);
  private volatile boolean closed;
  private @Nullable String lastEventId;
  private @Nullable String queryId;
  private boolean isConnected;
  private int gatewayIndex;
  private List<Integer> failedIndexes = List.of();
  private boolean hasFrequentKeepAlives;
  private long shortTimeoutMillis = MIN_IDLE_TIMEOUT_MILLIS;
  private long connectTimeNanos;

  Subscriber(RetrySchedule schedule, ResultSelection selection) {
    this.selection = selection;
    this.schedule = schedule;
    connectStream();
  }

  /**
   * Blocks until a window has a version newer than the last one returned for it. Returns nothing
   * once the subscriber is closed. After an exception, such as an interrupt, the next call resumes
   * from the last whole event. It keeps throwing if the query has been deleted or replaced.
   */
  public Optional<QueryResult> takeResult() {
    schedule.restartRetryTimeout();
    try {
      while (!closed) {
        connectStream();
        Optional<QueryResult> result = readEvent();
        if (result.isPresent() && recordVersion(result.get())) {
          return result;
        }
        if (result.isEmpty() && !closed) {
          handleFailure(new EOFException("the result stream ended or went silent"));
        }
      }
      return Optional.empty();
    } catch (RuntimeException | Error cause) {
      // The reader has discarded the consumed part of an event.
      disconnectStream();
      throw cause;
    }
  }

  @Override
  public void close() {
    closed = true;
    lines.closeStream();
  }

  /** Returns nothing if the stream ends first. An incomplete event does not advance the ID. */
  private Optional<QueryResult> readEvent() {
    String eventId = lastEventId;
    String data = null;
    for (Optional<String> next = readLine(); next.isPresent(); next = readLine()) {
      String line = next.get();
      if (line.startsWith("id:")) {
        eventId = line.substring("id:".length()).strip();
      } else if (line.startsWith("data:")) {
        data = line.substring("data:".length());
      } else if (line.isEmpty()) {
        lastEventId = eventId;
        schedule.restartRetryTimeout();
        if (System.nanoTime() - connectTimeNanos >= STABLE_STREAM_NANOS) {
          schedule.resetBackoff();
          setShortTimeout(MIN_IDLE_TIMEOUT_MILLIS);
        }
        if (data != null) {
          return Optional.of(QueryResult.fromJson(Json.parseResponse(data)));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> readLine() {
    return lines.readLine();
  }

  private void setShortTimeout(long timeoutMillis) {
    shortTimeoutMillis = Math.min(timeoutMillis, IDLE_TIMEOUT.toMillis());
    if (hasFrequentKeepAlives) {
      lines.setIdleTimeout(Duration.ofMillis(shortTimeoutMillis));
    }
  }

  private boolean recordVersion(QueryResult result) {
    Long previousVersion = versionsByWindow.get(result.windowEnd());
    if (previousVersion != null && previousVersion >= result.version()) {
      return false;
    }
    versionsByWindow.put(result.windowEnd(), result.version());
    if (versionsByWindow.size() > MAX_TRACKED_WINDOWS) {
      versionsByWindow.pollFirstEntry();
    }
    return true;
  }

  private void disconnectStream() {
    isConnected = false;
    lines.closeStream();
  }

  /** The caller holds results of the first query, which no event of another can retract. */
  private void checkQueryId(HttpResponse.ResponseInfo response) {
    String currentId = response.headers().firstValue("Query-Id").orElse(queryId);
    if (queryId != null && !queryId.equals(currentId)) {
      throw new ClientException(
          ("job=%s was submitted again or its query=%s was redefined, so the earlier results are"
                  + " deleted; subscribe again")
              .formatted(selection.job(), selection.query()),
          404,
          null);
    }
    queryId = currentId;
  }

  /** A stream starts elsewhere than requested after a restore, which reuses version numbers. */
  private void setStartEventId(String eventId) {
    if (!eventId.equals(lastEventId)) {
      versionsByWindow.clear();
      lastEventId = eventId;
    }
  }

  private void connectStream() {
    while (!closed && !isConnected) {
      lines = new LineStream(IDLE_TIMEOUT);
      try {
        HttpResponse.ResponseInfo response = openStream(lines);
        if (response.statusCode() == 200 && !closed) {
          checkQueryId(response);
          isConnected = true;
          connectTimeNanos = System.nanoTime();
          hasFrequentKeepAlives = response.headers().firstValue(KEEP_ALIVE_HEADER).isPresent();
          setShortTimeout(shortTimeoutMillis);
          response.headers().firstValue("Start-Event-ID").ifPresent(this::setStartEventId);
          return;
        }
        handleRefusal(response);
      } catch (IOException cause) {
        handleFailure(cause);
      }
    }
  }

  private HttpResponse.ResponseInfo openStream(LineStream target) throws IOException {
    Map<String, String> requestHeaders = new HashMap<>();
    if (lastEventId != null) {
      requestHeaders.put("Last-Event-ID", lastEventId);
    }
    if (schedule.hasSeveralGateways()) {
      requestHeaders.put(KEEP_ALIVE_HEADER, Long.toString(KEEP_ALIVE_MILLIS));
    }
    ApiRequest request =
        new ApiRequest(
            "GET", selection.formatPath("/stream", Map.of()), requestHeaders, new byte[0]);
    CompletableFuture<HttpResponse.ResponseInfo> headers = new CompletableFuture<>();
    Attempt<HttpResponse.ResponseInfo> attempt =
        schedule.startAttempt(
            request,
            failedIndexes,
            response -> {
              headers.complete(response);
              return HttpResponse.BodySubscribers.fromSubscriber(target);
            },
            headers);
    gatewayIndex = attempt.getGatewayIndex();
    // There is a next attempt only if this gateway fails.
    failedIndexes = schedule.hasSeveralGateways() ? List.of(gatewayIndex) : List.of();
    return attempt.awaitResult();
  }

  private void handleFailure(IOException cause) {
    setShortTimeout(2 * shortTimeoutMillis);
    disconnectStream();
    RetrySchedule.sleepMillis(schedule.recordFailure(gatewayIndex, cause));
  }

  private void handleRefusal(HttpResponse.ResponseInfo response) {
    String body =
        Stream.generate(this::readLine)
            .limit(closed ? 0 : MAX_PROBLEM_LINES)
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow)
            .collect(Collectors.joining());
    lines.closeStream();
    Response refusal = new Response(response.statusCode(), response.headers(), body, false);
    if (refusal.isRetriable()) {
      RetrySchedule.sleepMillis(schedule.recordRefusal(gatewayIndex, refusal));
    } else {
      refusal.requireSuccess();
    }
  }
}
