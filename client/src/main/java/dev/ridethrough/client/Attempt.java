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
 *
 * <p>The timeout counts from the last transfer. It exceeds the request timeout only while the
 * gateway responds to probes, because TCP retransmits too rarely to notice the end of a long
 * outage.
 */
final class Attempt<T> {
  /** The silence that ends an attempt at an unreachable gateway, and at a reachable one. */
  record Timeouts(long unreachableMillis, long reachableMillis) {}

  private final long startNanos = System.nanoTime();
  private final int gatewayIndex;
  private final Timeouts timeouts;
  private final TransferProgress progress;
  private final LivenessProbe probe;
  private final CompletableFuture<?> exchange;
  private final CompletableFuture<T> result;

  Attempt(
      int gatewayIndex,
      Timeouts timeouts,
      TransferProgress progress,
      LivenessProbe probe,
      CompletableFuture<?> exchange,
      CompletableFuture<T> result) {
    this.gatewayIndex = gatewayIndex;
    this.timeouts = timeouts;
    this.progress = progress;
    this.probe = probe;
    this.exchange = exchange;
    this.result = result;
  }

  /** Returns an attempt that completes or times out within {@code maxWaitMillis}, if any does. */
  static <T> Optional<Attempt<T>> awaitAnyAttempt(List<Attempt<T>> attempts, long maxWaitMillis) {
    CompletableFuture<?> anyCompletion =
        CompletableFuture.anyOf(
            attempts.stream().map(Attempt::createCompletion).toArray(CompletableFuture<?>[]::new));
    long remainingMillis = maxWaitMillis;
    while (true) {
      long waitMillis =
          attempts.stream()
              .mapToLong(Attempt::getRemainingMillis)
              .reduce(Math.min(remainingMillis, LivenessProbe.INTERVAL_MILLIS), Math::min);
      try {
        anyCompletion.get(waitMillis, TimeUnit.MILLISECONDS);
      } catch (ExecutionException | TimeoutException expected) {
        // awaitResult reports both.
      } catch (InterruptedException cause) {
        throw ClientException.fromInterrupt(cause);
      }
      attempts.forEach(Attempt::probeIfSilent);
      remainingMillis -= Math.max(0, waitMillis);
      Optional<Attempt<T>> ended = attempts.stream().filter(Attempt::hasEnded).findFirst();
      if (ended.isPresent() || remainingMillis <= 0) {
        return ended;
      }
    }
  }

  int getGatewayIndex() {
    return gatewayIndex;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getElapsedMillis() {
    return getMillisSince(startNanos);
  }

  /** Throws HttpTimeoutException after the timeout. */
  T awaitResult() throws IOException {
    try {
      awaitAnyAttempt(List.of(this), Long.MAX_VALUE);
      if (createCompletion().getNow(null) == null) {
        throw new HttpTimeoutException("no response within " + getSilenceMillis() + " ms");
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
    long silenceMillis = getSilenceMillis();
    long unreachableMillis = Math.min(silenceMillis, getMillisSince(probe.getLastResponseNanos()));
    return Math.min(
        timeouts.reachableMillis - silenceMillis, timeouts.unreachableMillis - unreachableMillis);
  }

  private long getSilenceMillis() {
    return getMillisSince(progress.getLastTransferNanos());
  }

  private void probeIfSilent() {
    if (timeouts.reachableMillis > timeouts.unreachableMillis
        && getSilenceMillis() >= LivenessProbe.INTERVAL_MILLIS) {
      probe.sendProbeIfDue();
    }
  }

  private static long getMillisSince(long timeNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - timeNanos);
  }
}
