package dev.ridethrough.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.client.FakeGateway.Request;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProducerTest {
  private final List<RejectedRecord> rejections = new CopyOnWriteArrayList<>();
  private final ProducerOptions options =
      new ProducerOptions("job", rejections::add).setLinger(Duration.ofHours(1));

  @Test
  void deliversEveryRecordOnceFromSeveralThreads() throws Exception {
    try (FakeGateway gateway = new FakeGateway(FakeGateway::acceptRecords)) {
      try (Producer producer =
          gateway
              .createClient()
              .createProducer(options.setBatchBytes(1000).setLinger(Duration.ofMillis(1)))) {
        IntStream.range(0, 5000).parallel().forEach(id -> producer.sendRecord(Map.of("id", id)));
        assertThat(producer.flushRecords()).isEqualTo(new Producer.Totals(5000, 0));
      }
      assertThat(gateway.requests.stream().flatMap(request -> request.body().lines()))
          .hasSize(5000)
          .doesNotHaveDuplicates();
      assertThat(gateway.requests.get(gateway.requests.size() - 1).method()).isEqualTo("DELETE");
    }
  }

  @Test
  void resendsSameBatchToAnotherGatewayWhenOneFreezesInMidResponse() throws Exception {
    AtomicBoolean frozen = new AtomicBoolean();
    FakeGateway.Handler handler =
        (request, exchange) -> {
          if (frozen.compareAndSet(false, true)) {
            FakeGateway.sendText(exchange, 200, "{");
            FakeGateway.freezeThread();
          }
          FakeGateway.acceptRecords(request, exchange);
        };
    try (FakeGateway first = new FakeGateway(handler);
        FakeGateway second = new FakeGateway(handler)) {
      ClientOptions clientOptions =
          new ClientOptions(List.of(first.getUrl(), second.getUrl()))
              .setRequestTimeout(Duration.ofSeconds(2));
      try (Producer producer =
          new RidethroughClient(clientOptions).createProducer(options.setProducerId("p"))) {
        producer.sendRecord(Map.of("ts", Instant.ofEpochSecond(60)));
        assertThat(producer.flushRecords().acceptedCount()).isEqualTo(1);
      }
      for (Request request : List.of(first.requests.get(0), second.requests.get(0))) {
        assertThat(request.getHeader("Producer-Id")).isEqualTo("p");
        assertThat(request.getHeader("Producer-Sequence")).isEqualTo("0");
        assertThat(request.body().stripTrailing()).isEqualTo("{\"ts\":\"1970-01-01T00:01:00Z\"}");
        assertThat(request.body()).isEqualTo(first.requests.get(0).body());
      }
    }
  }

  @Test
  void waitsForRetryAfterThenReportsRejections() throws Exception {
    AtomicBoolean refused = new AtomicBoolean();
    String reply =
        "{\"accepted\":1,\"rejected\":[{\"index\":1,\"reason\":\"late\",\"message\":\"closed\"}]}";
    try (FakeGateway gateway =
            new FakeGateway(
                (request, exchange) -> {
                  exchange.getResponseHeaders().set("Retry-After", "1");
                  int statusCode = request.method().equals("DELETE") ? 200 : 422;
                  FakeGateway.sendText(exchange, refused.getAndSet(true) ? statusCode : 429, reply);
                });
        Producer producer = gateway.createClient().createProducer(options)) {
      long startNanos = System.nanoTime();
      producer.sendRecord(Map.of("id", 1));
      producer.sendRecord(Map.of("id", 2));
      assertThat(producer.flushRecords()).isEqualTo(new Producer.Totals(1, 1));
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
      assertThat(rejections).containsExactly(new RejectedRecord("{\"id\":2}", "late", "closed"));
    }
  }

  @Test
  void keepsWatermarkBehindPendingBatch() throws Exception {
    CompletableFuture<String> secondWatermark = new CompletableFuture<>();
    try (FakeGateway gateway =
        new FakeGateway(
            (request, exchange) -> {
              if ("1".equals(request.getHeader("Producer-Sequence"))) {
                secondWatermark.complete(request.getHeader("Producer-Watermark"));
              }
              secondWatermark.get();
              FakeGateway.acceptRecords(request, exchange);
            })) {
      try (Producer producer = gateway.createClient().createProducer(options.setBatchBytes(1))) {
        for (int second : new int[] {10, 20}) {
          producer.advanceWatermark(Instant.ofEpochSecond(second));
          producer.sendRecord(Map.of("ts", second * 1000));
        }
        producer.advanceWatermark(Instant.ofEpochSecond(30));
      }
      assertThat(secondWatermark).isCompletedWithValue("1970-01-01T00:00:10Z");
      Request heartbeat = gateway.requests.get(gateway.requests.size() - 2);
      assertThat(heartbeat.body()).isEmpty();
      assertThat(heartbeat.getHeader("Producer-Watermark")).isEqualTo("1970-01-01T00:00:30Z");
    }
  }

  @Test
  void sendsOnlyValidRecordsWhenSerializationFailsInsideObject() throws Exception {
    record Broken(int id, int value) {
      @Override
      public int value() {
        throw new IllegalStateException("no value");
      }
    }
    try (FakeGateway gateway = new FakeGateway(FakeGateway::acceptRecords);
        Producer producer = gateway.createClient().createProducer(options)) {
      producer.sendRecord(Map.of("id", 1));
      assertThatThrownBy(() -> producer.sendRecord(new Broken(2, 0)))
          .hasMessageContaining("no value");
      producer.sendRecord(Map.of("id", new BigDecimal("3E+2")));
      producer.sendRecord(Map.of("id", "a\nb"));
      producer.flushRecords();
      assertThat(gateway.requests.get(0).body())
          .isEqualTo("{\"id\":1}\n{\"id\":300}\n{\"id\":\"a\\nb\"}\n");
    }
  }

  @Test
  void raisesInFlightLimitToMaximumWhileResponsesAreFast() throws Exception {
    assertThat(measurePeakInFlightCount(Duration.ofMillis(100), 100)).isBetween(5, 8);
  }

  @Test
  void keepsInitialInFlightLimitWhileResponsesAreSlow() throws Exception {
    assertThat(measurePeakInFlightCount(Duration.ofMillis(1_100), 12)).isEqualTo(4);
  }

  @Test
  void failsEveryLaterCallWhenBatchIsRefused() throws Exception {
    try (FakeGateway gateway =
        new FakeGateway(
            (request, exchange) ->
                FakeGateway.sendText(exchange, 404, "{\"detail\":\"no job\"}"))) {
      Producer producer = gateway.createClient().createProducer(options);
      producer.sendRecord(Map.of("id", 1));
      assertThatThrownBy(producer::flushRecords).hasMessageContaining("no job");
      assertThatThrownBy(() -> producer.sendRecord(Map.of("id", 2))).hasMessageContaining("no job");
      assertThatThrownBy(producer::close).hasMessageContaining("no job");
    }
  }

  private int measurePeakInFlightCount(Duration latency, int batchCount) throws Exception {
    AtomicInteger inFlightCount = new AtomicInteger();
    AtomicInteger peakCount = new AtomicInteger();
    FakeGateway.Handler handler =
        (request, exchange) -> {
          peakCount.accumulateAndGet(inFlightCount.incrementAndGet(), Math::max);
          Thread.sleep(latency.toMillis());
          inFlightCount.decrementAndGet();
          FakeGateway.acceptRecords(request, exchange);
        };
    options.setBatchBytes(1).setMaxInFlightBatches(8);
    try (FakeGateway gateway = new FakeGateway(handler);
        Producer producer =
            new RidethroughClient(new ClientOptions(List.of(gateway.getUrl())))
                .createProducer(options)) {
      IntStream.range(0, batchCount).forEach(id -> producer.sendRecord(Map.of("id", id)));
    }
    return peakCount.get();
  }
}
