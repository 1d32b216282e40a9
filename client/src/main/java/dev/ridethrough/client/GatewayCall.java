package dev.ridethrough.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Sends one request, on the calling thread, until a gateway responds to it definitively. */
final class GatewayCall {
  private static final long MIN_HEDGE_CHECK_INTERVAL_MILLIS = 20;
  private static final long MAX_HEDGE_CHECK_INTERVAL_MILLIS = 50;

  /** When all gateways stall, each further copy of a request adds to their backlog. */
  private static final int LATER_HEDGE_FACTOR = 7;

  private final GatewayPool pool;
  private final HedgePolicy hedges;
  private final RetrySchedule schedule;
  private final List<Attempt<Response>> openAttempts = new ArrayList<>();
  private ApiRequest request;
  private boolean hasUnknownAttempt;
  private boolean isRetryDue = true;
  private long nextAttemptDelayMillis;

  GatewayCall(GatewayPool pool, int preferredIndex, ApiRequest request) {
    this.pool = pool;
    hedges = pool.getHedgePolicy();
    this.request = request;
    schedule = new RetrySchedule(pool, preferredIndex);
  }

  /** Returns the first response that is not retriable. The request must be idempotent. */
  Response sendUntilDefinite() {
    try {
      while (true) {
        long waitMillis =
            openAttempts.size() < pool.getGatewayCount() ? nextAttemptDelayMillis : Long.MAX_VALUE;
        Optional<Attempt<Response>> ended = Attempt.awaitAnyAttempt(openAttempts, waitMillis);
        if (ended.isEmpty()) {
          addAttemptIfDue();
          continue;
        }
        openAttempts.remove(ended.get());
        Optional<Response> response = finishAttempt(ended.get());
        if (response.isPresent()) {
          return response.get();
        }
        isRetryDue = true;
      }
    } finally {
      openAttempts.forEach(Attempt::cancelIfPending);
      if (!openAttempts.isEmpty()) {
        hedges.recordAbandonedAttempt();
      }
    }
  }

  /** Retries only after 429 or a refused connection. Returns nothing if the outcome is unknown. */
  Optional<Response> sendAtMostOnce() {
    while (true) {
      Attempt<Response> attempt = startAttempt(List.of());
      Optional<Response> response = finishAttempt(attempt);
      // The caller sees the failure, and so chooses the gateway of its next request itself.
      pool.clearSuspicion(attempt.getGatewayIndex());
      if (response.isPresent() || hasUnknownAttempt) {
        return response;
      }
      RetrySchedule.sleepMillis(nextAttemptDelayMillis);
    }
  }

  /** Starts one attempt at the gateway that responded last, and returns nothing. */
  Optional<Response> sendWithoutWaiting() {
    int responsiveIndex = hedges.getResponsiveIndex();
    Attempt<Response> attempt =
        startAttempt(
            IntStream.range(0, pool.getGatewayCount())
                .filter(index -> index != responsiveIndex)
                .boxed()
                .toList());
    hedges.recordAbandonedAttempt();
    CompletableFuture.delayedExecutor(
            HedgePolicy.ABANDONED_ATTEMPT_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(attempt::cancelIfPending);
    return Optional.empty();
  }

  private void addAttemptIfDue() {
    if (isRetryDue || requestHedge()) {
      openAttempts.add(startAttempt(listOpenIndexes()));
      isRetryDue = false;
    }
    long remainingMillis = hedges.getAttemptDelayMillis() - getNewestAttempt().getElapsedMillis();
    nextAttemptDelayMillis =
        request.hedged()
            ? Math.max(
                MIN_HEDGE_CHECK_INTERVAL_MILLIS,
                Math.min(remainingMillis, MAX_HEDGE_CHECK_INTERVAL_MILLIS))
            : Long.MAX_VALUE;
  }

  private boolean requestHedge() {
    Attempt<Response> attempt = getNewestAttempt();
    if (hedges.isSilent(attempt)) {
      pool.suspectGateway(attempt.getGatewayIndex());
    }
    // A failover of the log makes all gateways suspects, so attempts also go to the failed one.
    if (pool.isSuspected(attempt.getGatewayIndex())
        && hedges.isOvertaken(attempt)
        && pool.hasUnsuspectedGateway(listOpenIndexes())) {
      return true;
    }
    return (openAttempts.size() == 1
            || attempt.getElapsedMillis() / LATER_HEDGE_FACTOR >= hedges.getDelayMillis())
        && hedges.requestHedge(attempt);
  }

  private List<Integer> listOpenIndexes() {
    return openAttempts.stream().map(Attempt::getGatewayIndex).toList();
  }

  private Attempt<Response> getNewestAttempt() {
    return openAttempts.get(openAttempts.size() - 1);
  }

  private Attempt<Response> startAttempt(List<Integer> excludedIndexes) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    return schedule.startAttempt(
        request,
        excludedIndexes,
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
      if (request.hedged()) {
        hedges.recordResponse(attempt, response);
      }
      if (!response.isRetriable()) {
        pool.clearSuspicion(attempt.getGatewayIndex());
        if (request.hedged() && request.body().length > 0) {
          pool.recordLatency(attempt);
          openAttempts.stream()
              .filter(other -> other.getStartNanos() - attempt.getStartNanos() < 0)
              .forEach(pool::recordLatency);
        }
        boolean followsUnknownAttempt = hasUnknownAttempt || !openAttempts.isEmpty();
        return Optional.of(
            new Response(
                response.statusCode(), response.headers(), response.body(), followsUnknownAttempt));
      }
      hasUnknownAttempt |= response.statusCode() != 429;
      // A submission has created this job. Its retry must not create another after a deletion.
      response
          .headers()
          .firstValue("Job-Id")
          .ifPresent(jobId -> request = request.withJobId(UUID.fromString(jobId)));
      nextAttemptDelayMillis = schedule.recordRefusal(attempt.getGatewayIndex(), response);
    } catch (IOException cause) {
      hasUnknownAttempt |= !(cause instanceof ConnectException);
      nextAttemptDelayMillis = schedule.recordFailure(attempt.getGatewayIndex(), cause);
    }
    return Optional.empty();
  }
}
