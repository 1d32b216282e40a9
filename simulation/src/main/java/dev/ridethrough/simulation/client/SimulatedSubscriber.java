package dev.ridethrough.simulation.client;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.simulation.check.QueryHistory;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows one query's stream, and resumes on a random gateway when the connection breaks. */
final class SimulatedSubscriber {
  private static final double DISCONNECT_PROBABILITY = 0.05;

  private final ClientContext context;
  private final QueryHandle query;
  private final QueryHistory history;
  private final Map<Long, ResultVersion> versionsByEnd = new HashMap<>();
  private @Nullable StreamPosition lastPosition;

  SimulatedSubscriber(ClientContext context, QueryHandle query, QueryHistory history) {
    this.context = context;
    this.query = query;
    this.history = history;
  }

  QueryHistory getHistory() {
    return history;
  }

  boolean hasFinalVersion(long endMillis) {
    ResultVersion version = versionsByEnd.get(endMillis);
    return version != null
        && version.status() == ResultStatus.EXACT
        && version.revision().isFinal();
  }

  void openStream() {
    long requestMicros = context.scheduler.getNowMicros();
    GatewayConnection connection = context.openConnection();
    StreamPosition position = lastPosition;
    connection.<Subscription>sendRequest(
        (gateway, callback) ->
            gateway.getResultService().openSubscription(query, Long.MIN_VALUE, position, callback),
        Callback.of(
            subscription -> pollStream(connection, subscription, requestMicros),
            _ -> context.scheduleRetry(this::openStream)));
  }

  private void pollStream(
      GatewayConnection connection, Subscription subscription, long openMicros) {
    connection.<Subscription.Batch>sendRequest(
        (gateway, callback) -> gateway.getResultService().pollSubscription(subscription, callback),
        Callback.of(
            batch -> {
              if (receiveEvents(subscription.position(), batch, openMicros)) {
                context.scheduleWithin(1, () -> pollStream(connection, batch.next(), openMicros));
              } else {
                context.scheduleWithin(1, this::openStream);
              }
            },
            _ -> context.scheduleRetry(this::openStream)));
  }

  /** Returns false if the connection broke before the last event. */
  private boolean receiveEvents(StreamPosition start, Subscription.Batch batch, long openMicros) {
    StreamPosition position = start;
    for (ServedResult served : batch.results()) {
      if (context.scheduler.drawBoolean(DISCONNECT_PROBABILITY)) {
        return false;
      }
      history.addResult(served, openMicros);
      ResultVersion previous =
          versionsByEnd.put(served.version().windowEndMillis(), served.version());
      checkPromise(
          previous == null || previous.version() <= served.version().version(),
          "P3: a subscriber received %s after %s",
          served.version(),
          previous);
      position = position.advanceTo(served.version());
      lastPosition = StreamPosition.parseEventId(position.formatEventId());
    }
    return true;
  }
}
