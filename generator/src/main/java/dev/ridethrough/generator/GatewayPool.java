package dev.ridethrough.generator;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends one producer's requests until a gateway answers definitively. A slow attempt stays open
 * while the next gateway is tried, so a frozen gateway costs {@link #HEDGE_DELAY} once, and a stall
 * of the whole cluster, such as a broker failover, costs one more copy of each request.
 */
final class GatewayPool implements AutoCloseable {
  /** A definitive response, and whether any other attempt may have stored records. */
  record Answer(int status, String body, boolean hadUnknownAttempt) {}

  private record Completion(URI gateway, @Nullable HttpResponse<String> response) {}

  private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);
  private static final Duration LATER_HEDGE_DELAY = Duration.ofSeconds(7);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SINGLE_ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(3);
  private static final long MIN_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 500;

  private final Credentials credentials;
  private final HttpClient httpClient;
  private final List<URI> gateways = new ArrayList<>();
  private final Set<URI> suspectedGateways = ConcurrentHashMap.newKeySet();
  private final Thread prober;

  GatewayPool(List<URI> gatewayUrls, Credentials credentials, int preferredIndex) {
    this.credentials = credentials;
    httpClient = credentials.createHttpClient();
    for (int index = 0; index < gatewayUrls.size(); index++) {
      gateways.add(gatewayUrls.get((preferredIndex + index) % gatewayUrls.size()));
    }
    // Producers that prefer one gateway fail over to different ones, so none gets twice the load.
    Collections.rotate(gateways.subList(1, gateways.size()), preferredIndex / gateways.size());
    prober = Thread.startVirtualThread(this::probeSuspectedGateways);
  }

  /**
   * Retries after 429, 5xx or no reply.
   *
   * @param skipCount how many of the preferred gateways to pass over at first
   * @param completer adds the method, body and headers, anew for each attempt
   */
  Answer sendRequest(
      String path, int skipCount, Function<HttpRequest.Builder, HttpRequest.Builder> completer)
      throws InterruptedException {
    List<URI> order = new ArrayList<>(gateways);
    Collections.rotate(order, -skipCount);
    Set<URI> suspected = Set.copyOf(suspectedGateways);
    order.sort(Comparator.comparing(suspected::contains));
    Map<URI, CompletableFuture<?>> openAttempts = new HashMap<>();
    BlockingQueue<Completion> completions = new LinkedBlockingQueue<>();
    boolean hadUnknownAttempt = false;
    long backoffMillis = MIN_BACKOFF_MILLIS;
    try {
      for (int turn = 0; ; turn++) {
        URI gateway = order.get(turn % order.size());
        openAttempts.computeIfAbsent(
            gateway, _ -> startAttempt(gateway, path, completer, completions));
        // When all gateways stall, each further copy of the request adds to their backlog.
        Duration hedgeDelay = openAttempts.size() == 1 ? HEDGE_DELAY : LATER_HEDGE_DELAY;
        Completion completion = completions.poll(hedgeDelay.toMillis(), TimeUnit.MILLISECONDS);
        if (completion == null) {
          suspectedGateways.add(gateway);
          continue;
        }
        openAttempts.remove(completion.gateway());
        HttpResponse<String> response = completion.response();
        if (response == null || response.statusCode() >= 500) {
          hadUnknownAttempt = true;
          suspectedGateways.add(completion.gateway());
        } else if (response.statusCode() != 429) {
          suspectedGateways.remove(completion.gateway());
          return new Answer(
              response.statusCode(), response.body(), hadUnknownAttempt || !openAttempts.isEmpty());
        }
        Thread.sleep(backoffMillis);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
      }
    } finally {
      openAttempts.values().forEach(attempt -> attempt.cancel(true));
    }
  }

  /**
   * Sends a request that must not be stored twice, also to a suspected gateway. It moves on to the
   * next gateway only after 429 or a refused connection. Returns empty if the outcome is unknown.
   */
  Optional<Answer> sendRequestOnce(
      String path, long skipCount, Function<HttpRequest.Builder, HttpRequest.Builder> completer)
      throws InterruptedException {
    for (long turn = skipCount; ; turn++) {
      URI uri = gateways.get((int) (turn % gateways.size())).resolve(path);
      try {
        HttpResponse<String> response =
            httpClient.send(
                completer
                    .apply(credentials.createRequest(uri).timeout(SINGLE_ATTEMPT_TIMEOUT))
                    .build(),
                BodyHandlers.ofString());
        if (response.statusCode() != 429) {
          return Optional.of(new Answer(response.statusCode(), response.body(), false))
              .filter(answer -> answer.status() < 500);
        }
      } catch (ConnectException _) {
        // Nothing was sent.
      } catch (IOException _) {
        return Optional.empty();
      }
      Thread.sleep(MIN_BACKOFF_MILLIS);
    }
  }

  @Override
  public void close() {
    prober.interrupt();
    httpClient.shutdownNow();
  }

  private CompletableFuture<?> startAttempt(
      URI gateway,
      String path,
      Function<HttpRequest.Builder, HttpRequest.Builder> completer,
      BlockingQueue<Completion> completions) {
    HttpRequest.Builder request =
        credentials.createRequest(gateway.resolve(path)).timeout(ATTEMPT_TIMEOUT);
    CompletableFuture<HttpResponse<String>> attempt =
        httpClient.sendAsync(completer.apply(request).build(), BodyHandlers.ofString());
    attempt.whenComplete((response, _) -> completions.add(new Completion(gateway, response)));
    return attempt;
  }

  private void probeSuspectedGateways() {
    try {
      while (true) {
        List<URI> suspected = List.copyOf(suspectedGateways);
        Thread.sleep(PROBE_INTERVAL);
        suspected.forEach(this::probeGateway);
      }
    } catch (InterruptedException _) {
      // The pool was closed.
    }
  }

  private void probeGateway(URI gateway) {
    HttpRequest request =
        credentials.createRequest(gateway.resolve("/readyz")).timeout(HEDGE_DELAY).build();
    httpClient
        .sendAsync(request, BodyHandlers.discarding())
        .thenAccept(
            response -> {
              if (response.statusCode() == 200) {
                suspectedGateways.remove(gateway);
              }
            });
  }
}
