package dev.ridethrough.generator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
  private static final Workload WORKLOAD =
      new Workload(
          new Population(1, 100, 4, 2, ReadingSchema.INTEGER_IDS, 15),
          RateProfile.ofConstantRate(100),
          1,
          0,
          100);

  private final Set<Long> acceptedSequences = new HashSet<>();
  private final List<Long> lateSequences = new ArrayList<>();
  private long watermarkMillis;
  private int requestCount;

  @Test
  void deliversEveryBatchAheadOfItsWatermarkDespiteFrozenAndFailingGateways() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(loopback, 0), 0, "/", this::handleRequest);
    server.createContext("/v1/jobs/job/definition", LoadGeneratorTest::sendDefinition);
    server.start();
    Queue<BatchOutcome> outcomes = new ConcurrentLinkedQueue<>();
    try (ServerSocket frozen = new ServerSocket(0, 50, loopback)) {
      List<URI> urls =
          List.of(
              URI.create("http://127.0.0.1:" + frozen.getLocalPort()),
              URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
      Delivery delivery =
          new Delivery(
              urls,
              Credentials.NONE,
              "job",
              List.of(BatchFormat.CSV),
              Double.POSITIVE_INFINITY,
              0,
              1);
      try (LoadGenerator generator =
          new LoadGenerator(new ReadingSource(WORKLOAD), delivery, outcomes::add)) {
        generator.setEndTime(4_000);
        generator.startProducers().get(60, TimeUnit.SECONDS);
      }
    } finally {
      server.stop(0);
    }
    assertThat(acceptedSequences).hasSize(40);
    assertThat(lateSequences).isEmpty();
    assertThat(watermarkMillis).isEqualTo(4_000);
    assertThat(outcomes.stream().filter(outcome -> !outcome.repeated())).hasSize(40);
    assertThat(outcomes).anyMatch(BatchOutcome::repeated).anyMatch(BatchOutcome::hadUnknownAttempt);
  }

  private static void sendDefinition(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange
          .getResponseBody()
          .write(("{\"id\":\"" + new UUID(1, 2) + "\"}").getBytes(StandardCharsets.UTF_8));
    }
  }

  private synchronized void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      if (++requestCount % 10 == 0) {
        exchange.sendResponseHeaders(503, -1);
        return;
      }
      String sequenceHeader = exchange.getRequestHeaders().getFirst("Producer-Sequence");
      if (sequenceHeader != null) {
        long sequence = Long.parseLong(sequenceHeader);
        if (acceptedSequences.add(sequence)
            && WORKLOAD.getEarliestTimeMillis(sequence) < watermarkMillis) {
          lateSequences.add(sequence);
        }
      }
      String watermarkHeader = exchange.getRequestHeaders().getFirst("Producer-Watermark");
      if (watermarkHeader != null) {
        watermarkMillis = Math.max(watermarkMillis, Instant.parse(watermarkHeader).toEpochMilli());
      }
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write("{\"accepted\": 10}".getBytes(UTF_8));
    }
  }
}
