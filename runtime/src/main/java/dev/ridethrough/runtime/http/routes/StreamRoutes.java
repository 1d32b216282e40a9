package dev.ridethrough.runtime.http.routes;

import static dev.ridethrough.runtime.http.Authentication.getPrincipal;
import static dev.ridethrough.runtime.http.routes.ResultResponses.PATH;
import static dev.ridethrough.runtime.http.routes.ResultResponses.writeText;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.runtime.api.ResultApi;
import dev.ridethrough.runtime.api.ResultStream;
import dev.ridethrough.runtime.http.LoadSheddingHandler;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.QueryParameters;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import dev.ridethrough.runtime.result.KeyFilter;
import dev.ridethrough.runtime.result.ResultStreamer;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Results as Server-Sent Events, under {@code /v1/jobs}. */
public record StreamRoutes(ResultApi api, ResultStreamer streamer) {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamRoutes.class);
  private static final String LAST_EVENT_ID = "Last-Event-ID";
  private static final String KEEP_ALIVE_MILLIS = "Keep-Alive-Millis";
  private static final long MIN_KEEP_ALIVE_MILLIS = 50;
  private static final long MAX_KEEP_ALIVE_MILLIS = 2_000;
  private static final String KEEP_ALIVE = ": keep-alive\n\n";

  public void addRoutes(Router router) {
    router.addRoute(GET, PATH + "/stream", new LoadSheddingHandler(this::runStream));
  }

  private void runStream(ServerRequest request, ServerResponse response) {
    api.runStream(
        getPrincipal(request),
        request.getPathParameter("job"),
        request.getPathParameter("query"),
        stream -> sendStream(stream, request, response));
  }

  private void sendStream(ResultStream stream, ServerRequest request, ServerResponse response) {
    ResultResponses.setQueryId(response, stream.getQuery());
    QueryParameters parameters = request.parseParameters();
    KeyFilter filter = KeyParameters.parseFilter(stream.getQuery().getQuery(), parameters);
    Long fromEndMillis =
        parameters.findText("from") == null && parameters.findText("end_from") == null
            ? null
            : Long.valueOf(parameters.parseWindowSelection().endFromMillis());
    StreamPosition lastPosition =
        Optional.ofNullable(request.findHeader(LAST_EVENT_ID))
            .filter(eventId -> !eventId.isEmpty())
            .map(StreamPosition::parseEventId)
            .orElse(null);

    Duration keepAliveInterval =
        Optional.ofNullable(request.findHeader(KEEP_ALIVE_MILLIS))
            .map(StreamRoutes::parseKeepAliveInterval)
            .orElse(null);
    Subscription subscription =
        stream
            .openSubscription(fromEndMillis, lastPosition)
            .withMinWindowStart(parameters.findTimeMillis("from"));
    if (keepAliveInterval != null) {
      response.setHeader(KEEP_ALIVE_MILLIS, Long.toString(keepAliveInterval.toMillis()));
    }
    // Lets a client resume without a gap when it is disconnected before the first event.
    response.setHeader("Start-Event-ID", subscription.position().formatEventId());

    response.setHeader("X-Accel-Buffering", "no");
    boolean isHead = request.isHead();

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
          HttpResponseStatus.BAD_REQUEST,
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
        throw new UncheckedIOException("the subscriber has disconnected", e);
      }
    }
  }
}
