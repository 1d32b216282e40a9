package dev.ridethrough.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends one request, on the calling thread, until a gateway answers it definitively. */
final class GatewayCall {
  private final GatewayPool pool;
  private final ApiRequest request;
  private final RetrySchedule schedule;
  private final List<Attempt<Response>> openAttempts = new ArrayList<>();
  private boolean hasUnknownAttempt;
  private long nextAttemptDelayMillis;

  GatewayCall(GatewayPool pool, int preferredIndex, ApiRequest request) {
    this.pool = pool;
    this.request = request;
    schedule = new RetrySchedule(pool, preferredIndex);
  }

  /** Returns the first response that is not retriable. The request must be idempotent. */
  Response sendUntilAnswered() {
    try {
      while (true) {
        long waitMillis =
            openAttempts.size() < pool.getGatewayCount() ? nextAttemptDelayMillis : Long.MAX_VALUE;
        Optional<Attempt<Response>> ended = Attempt.awaitAnyAttempt(openAttempts, waitMillis);
        if (ended.isEmpty()) {
          addAttempt();
          continue;
        }
        openAttempts.remove(ended.get());
        Optional<Response> response = finishAttempt(ended.get());
        if (response.isPresent()) {
          return response.get();
        }
      }
    } finally {
      openAttempts.forEach(Attempt::cancelIfPending);
    }
  }

  /** Retries only after 429 or a refused connection. Returns nothing if the outcome is unknown. */
  Optional<Response> sendAtMostOnce() {
    while (true) {
      Attempt<Response> attempt = startAttempt();
      Optional<Response> response = finishAttempt(attempt);
      // The caller sees the failure, and so chooses the gateway of its next request itself.
      pool.clearSuspicion(attempt.getGatewayIndex());
      if (response.isPresent() || hasUnknownAttempt) {
        return response;
      }
      RetrySchedule.sleepMillis(nextAttemptDelayMillis);
    }
  }

  private void addAttempt() {
    openAttempts.stream()
        .filter(attempt -> attempt.getElapsedMillis() >= pool.getPolicy().getHedgeDelayMillis(1))
        .forEach(attempt -> pool.suspectGateway(attempt.getGatewayIndex()));
    openAttempts.add(startAttempt());
    nextAttemptDelayMillis = pool.getPolicy().getHedgeDelayMillis(openAttempts.size());
  }

  private Attempt<Response> startAttempt() {
    CompletableFuture<Response> result = new CompletableFuture<>();
    return schedule.startAttempt(
        request,
        openAttempts.stream().map(Attempt::getGatewayIndex).toList(),
        info ->
            BodySubscribers.mapping(
                BodySubscribers.ofString(UTF_8),
                body ->
                    result.complete(new Response(info.statusCode(), info.headers(), body, false))),
        result);
  }

  /** Returns a definitive response, or sets the delay before the next attempt. */
  private Optional<Response> finishAttempt(Attempt<Response> attempt) {
    try {
      Response response = attempt.awaitResult();
      if (!response.isRetriable()) {
        pool.clearSuspicion(attempt.getGatewayIndex());
        boolean followsUnknownAttempt = hasUnknownAttempt || !openAttempts.isEmpty();
        return Optional.of(
            new Response(
                response.statusCode(), response.headers(), response.body(), followsUnknownAttempt));
      }
      hasUnknownAttempt |= response.statusCode() != 429;
      nextAttemptDelayMillis = schedule.recordRefusal(attempt.getGatewayIndex(), response);
    } catch (IOException cause) {
      hasUnknownAttempt |= !(cause instanceof ConnectException);
      nextAttemptDelayMillis = schedule.recordFailure(attempt.getGatewayIndex(), cause);
    }
    return Optional.empty();
  }
}
