package dev.ridethrough.client;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.TimeUnit;

/** Tells a slow gateway from an unreachable one, for all attempts that wait for it. Thread-safe. */
final class LivenessProbe {
  static final long INTERVAL_MILLIS = 1_000;

  /** A gateway that has responded to nothing for this long is unreachable. */
  static final long TIMEOUT_MILLIS = 5_000;

  private final HttpClient httpClient;
  private final HttpRequest request;
  private long nextProbeNanos = System.nanoTime();
  private volatile long lastResponseNanos = System.nanoTime();

  LivenessProbe(HttpClient httpClient, HttpRequest request) {
    this.httpClient = httpClient;
    this.request = request;
  }

  long getLastResponseNanos() {
    return lastResponseNanos;
  }

  synchronized void sendProbeIfDue() {
    if (System.nanoTime() - nextProbeNanos < 0) {
      return;
    }
    nextProbeNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(INTERVAL_MILLIS);
    httpClient.sendAsync(
        request,
        response -> {
          lastResponseNanos = System.nanoTime();
          return HttpResponse.BodySubscribers.discarding();
        });
  }
}
