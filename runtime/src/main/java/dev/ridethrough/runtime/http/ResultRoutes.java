package dev.ridethrough.runtime.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.gateway.serving.Subscription;
import io.helidon.http.HeaderName;
import io.helidon.http.HeaderNames;
import io.helidon.http.Status;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.HttpRules;
import io.helidon.webserver.http.HttpService;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pages, the latest result and Server-Sent Events, under {@code /v1/jobs}. */
final class ResultRoutes implements HttpService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultRoutes.class);
  private static final String PATH = "/{job}/queries/{query}/results";
  private static final HeaderName LAST_EVENT_ID = HeaderNames.create("Last-Event-ID");
  private static final HeaderName KEEP_ALIVE_MILLIS = HeaderNames.create("Keep-Alive-Millis");
  private static final long MIN_KEEP_ALIVE_MILLIS = 50;
  private static final long MAX_KEEP_ALIVE_MILLIS = 2_000;
  private static final int MAX_PAGE_RESULTS = 1_000;
  private static final Duration READ_TIMEOUT = RecordLoader.READ_TIMEOUT;
  private static final Duration BARRIER_TIMEOUT =
      Duration.ofMillis(ResultService.BARRIER_TIMEOUT_MILLIS);

  static final double STREAM_POOL_SHARE = 0.5;

  /**
   * What a stream needs while it writes: one chunk, the server's copy, and a batch's versions. It
   * is less than the stream's own reservation, so all streams can write at once.
   */
  private static final RequestMemory STREAM_WRITES =
      new RequestMemory("stream writes", 0.1, 24 << 10);

  /** The same with a page's versions, and the connection. */
  private static final RequestMemory READS = new RequestMemory("result reads", 0.25, 160 << 10);

  private static final String KEEP_ALIVE = ": keep-alive\n\n";

  private interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  private final AgentCaller caller;
  private final GatewayNode gateway;
  private final ResultService results;
  private final MemoryPool pool;
  private final RequestMemory streams;
  private final int maxStreamCount;
  private final ResultStreamer streamer;

  /** {@code connectionBytes} is the memory of a stream that waits for its next version. */
  ResultRoutes(
      AgentCaller caller,
      GatewayNode gateway,
      MemoryPool pool,
      long connectionBytes,
      int maxStreamCount) {
    this.maxStreamCount = maxStreamCount;
    this.caller = caller;
    this.gateway = gateway;
    this.results = gateway.getResultService();
    this.pool = pool;
    this.streams = new RequestMemory("result streams", STREAM_POOL_SHARE, connectionBytes);
    this.streamer = new ResultStreamer(pool, result -> new RecordLoader(caller, results, result));
  }

  @Override
  public void routing(HttpRules rules) {
    rules
        .get(PATH, READS.wrapHandler(pool, this::sendPage))
        .get(PATH + "/latest", READS.wrapHandler(pool, this::sendLatest))
        .get(PATH + "/stream", streams.wrapHandler(pool, this::sendStream));
  }

  int getSubscriberCount() {
    return streams.countRequests(pool);
  }

  private void sendPage(ServerRequest request, ServerResponse response) {
    long startNanos = System.nanoTime();
    QueryHandle query = findQuery(request, response);
    QueryParameters parameters =
        PageCursor.applyCursor(query, QueryParameters.fromQuery(request.query()));
    KeyFilter filter = new KeyFilter(query.getQuery(), parameters);
    long fromMillis = requireNonNullElse(parameters.findTimeMillis("from"), Long.MIN_VALUE);
    long toMillis = requireNonNullElse(parameters.findTimeMillis("to"), Long.MAX_VALUE);
    int limit =
        requireNonNullElse(parameters.findCount("limit", MAX_PAGE_RESULTS), MAX_PAGE_RESULTS);
    ResultPage page = readPage(query, fromMillis, toMillis, limit, startNanos);
    Long nextFromMillis = page.nextFromMillis();
    String next =
        nextFromMillis == null
            ? "null"
            : '"' + PageCursor.encodeCursor(query, parameters, nextFromMillis) + '"';
    sendBody(
        response,
        READS,
        "application/json",
        output -> {
          writeText(output, "{\"results\":[");
          streamer.writeResults(output, page.results(), filter);
          writeText(output, "],\"next\":" + next + "}");
        });
  }

  private ResultPage readPage(
      QueryHandle query, long fromMillis, long toMillis, int limit, long startNanos) {
    ResultPage page =
        caller.callAgent(
            READ_TIMEOUT,
            callback ->
                results.listResults(
                    query,
                    fromMillis,
                    toMillis,
                    limit,
                    computeRemainingMillis(startNanos),
                    callback));
    return new ResultPage(ServedResult.dropRecords(page.results()), page.nextFromMillis());
  }

  private void sendLatest(ServerRequest request, ServerResponse response) {
    long startNanos = System.nanoTime();
    QueryHandle query = findQuery(request, response);
    KeyFilter filter = new KeyFilter(query.getQuery(), QueryParameters.fromQuery(request.query()));
    List<ServedResult> latest =
        ServedResult.dropRecords(
            caller.callAgent(
                READ_TIMEOUT,
                callback ->
                    results.listLatestResults(
                        query, 1, computeRemainingMillis(startNanos), callback)));
    if (latest.isEmpty()) {
      throw new ProblemException(
          Status.NOT_FOUND_404, "query=%s has no result yet".formatted(query.getQuery().name()));
    }
    sendBody(
        response,
        READS,
        "application/json",
        output -> streamer.writeResult(output, latest.getFirst(), filter));
  }

  private void sendStream(ServerRequest request, ServerResponse response) {
    if (getSubscriberCount() > maxStreamCount) {
      RequestMemory.refuseAndDisconnect(
          response,
          "the gateway has its limit of %d result streams; use another gateway, or raise its limit of open files"
              .formatted(maxStreamCount));
    }
    long startNanos = System.nanoTime();
    QueryHandle query = findQuery(request, response);
    QueryParameters parameters = QueryParameters.fromQuery(request.query());
    KeyFilter filter = new KeyFilter(query.getQuery(), parameters);
    Long fromMillis = parameters.findTimeMillis("from");
    StreamPosition lastPosition =
        request
            .headers()
            .first(LAST_EVENT_ID)
            .filter(eventId -> !eventId.isEmpty())
            .map(StreamPosition::parseEventId)
            .orElse(null);
    Optional<Duration> keepAliveInterval =
        request.headers().first(KEEP_ALIVE_MILLIS).map(ResultRoutes::parseKeepAliveInterval);
    Subscription subscription =
        caller.callAgent(
            callback ->
                results.openSubscription(
                    query, fromMillis, lastPosition, computeRemainingMillis(startNanos), callback));
    keepAliveInterval.ifPresent(
        interval -> response.header(KEEP_ALIVE_MILLIS, Long.toString(interval.toMillis())));
    // Lets a client resume without a gap when it is disconnected before the first event.
    response.header("Start-Event-ID", subscription.position().formatEventId());

    response.header("X-Accel-Buffering", "no");
    boolean isHead = HeadFilter.isHeadRequest(request);
    sendBody(
        response,
        STREAM_WRITES,
        "text/event-stream",
        isHead
            ? _ -> {}
            : output ->
                writeEvents(output, subscription, filter, keepAliveInterval.orElse(READ_TIMEOUT)));
  }

  private static Duration parseKeepAliveInterval(String text) {
    long intervalMillis = text.matches("\\d{1,9}") ? Long.parseLong(text) : 0;
    if (intervalMillis < MIN_KEEP_ALIVE_MILLIS || intervalMillis > MAX_KEEP_ALIVE_MILLIS) {
      throw new ProblemException(
          Status.BAD_REQUEST_400,
          "Keep-Alive-Millis=%s is outside %d..%d"
              .formatted(text, MIN_KEEP_ALIVE_MILLIS, MAX_KEEP_ALIVE_MILLIS));
    }
    return Duration.ofMillis(intervalMillis);
  }

  /** Fetches the next versions only after the client has accepted the previous ones. */
  private void writeEvents(
      OutputStream output, Subscription start, KeyFilter filter, Duration keepAliveInterval)
      throws IOException {
    writeText(output, KEEP_ALIVE);
    try {
      for (Subscription subscription = start; ; ) {
        output.flush();
        subscription = writeBatch(output, subscription, filter, keepAliveInterval);
      }
    } catch (ServingException cause) {
      LOGGER.debug("Ending a stream of job={}: {}", start.query().jobId(), cause.getMessage());
    }
  }

  private Subscription writeBatch(
      OutputStream output, Subscription subscription, KeyFilter filter, Duration keepAliveInterval)
      throws IOException {
    Subscription.Batch batch =
        caller
            .<Subscription.Batch>callAgent(
                READ_TIMEOUT,
                callback -> results.pollSubscription(subscription, callback),
                keepAliveInterval,
                () -> sendKeepAlive(output))
            .dropRecords();
    if (batch.results().isEmpty()) {
      writeText(output, KEEP_ALIVE);
      return batch.next();
    }
    Duration flushInterval =
        Duration.ofMillis(Math.min(keepAliveInterval.toMillis(), MAX_KEEP_ALIVE_MILLIS));
    try (MemoryPool.Reservation _ = STREAM_WRITES.forceReservation(pool)) {
      for (ServedResult result : batch.results()) {
        String eventId = subscription.position().advanceTo(result.version()).formatEventId();
        writeText(output, "id: " + eventId + "\ndata: ");
        streamer.writeResult(output, result, filter, flushInterval);
        writeText(output, "\n\n");
      }
      output.flush();
    }
    return batch.next();
  }

  private static void sendKeepAlive(OutputStream output) {
    try {
      writeText(output, KEEP_ALIVE);
      output.flush();
    } catch (IOException e) {
      throw new CloseConnectionException("the subscriber has disconnected", e);
    }
  }

  /** A request's barriers on the control topic and on the results topic share one timeout. */
  private static long computeRemainingMillis(long startNanos) {
    return BARRIER_TIMEOUT.minusNanos(System.nanoTime() - startNanos).toMillis();
  }

  /** Names the query in the response, so that a reader notices when it is replaced. */
  private QueryHandle findQuery(ServerRequest request, ServerResponse response) {
    String jobName = request.path().pathParameters().get("job");
    String queryName = request.path().pathParameters().get("query");
    QueryHandle query =
        caller.callAgent(
            BARRIER_TIMEOUT, callback -> gateway.findQuery(jobName, queryName, callback));
    response.header("Query-Id", query.formatId());
    response.header(HeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "Query-Id");
    return query;
  }

  private void sendBody(
      ServerResponse response, RequestMemory memory, String contentType, BodyWriter writer) {
    response.header(HeaderNames.CONTENT_TYPE, contentType);
    OutputStream output = new TimedOutputStream(response, () -> memory.isNearLimit(pool));
    try {
      writer.writeBody(output);
      output.close();
    } catch (IOException e) {
      throw new CloseConnectionException("the response is truncated", e);
    }
  }

  private static void writeText(OutputStream output, String text) throws IOException {
    output.write(text.getBytes(US_ASCII));
  }
}
