package dev.ridethrough.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The connections to a cluster's gateways. A gateway that fails is suspected, and comes last until
 * it responds to a request or a readiness probe. Thread-safe.
 */
final class GatewayPool {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final ApiRequest PROBE = ApiRequest.withoutBody("GET", "/readyz");

  private static final class Suspicion {
    long probeAtNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
    @Nullable CompletableFuture<?> probe;
  }

  private final List<URI> urls;
  private final @Nullable String token;
  private final RetryPolicy policy;
  private final HedgePolicy hedgePolicy;
  private final SlowGateways slowGateways;
  private final HttpClient httpClient;
  private final List<LivenessProbe> livenessProbes;
  private final Map<Integer, Suspicion> suspicionsByIndex = new HashMap<>();

  GatewayPool(ClientOptions options) {
    urls = options.gatewayUrls;
    token = options.token;
    policy = new RetryPolicy(options.requestTimeout, options.retryTimeout, options.maxRetryAfter);
    hedgePolicy = new HedgePolicy(options.hedgeDelay, urls.size());
    slowGateways = new SlowGateways(options.hedgeDelay);
    httpClient = HttpClients.createBuilder(options.caFile).build();
    livenessProbes = IntStream.range(0, urls.size()).mapToObj(this::createLivenessProbe).toList();
  }

  RetryPolicy getPolicy() {
    return policy;
  }

  HedgePolicy getHedgePolicy() {
    return hedgePolicy;
  }

  int getGatewayCount() {
    return urls.size();
  }

  URI getUrl(int gatewayIndex) {
    return urls.get(gatewayIndex);
  }

  /** Returns the gateways in the order to try them, and starts the probes that are due. */
  synchronized List<Integer> listGatewayIndexes(int preferredIndex) {
    Map.copyOf(suspicionsByIndex).forEach(this::probeIfDue);
    List<Integer> indexes = new ArrayList<>();
    for (int offset = 0; offset < urls.size(); offset++) {
      indexes.add(Math.floorMod((long) preferredIndex + offset, urls.size()));
    }
    // Clients that prefer one gateway fail over to different ones, so none gets twice the load.
    Collections.rotate(indexes.subList(1, indexes.size()), preferredIndex / urls.size());
    long nowNanos = System.nanoTime();
    Set<Integer> slowIndexes =
        indexes.stream()
            .filter(index -> slowGateways.isSlow(index, nowNanos))
            .collect(Collectors.toSet());
    indexes.sort(
        Comparator.<Integer, Boolean>comparing(suspicionsByIndex::containsKey)
            .thenComparing(slowIndexes::contains));
    return indexes;
  }

  /** Takes an attempt at a hedged request that has been completed, or has lost to a later one. */
  void recordLatency(Attempt<?> attempt) {
    slowGateways.recordLatency(
        attempt.getGatewayIndex(), attempt.getElapsedMillis(), System.nanoTime());
  }

  synchronized void suspectGateway(int gatewayIndex) {
    if (urls.size() > 1) {
      suspicionsByIndex.putIfAbsent(gatewayIndex, new Suspicion());
    }
  }

  synchronized boolean isSuspected(int gatewayIndex) {
    return suspicionsByIndex.containsKey(gatewayIndex);
  }

  synchronized boolean hasUnsuspectedGateway(List<Integer> excludedIndexes) {
    return IntStream.range(0, urls.size())
        .anyMatch(index -> !excludedIndexes.contains(index) && !isSuspected(index));
  }

  synchronized void clearSuspicion(int gatewayIndex) {
    suspicionsByIndex.remove(gatewayIndex);
  }

  /** {@code bodyHandler} completes {@code result}. */
  <T, B> Attempt<T> startAttempt(
      int gatewayIndex,
      Attempt.Timeouts timeouts,
      ApiRequest request,
      HttpResponse.BodyHandler<B> bodyHandler,
      CompletableFuture<T> result) {
    TransferProgress progress = new TransferProgress();
    HttpRequest httpRequest =
        createRequest(gatewayIndex, request)
            .method(request.method(), progress.createPublisher(request.body()))
            .build();
    CompletableFuture<?> exchange =
        httpClient.sendAsync(httpRequest, progress.wrapHandler(bodyHandler));
    return new Attempt<>(
        gatewayIndex, timeouts, progress, livenessProbes.get(gatewayIndex), exchange, result);
  }

  private LivenessProbe createLivenessProbe(int gatewayIndex) {
    return new LivenessProbe(
        httpClient,
        createRequest(gatewayIndex, ApiRequest.withoutBody("GET", "/healthz"))
            .timeout(Duration.ofMillis(LivenessProbe.TIMEOUT_MILLIS))
            .build());
  }

  /** Returns a GET with the request's path and headers. */
  private HttpRequest.Builder createRequest(int gatewayIndex, ApiRequest request) {
    String baseUrl = urls.get(gatewayIndex).toString().replaceFirst("/+$", "");
    HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(baseUrl + request.path()));
    request.headers().get().forEach(builder::header);
    return token == null ? builder : builder.header("Authorization", "Bearer " + token);
  }

  private void probeIfDue(int gatewayIndex, Suspicion suspicion) {
    if (System.nanoTime() - suspicion.probeAtNanos < 0
        || (suspicion.probe != null && !suspicion.probe.isDone())) {
      return;
    }
    suspicion.probeAtNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
    suspicion.probe =
        httpClient.sendAsync(
            createRequest(gatewayIndex, PROBE).timeout(PROBE_TIMEOUT).build(),
            response -> {
              if (response.statusCode() == 200) {
                clearSuspicion(gatewayIndex);
              }
              return HttpResponse.BodySubscribers.discarding();
            });
  }
}
