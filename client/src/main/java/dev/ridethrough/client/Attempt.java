package dev.ridethrough.client;

import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * One exchange with one gateway. Its body handler completes {@code result}, because the future of
 * sendAsync completes on the common pool, which blocked callers of a producer may exhaust. It has
 * its own timeout, because that of HttpRequest does not cover a response body.
 */
final class Attempt<T> {
  private final long startNanos = System.nanoTime();
  private final int gatewayIndex;
  private final long timeoutMillis;
  private final CompletableFuture<?> exchange;
  private final CompletableFuture<T> result;

  Attempt(
      int gatewayIndex,
      long timeoutMillis,
      CompletableFuture<?> exchange,
      CompletableFuture<T> result) {
    this.gatewayIndex = gatewayIndex;
    this.timeoutMillis = timeoutMillis;
    this.exchange = exchange;
    this.result = result;
  }

  /** Returns an attempt that completes or times out within {@code maxWaitMillis}, if any does. */
  static <T> Optional<Attempt<T>> awaitAnyAttempt(List<Attempt<T>> attempts, long maxWaitMillis) {
    long waitMillis =
        attempts.stream().mapToLong(Attempt::getRemainingMillis).reduce(maxWaitMillis, Math::min);
    CompletableFuture<?>[] completions =
        attempts.stream().map(Attempt::createCompletion).toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.anyOf(completions).get(waitMillis, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException expected) {
      // awaitResult reports both.
    } catch (InterruptedException cause) {
      throw ClientException.fromInterrupt(cause);
    }
    return attempts.stream().filter(Attempt::hasEnded).findFirst();
  }

  int getGatewayIndex() {
    return gatewayIndex;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Throws HttpTimeoutException after the timeout. */
  T awaitResult() throws IOException {
    try {
      awaitAnyAttempt(List.of(this), Long.MAX_VALUE);
      if (createCompletion().getNow(null) == null) {
        throw new HttpTimeoutException("no response within " + timeoutMillis + " ms");
      }
      return result.join();
    } catch (CompletionException cause) {
      throw cause.getCause() instanceof IOException failure ? failure : new IOException(cause);
    } finally {
      cancelIfPending();
    }
  }

  void cancelIfPending() {
    if (!result.isDone()) {
      exchange.cancel(true);
    }
  }

  private boolean hasEnded() {
    return result.isDone() || exchange.isDone() || getRemainingMillis() <= 0;
  }

  private CompletableFuture<Object> createCompletion() {
    return CompletableFuture.anyOf(result, exchange);
  }

  private long getRemainingMillis() {
    return timeoutMillis - getElapsedMillis();
  }
}
