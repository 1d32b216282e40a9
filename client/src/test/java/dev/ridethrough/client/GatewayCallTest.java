package dev.ridethrough.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GatewayCallTest {
  private static final byte[] BODY = "{}\n".getBytes(UTF_8);
  private static final String CONTENT_TYPE = "application/x-ndjson";
  private static final EncodedBatch BATCH = new EncodedBatch("p", 0, null, CONTENT_TYPE, BODY);

  @Test
  void hedgesRequestToFrozenGateway() throws Exception {
    try (FakeGateway first = new FakeGateway((request, exchange) -> FakeGateway.freezeThread());
        FakeGateway second = new FakeGateway(FakeGateway::acceptRecords)) {
      RidethroughClient client = createClient(first, second, Duration.ofMillis(50));

      assertThat(client.sendBatch("job", BATCH)).isEqualTo(new BatchReply(1, List.of(), true));
    }
  }

  @Test
  void hedgesMoreRequestsThanItsBudgetByDefaultAndThenAvoidsFrozenGateway() throws Exception {
    ExecutorService senders = Executors.newCachedThreadPool();
    try (FakeGateway first = new FakeGateway((request, exchange) -> FakeGateway.freezeThread());
        FakeGateway second = new FakeGateway(FakeGateway::acceptRecords)) {
      ClientOptions options =
          new ClientOptions(List.of(first.getUrl(), second.getUrl()))
              .setRequestTimeout(Duration.ofHours(2));
      RidethroughClient client = new RidethroughClient(options).withPreferredGateway(0);
      Callable<BatchReply> sender = () -> client.sendBatch("job", BATCH);

      for (Future<BatchReply> reply : senders.invokeAll(Collections.nCopies(32, sender))) {
        assertThat(reply.get().acceptedCount()).isEqualTo(1);
      }
      // A request without producer headers is never hedged, so it would block on the first gateway.
      assertThat(client.sendAnonymousBatch("job", CONTENT_TYPE, BODY)).isPresent();
    } finally {
      senders.shutdownNow();
    }
  }

  @Test
  void hedgesFewRequestsWhileAllGatewaysAreSlow() throws Exception {
    FakeGateway.Handler handler =
        (request, exchange) -> {
          Thread.sleep(30);
          FakeGateway.acceptRecords(request, exchange);
        };
    try (FakeGateway first = new FakeGateway(handler);
        FakeGateway second = new FakeGateway(handler)) {
      RidethroughClient client = createClient(first, second, Duration.ofMillis(1));
      for (int index = 0; index < 20; index++) {
        client.sendBatch("job", BATCH);
      }

      assertThat(Stream.concat(first.requests.stream(), second.requests.stream()))
          .filteredOn(request -> request.method().equals("POST"))
          .hasSizeBetween(20, 24);
    }
  }

  @Test
  void hedgesRequestToSuspectedGatewayOnceAnotherHasResponded() throws Exception {
    CountDownLatch arrived = new CountDownLatch(1);
    try (FakeGateway first =
            new FakeGateway(
                (request, exchange) -> {
                  arrived.countDown();
                  FakeGateway.freezeThread();
                });
        FakeGateway second = new FakeGateway(FakeGateway::acceptRecords)) {
      GatewayPool pool =
          new GatewayPool(
              new ClientOptions(List.of(first.getUrl(), second.getUrl()))
                  .setRequestTimeout(Duration.ofHours(2))
                  .setHedgeDelay(Duration.ofHours(1)));
      ApiRequest request = new ApiRequest("POST", "/v1/jobs/job/records", Map::of, BODY, true);
      Future<Response> reply =
          CompletableFuture.supplyAsync(
              () -> new GatewayCall(pool, 0, request).sendUntilDefinite());
      arrived.await();

      pool.suspectGateway(0);
      new GatewayCall(pool, 1, request).sendUntilDefinite();

      assertThat(reply.get().statusCode()).isEqualTo(200);
    }
  }

  @Test
  void hedgesOvertakenRequestAfterOneDelayAlthoughItsGatewayResponds() throws Exception {
    HedgePolicy policy = new HedgePolicy(Duration.ofMillis(100), 2);
    Attempt<Response> stalled = createAttempt();
    Thread.sleep(100);
    policy.recordResponse(
        createAttempt(),
        new Response(200, HttpHeaders.of(Map.of(), (name, value) -> true), "", false));

    assertThat(policy.requestHedge(stalled)).isTrue();
  }

  @Test
  void raisesHedgeDelayOnlyForLastingLatency() {
    HedgePolicy policy = new HedgePolicy(Duration.ofMillis(200), 2);
    long startNanos = System.nanoTime();
    for (long timeMillis = 0; timeMillis < 20_000; timeMillis += 100) {
      long nowNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(timeMillis);
      policy.recordLatency(timeMillis < 10_000 ? 90 : 1_000, nowNanos);
      if (timeMillis < 11_500) {
        assertThat(policy.getAttemptDelayMillis()).isEqualTo(200);
      }
    }

    assertThat(policy.getAttemptDelayMillis()).isBetween(1_900L, 2_000L);
  }

  @Test
  void suspectsNoGatewayThatRespondsWithinTwiceTheMeanLatency() throws Exception {
    HedgePolicy policy = new HedgePolicy(Duration.ofMillis(1), 2);
    policy.recordLatency(TimeUnit.HOURS.toMillis(1), System.nanoTime());
    Attempt<Response> attempt = createAttempt();
    Thread.sleep(5);

    assertThat(policy.isSilent(attempt)).isFalse();
  }

  private static Attempt<Response> createAttempt() {
    URI url = URI.create("http://localhost");
    return new Attempt<>(
        0,
        new Attempt.Timeouts(1_000, 1_000),
        new TransferProgress(),
        new LivenessProbe(HttpClient.newHttpClient(), HttpRequest.newBuilder(url).build()),
        new CompletableFuture<>(),
        new CompletableFuture<>());
  }

  @Test
  void sendsHeartbeatOnceBatchStopsHoldingBackLiveWatermark() throws Exception {
    Instant start = Instant.now();
    AtomicReference<Instant> watermark = new AtomicReference<>(start);
    CountDownLatch arrivals = new CountDownLatch(2);
    try (FakeGateway gateway =
        new FakeGateway(
            (request, exchange) -> {
              watermark.set(start.plusSeconds(1));
              arrivals.countDown();
              FakeGateway.acceptRecords(request, exchange);
            })) {
      gateway.createClient().sendBatch("job", BATCH, watermark::get);

      assertThat(arrivals.await(1, TimeUnit.MINUTES)).isTrue();
      assertThat(gateway.requests)
          .extracting(request -> request.getHeader("Producer-Watermark"))
          .containsExactly(start.toString(), start.plusSeconds(1).toString());
      assertThat(gateway.requests.get(1).body()).isEmpty();
    }
  }

  @Test
  void sendsCurrentWatermarkWithEachAttempt() throws Exception {
    AtomicLong watermarkSeconds = new AtomicLong();
    try (FakeGateway first =
            new FakeGateway((request, exchange) -> FakeGateway.sendText(exchange, 503, "{}"));
        FakeGateway second = new FakeGateway(FakeGateway::acceptRecords)) {
      createClient(first, second, Duration.ofHours(1))
          .sendBatch("job", BATCH, () -> Instant.ofEpochSecond(watermarkSeconds.incrementAndGet()));

      assertThat(second.requests.get(0).getHeader("Producer-Watermark"))
          .isEqualTo("1970-01-01T00:00:02Z");
    }
  }

  @Test
  void acceptsResponseOfFirstAttemptAfterHedging() throws Exception {
    CountDownLatch hedged = new CountDownLatch(1);
    try (FakeGateway first =
            new FakeGateway(
                (request, exchange) -> {
                  hedged.await();
                  FakeGateway.acceptRecords(request, exchange);
                });
        FakeGateway second =
            new FakeGateway(
                (request, exchange) -> {
                  hedged.countDown();
                  FakeGateway.freezeThread();
                })) {
      RidethroughClient client = createClient(first, second, Duration.ofMillis(50));

      assertThat(client.sendBatch("job", BATCH)).isEqualTo(new BatchReply(1, List.of(), true));
      assertThat(first.requests).hasSize(1);
    }
  }

  @Test
  void avoidsFailedGatewayUntilItsProbeSucceeds() throws Exception {
    AtomicBoolean hasFailed = new AtomicBoolean();
    try (FakeGateway first =
            new FakeGateway(
                (request, exchange) ->
                    FakeGateway.sendText(
                        exchange, hasFailed.getAndSet(true) ? 200 : 503, "{\"accepted\":7}"));
        FakeGateway second = new FakeGateway(FakeGateway::acceptRecords)) {
      RidethroughClient client = createClient(first, second, Duration.ofHours(1));

      while (client.sendBatch("job", BATCH).acceptedCount() != 7) {
        Thread.sleep(100);
      }

      assertThat(first.requests)
          .extracting(request -> request.uri().getPath())
          .startsWith("/v1/jobs/job/records", "/readyz");
    }
  }

  @Test
  void retriesAnonymousBatchOnlyIfNothingWasStored() throws Exception {
    AtomicBoolean hasRefused = new AtomicBoolean();
    try (FakeGateway first =
            new FakeGateway(
                (request, exchange) ->
                    FakeGateway.sendText(exchange, hasRefused.getAndSet(true) ? 503 : 429, "{}"));
        FakeGateway second = new FakeGateway(FakeGateway::acceptRecords)) {
      RidethroughClient client = createClient(first, second, Duration.ofMillis(1));

      assertThat(client.sendAnonymousBatch("job", CONTENT_TYPE, BODY))
          .contains(new BatchReply(1, List.of(), false));
      assertThat(client.sendAnonymousBatch("job", CONTENT_TYPE, BODY)).isEmpty();
      assertThat(second.requests).hasSize(1);
    }
  }

  @Test
  void suggestsHttpsIfAPlainConnectionIsClosedWithoutAResponse() throws Exception {
    try (FakeGateway gateway = new FakeGateway((request, exchange) -> exchange.close())) {
      RidethroughClient client =
          new RidethroughClient(
                  new ClientOptions(List.of(gateway.getUrl()))
                      .setRetryTimeout(Duration.ofMillis(1)))
              .withJobId(gateway.jobId);

      assertThatThrownBy(() -> client.sendBatch("job", BATCH)).hasMessageContaining("https://");
    }
  }

  private static RidethroughClient createClient(
      FakeGateway preferred, FakeGateway other, Duration hedgeDelay) {
    ClientOptions options =
        new ClientOptions(List.of(preferred.getUrl(), other.getUrl()))
            .setRequestTimeout(Duration.ofHours(2))
            .setHedgeDelay(hedgeDelay);
    return new RidethroughClient(options).withPreferredGateway(0).withJobId(preferred.jobId);
  }
}
