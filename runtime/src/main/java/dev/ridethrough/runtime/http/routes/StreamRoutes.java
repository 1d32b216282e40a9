package dev.ridethrough.runtime.http.routes;

import static dev.ridethrough.runtime.http.Authentication.getPrincipal;
import static dev.ridethrough.runtime.http.routes.ResultResponses.PATH;
import static dev.ridethrough.runtime.http.routes.ResultResponses.writeText;
import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.runtime.api.ResultApi;
import dev.ridethrough.runtime.api.ResultStream;
import dev.ridethrough.runtime.http.HeadFilter;
import dev.ridethrough.runtime.http.LoadSheddingHandler;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.QueryParameters;
import dev.ridethrough.runtime.result.KeyFilter;
import dev.ridethrough.runtime.result.ResultStreamer;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Results as Server-Sent Events, under {@code /v1/jobs}. */
public record StreamRoutes(ResultApi api, ResultStreamer streamer) implements HttpService {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamRoutes.class);
  private static final HeaderName LAST_EVENT_ID = HeaderNames.create("Last-Event-ID");
  private static final HeaderName KEEP_ALIVE_MILLIS = HeaderNames.create("Keep-Alive-Millis");
  private static final long MIN_KEEP_ALIVE_MILLIS = 50;
  private static final long MAX_KEEP_ALIVE_MILLIS = 2_000;
  private static final String KEEP_ALIVE = ": keep-alive\n\n";

  @Override
  public void routing(HttpRules rules) {
    rules.get(PATH + "/stream", new LoadSheddingHandler(this::runStream));
  }

  private void runStream(ServerRequest request, ServerResponse response) {
    var path = request.path().pathParameters();
    api.runStream(
        getPrincipal(request),
        path.get("job"),
        path.get("query"),
        stream -> sendStream(stream, request, response));
  }

  private void sendStream(ResultStream stream, ServerRequest request, ServerResponse response) {
    ResultResponses.setQueryId(response, stream.getQuery());
    QueryParameters parameters = QueryParameters.fromQuery(request.query());
    KeyFilter filter = KeyParameters.parseFilter(stream.getQuery().getQuery(), parameters);
    Long fromMillis = parameters.findTimeMillis("from");
    StreamPosition lastPosition =
        request
            .headers()
            .first(LAST_EVENT_ID)
            .filter(eventId -> !eventId.isEmpty())
            .map(StreamPosition::parseEventId)
            .orElse(null);

    Duration keepAliveInterval =
        request
            .headers()
            .first(KEEP_ALIVE_MILLIS)
            .map(StreamRoutes::parseKeepAliveInterval)
            .orElse(null);
    Subscription subscription = stream.openSubscription(fromMillis, lastPosition);
    if (keepAliveInterval != null) {
      response.header(KEEP_ALIVE_MILLIS, Long.toString(keepAliveInterval.toMillis()));
    }
    // Lets a client resume without a gap when it is disconnected before the first event.
    response.header("Start-Event-ID", subscription.position().formatEventId());

    response.header("X-Accel-Buffering", "no");
    boolean isHead = HeadFilter.isHeadRequest(request);

    ResultResponses.sendBody(
        response,
        stream::isNearMemoryLimit,
        "text/event-stream",
        isHead
            ? _ -> {}
            : output ->
                new EventWriter(stream, streamer, output, filter, keepAliveInterval)
                    .writeEvents(subscription));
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

  /** {@code keepAliveInterval} is null unless the request has chosen one. */
  private record EventWriter(
      ResultStream stream,
      ResultStreamer streamer,
      OutputStream output,
      KeyFilter filter,
      @Nullable Duration keepAliveInterval) {
    /** Fetches the next versions only after the client has accepted the previous ones. */
    void writeEvents(Subscription start) throws IOException {
      writeText(output, KEEP_ALIVE);
      try {
        for (Subscription subscription = start; ; ) {
          output.flush();
          subscription = writeBatch(subscription);
        }
      } catch (ServingException cause) {
        LOGGER.debug("Ending a stream of job={}: {}", start.query().jobId(), cause.getMessage());
      }
    }

    private Subscription writeBatch(Subscription subscription) throws IOException {
      Subscription.Batch batch =
          stream.pollBatch(subscription, keepAliveInterval, this::sendKeepAlive);
      if (batch.results().isEmpty()) {
        writeText(output, KEEP_ALIVE);
        return batch.next();
      }
      Duration flushInterval =
          requireNonNullElse(keepAliveInterval, Duration.ofMillis(MAX_KEEP_ALIVE_MILLIS));
      try (MemoryPool.Reservation _ = stream.reserveWriteMemory()) {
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

    private void sendKeepAlive() {
      try {
        writeText(output, KEEP_ALIVE);
        output.flush();
      } catch (IOException e) {
        throw new CloseConnectionException("the subscriber has disconnected", e);
      }
    }
  }
}
