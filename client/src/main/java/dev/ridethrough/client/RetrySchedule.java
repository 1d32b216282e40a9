package dev.ridethrough.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the gateway, timeout and backoff of each attempt at one request. The methods that record
 * a failure return the delay before the next attempt in milliseconds, or throw {@link
 * ClientException} once the retry timeout has passed.
 */
final class RetrySchedule {
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 1000;
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  private final GatewayPool pool;
  private final int preferredIndex;
  private final int[] attemptCounts;
  private long startNanos = System.nanoTime();
  private int failureCount;
  private int timeoutCount;

  RetrySchedule(GatewayPool pool, int preferredIndex) {
    this.pool = pool;
    this.preferredIndex = preferredIndex;
    attemptCounts = new int[pool.getGatewayCount()];
  }

  static void sleepMillis(long delayMillis) {
    try {
      Thread.sleep(delayMillis);
    } catch (InterruptedException cause) {
      throw ClientException.fromInterrupt(cause);
    }
  }

  /** Sends the request to the best of the least tried gateways outside {@code busyIndexes}. */
  <T, B> Attempt<T> startAttempt(
      ApiRequest request,
      List<Integer> busyIndexes,
      HttpResponse.BodyHandler<B> bodyHandler,
      CompletableFuture<T> result) {
    int gatewayIndex =
        pool.listGatewayIndexes(preferredIndex).stream()
            .filter(index -> !busyIndexes.contains(index))
            .min(Comparator.comparingInt(index -> attemptCounts[index]))
            .orElseThrow();
    attemptCounts[gatewayIndex]++;
    int doublingCount = Math.min(timeoutCount / attemptCounts.length, MAX_TIMEOUT_DOUBLINGS);
    long timeoutMillis = pool.getPolicy().requestTimeout().toMillis();
    Attempt.Timeouts timeouts =
        new Attempt.Timeouts(
            Math.max(timeoutMillis, LivenessProbe.TIMEOUT_MILLIS), timeoutMillis << doublingCount);
    return pool.startAttempt(gatewayIndex, timeouts, request, bodyHandler, result);
  }

  /** Keeps the failure count, so that a stream that keeps ending still backs off. */
  void restartRetryTimeout() {
    startNanos = System.nanoTime();
    timeoutCount = 0;
  }

  /** Makes the next failure the first, after which another gateway is tried at once. */
  void resetBackoff() {
    failureCount = 0;
  }

  boolean hasSeveralGateways() {
    return attemptCounts.length > 1;
  }

  /** Honors Retry-After for a 429. After another status the next gateway may do better at once. */
  long recordRefusal(int gatewayIndex, Response response) {
    long delayMillis = 0;
    String retryAfter = response.headers().firstValue("Retry-After").orElse("");
    if (response.statusCode() != 429) {
      pool.suspectGateway(gatewayIndex);
    } else if (retryAfter.matches("\\d{1,9}")) {
      delayMillis =
          Math.min(Long.parseLong(retryAfter) * 1000, pool.getPolicy().maxRetryAfter().toMillis());
    }
    return delayMillis + countFailure(gatewayIndex, response.describeProblem(), null);
  }

  long recordFailure(int gatewayIndex, IOException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        throw new ClientException(
            "the certificate of %s is not trusted (%s); set the cluster's CA file"
                .formatted(pool.getUrl(gatewayIndex), cause.getMessage()),
            null,
            failure);
      }
    }
    pool.suspectGateway(gatewayIndex);
    timeoutCount += failure instanceof HttpTimeoutException ? 1 : 0;
    String problem = failure instanceof ConnectException ? "cannot connect" : failure.getMessage();
    // A TLS server closes a plain connection without a response.
    if (!(failure instanceof ConnectException || failure instanceof HttpTimeoutException)
        && pool.getUrl(gatewayIndex).getScheme().equals("http")) {
      problem += "; if the gateway has credentials, its URL starts with https://";
    }
    return countFailure(gatewayIndex, String.valueOf(problem), failure);
  }

  private long countFailure(int gatewayIndex, String problem, @Nullable Throwable cause) {
    failureCount++;
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    if (failureCount >= attemptCounts.length
        && elapsed.compareTo(pool.getPolicy().retryTimeout()) >= 0) {
      throw new ClientException(
          "no gateway completed the request in %d s; the last was %s: %s"
              .formatted(elapsed.toSeconds(), pool.getUrl(gatewayIndex), problem),
          null,
          cause);
    }
    long backoffMillis =
        failureCount % attemptCounts.length != 0
            ? 0
            : Math.min(MAX_BACKOFF_MILLIS, MIN_BACKOFF_MILLIS * failureCount);
    return ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis + 1);
  }
}
