package dev.ridethrough.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RidethroughClientTest {
  private static final ResultSelection SELECTION = new ResultSelection("job", "query");

  @Test
  void subscriberResumesFromLastWholeEventAndSkipsRepeatedVersion() throws Exception {
    List<String> streams =
        List.of("", formatEvent(1) + "id: e2\ndata: {\"window_st", formatEvent(1) + formatEvent(2));
    AtomicInteger connectionCount = new AtomicInteger();
    try (FakeGateway gateway =
            new FakeGateway(
                (request, exchange) -> {
                  exchange
                      .getResponseHeaders()
                      .set(
                          "Start-Event-ID",
                          Objects.requireNonNullElse(request.getHeader("Last-Event-ID"), "start"));
                  FakeGateway.sendText(
                      exchange, 200, streams.get(connectionCount.getAndIncrement()));
                });
        Subscriber subscriber = gateway.createClient().createSubscriber(SELECTION)) {
      assertThat(subscriber.takeResult().orElseThrow().version()).isEqualTo(1);
      assertThat(subscriber.takeResult().orElseThrow().version()).isEqualTo(2);
      assertThat(gateway.requests)
          .extracting(request -> request.getHeader("Last-Event-ID"))
          .containsExactly(null, "start", "e1");
    }
  }

  @Test
  void subscriberReturnsLowerVersionAfterRestore() throws Exception {
    List<String> streams = List.of(formatEvent(3), formatEvent(2) + formatEvent(4));
    AtomicInteger connectionCount = new AtomicInteger();
    try (FakeGateway gateway =
            new FakeGateway(
                (request, exchange) -> {
                  exchange.getResponseHeaders().set("Start-Event-ID", "e1");
                  FakeGateway.sendText(
                      exchange, 200, streams.get(connectionCount.getAndIncrement()));
                });
        Subscriber subscriber = gateway.createClient().createSubscriber(SELECTION)) {
      assertThat(subscriber.takeResult().orElseThrow().version()).isEqualTo(3);
      assertThat(subscriber.takeResult().orElseThrow().version()).isEqualTo(2);
    }
  }

  @Test
  void subscriberLeavesGatewayThatOmitsItsAgreedKeepAlives() throws Exception {
    try (FakeGateway first =
            new FakeGateway(
                (request, exchange) -> {
                  exchange
                      .getResponseHeaders()
                      .set("Keep-Alive-Millis", request.getHeader("Keep-Alive-Millis"));
                  FakeGateway.sendText(exchange, 200, formatEvent(1));
                  while (true) {
                    Thread.sleep(2_000);
                    exchange.getResponseBody().write('\n');
                    exchange.getResponseBody().flush();
                  }
                });
        FakeGateway second =
            new FakeGateway(
                (request, exchange) -> FakeGateway.sendText(exchange, 200, formatEvent(2)));
        Subscriber subscriber =
            new RidethroughClient(new ClientOptions(List.of(first.getUrl(), second.getUrl())))
                .withPreferredGateway(0)
                .createSubscriber(SELECTION)) {
      assertThat(subscriber.takeResult().orElseThrow().version()).isEqualTo(1);
      assertThat(subscriber.takeResult().orElseThrow().version()).isEqualTo(2);
      assertThat(second.requests.get(0).getHeader("Last-Event-ID")).isEqualTo("e1");
    }
  }

  @Test
  void subscriberReceivesLargeResultWithoutReconnecting() throws Exception {
    String text = "\u20ac".repeat(8_000_000);
    String event = formatEvent(1).replaceFirst("\\{", "{\"text\":\"" + text + "\",");
    try (FakeGateway gateway =
            new FakeGateway((request, exchange) -> FakeGateway.sendText(exchange, 200, event));
        Subscriber subscriber = gateway.createClient().createSubscriber(SELECTION)) {
      String received = subscriber.takeResult().orElseThrow().json().path("text").asString();
      assertThat(received.equals(text)).isTrue();
      assertThat(gateway.requests).hasSize(1);
    }
  }

  @Test
  void closingSubscriberEndsBlockedRead() throws Exception {
    try (FakeGateway gateway =
        new FakeGateway(
            (request, exchange) -> {
              FakeGateway.sendText(exchange, 200, ": keep-alive\n\n");
              FakeGateway.freezeThread();
            })) {
      Subscriber subscriber = gateway.createClient().createSubscriber(SELECTION);
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(subscriber::close);
      assertThat(subscriber.takeResult()).isEmpty();
    }
  }

  @Test
  void subscriberRepeatsEventThatInterruptHasCut() throws Exception {
    AtomicBoolean isResumed = new AtomicBoolean();
    CountDownLatch interrupted = new CountDownLatch(1);
    String events = formatEvent(1) + formatEvent(2) + formatEvent(3);
    int cutIndex = formatEvent(1).length() + 40;
    FakeGateway.Handler handler =
        (request, exchange) -> {
          if (isResumed.getAndSet(true)) {
            FakeGateway.sendText(exchange, 200, events);
            return;
          }
          FakeGateway.sendText(exchange, 200, events.substring(0, cutIndex));
          interrupted.await();
          exchange
              .getResponseBody()
              .write(events.substring(cutIndex).getBytes(StandardCharsets.UTF_8));
        };
    try (FakeGateway gateway = new FakeGateway(handler);
        Subscriber subscriber = gateway.createClient().createSubscriber(SELECTION)) {
      subscriber.takeResult();
      Thread.currentThread().interrupt();
      assertThatThrownBy(subscriber::takeResult).hasMessageContaining("interrupted");
      assertThat(Thread.interrupted()).isTrue();
      interrupted.countDown();

      assertThat(subscriber.takeResult().orElseThrow().version()).isEqualTo(2);
    }
  }

  @Test
  void subscriberKeepsFailingOnceItsQueryIsReplaced() throws Exception {
    AtomicInteger connectionCount = new AtomicInteger();
    FakeGateway.Handler handler =
        (request, exchange) -> {
          int count = connectionCount.incrementAndGet();
          exchange.getResponseHeaders().set("Query-Id", count == 1 ? "old" : "new");
          FakeGateway.sendText(exchange, 200, formatEvent(count));
        };
    try (FakeGateway gateway = new FakeGateway(handler);
        Subscriber subscriber = gateway.createClient().createSubscriber(SELECTION)) {
      subscriber.takeResult();

      assertThatThrownBy(subscriber::takeResult).hasMessageContaining("subscribe again");
      assertThatThrownBy(subscriber::takeResult).hasMessageContaining("subscribe again");
    }
  }

  @Test
  void subscriberReportsRefusal() throws Exception {
    try (FakeGateway gateway =
        new FakeGateway(
            (request, exchange) ->
                FakeGateway.sendText(exchange, 404, "{\"detail\":\"no query\"}"))) {
      assertThatThrownBy(() -> gateway.createClient().createSubscriber(SELECTION))
          .hasMessage("no query (HTTP 404)");
    }
  }

  @Test
  void readsAllPagesWithEscapedKeyAndEveryDigit() throws Exception {
    try (FakeGateway gateway =
        new FakeGateway(
            (request, exchange) -> {
              boolean isLast = request.uri().getQuery().contains("cursor=next");
              FakeGateway.sendText(
                  exchange,
                  200,
                  "{\"results\":[%s],\"next\":%s}"
                      .formatted(formatResult(1), isLast ? null : "\"next\""));
            })) {
      List<QueryResult> results =
          gateway.createClient().streamResults(SELECTION.withKey("name", "a&b c"), null).toList();
      assertThat(results).hasSize(2);
      assertThat(results.get(0).formatJson()).isEqualTo(formatResult(1));
      assertThat(gateway.requests.get(0).uri().getRawQuery()).contains("key.name=a%26b%20c");
      assertThat(gateway.requests.get(1).uri().getRawQuery()).matches("cursor=[^&]+");
    }
  }

  @Test
  void submissionSucceedsWhenItsOwnLostAttemptTookTheName() throws Exception {
    AtomicBoolean attempted = new AtomicBoolean();
    try (FakeGateway gateway =
        new FakeGateway(
            (request, exchange) -> {
              int postStatus = attempted.getAndSet(true) ? 409 : 503;
              FakeGateway.sendText(
                  exchange,
                  request.method().equals("GET") ? 200 : postStatus,
                  "{\"id\":\"" + new UUID(1, 2) + "\",\"definition\":\"text\"}");
            })) {
      gateway.createClient().submitJob("job", "text");
      assertThatThrownBy(() -> gateway.createClient().submitJob("job", "text"))
          .hasMessage("HTTP 409");
    }
  }

  @Test
  void repeatsASubmissionOnlyForTheJobThatItCreated() throws Exception {
    String jobId = new UUID(1, 2).toString();
    List<String> sentJobIds = new CopyOnWriteArrayList<>();
    try (FakeGateway gateway =
        new FakeGateway(
            (request, exchange) -> {
              sentJobIds.add(String.valueOf(exchange.getRequestHeaders().getFirst("Job-Id")));
              exchange.getResponseHeaders().add("Job-Id", jobId);
              FakeGateway.sendText(exchange, sentJobIds.size() == 1 ? 503 : 404, "{}");
            })) {
      assertThatThrownBy(() -> gateway.createClient().submitJob("job", "text"))
          .hasMessage("HTTP 404");
      assertThat(sentJobIds).containsExactly("null", jobId);
    }
  }

  @Test
  void givesUpAfterRetryTimeout() throws Exception {
    try (FakeGateway gateway =
        new FakeGateway(
            (request, exchange) ->
                FakeGateway.sendText(exchange, 503, "{\"detail\":\"no broker\"}"))) {
      ClientOptions options =
          new ClientOptions(List.of(gateway.getUrl())).setRetryTimeout(Duration.ofMillis(200));
      assertThatThrownBy(() -> new RidethroughClient(options).listJobs())
          .isInstanceOf(ClientException.class)
          .hasMessageContaining("no broker");
    }
  }

  /** The options alone open no connection. */
  @Test
  void refusesTokenForPlainHttpOffLoopback() {
    ClientOptions options = new ClientOptions(List.of(URI.create("http://gateway.invalid")));
    assertThatThrownBy(() -> options.setToken("secret")).hasMessageContaining("use https");
  }

  private static String formatEvent(int version) {
    return "id: e" + version + "\ndata: " + formatResult(version) + "\n\n";
  }

  private static String formatResult(int version) {
    return "{\"window_start\":\"1970-01-01T00:00:00Z\",\"window_end\":\"1970-01-01T00:00:10Z\","
        + "\"version\":"
        + version
        + ",\"status\":\"exact\",\"groups\":[{\"key\":{},"
        + "\"status\":\"exact\",\"rows\":[{\"a\":12345678901234567890.10,\"b\":0.00000001}]}]}";
  }
}
