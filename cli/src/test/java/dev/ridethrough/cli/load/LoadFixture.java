package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.deduplication.RegisteredLoads;
import dev.ridethrough.gateway.deduplication.StoredLoad;
import dev.ridethrough.gateway.entry.LoadSummary;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Loads input repeatedly into a server that deduplicates batches as a gateway does. */
abstract class LoadFixture {
  static final String JOB_FILE =
      PreparedInputTest.JOB_FILE
          .replace(", note: VARCHAR", "")
          .replace("event_time: ts", "event_time: ts\n  timestamp_format: epoch_millis");
  static final JobPlan PLAN = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
  static final Path ARROW_FILE =
      Path.of("../formats/src/test/resources/arrow/invalid-values.arrows");

  record Reply(int statusCode, String body, Duration delay) {}

  record StoredBatch(String producerId, String sequence, String body) {}

  final Set<StoredBatch> batches = new CopyOnWriteArraySet<>();
  final List<LoadSummary> summaries = new CopyOnWriteArrayList<>();
  final Queue<LoadSummary> concurrentSummaries = new ConcurrentLinkedQueue<>();
  volatile long finalMillis;
  volatile boolean isLogFull;
  boolean allowsOverlap;
  boolean trustsTimes = true;
  private HttpServer server;
  volatile int answeredBatchLimit = Integer.MAX_VALUE;
  final Queue<Reply> scriptedReplies = new ConcurrentLinkedQueue<>();
  volatile Instant currentTime = Instant.parse("2030-01-01T00:00:00Z");
  Duration retryTimeout = Duration.ZERO;
  volatile String contentType;
  volatile String watermark;
  final AtomicInteger watermarkCount = new AtomicInteger();
  JobPlan plan = PLAN;
  String stateName = "state";

  @TempDir Path directory;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::storeBatch);
    server.createContext("/v1/jobs/job/load", this::sendLoad);
    server.createContext("/v1/jobs/job/loads", this::handleRegistration);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  static String formatRecords(int startId, int endId) {
    return IntStream.range(startId, endId)
        .mapToObj(id -> "%d,%d,\n".formatted(id, 86_400_000 + id))
        .collect(Collectors.joining());
  }

  Path writeCsv(String name, String records) throws IOException {
    return Files.writeString(directory.resolve(name + ".csv"), "id,ts,price\n" + records);
  }

  List<String> listStoredRecords() {
    return batches.stream().flatMap(batch -> batch.body.lines().skip(1)).toList();
  }

  FileLoader.Report loadFiles(Path... paths) throws IOException {
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    RidethroughClient client =
        new RidethroughClient(
            new ClientOptions(List.of(url))
                .setRetryTimeout(retryTimeout)
                .setRequestTimeout(Duration.ofMinutes(1)));
    List<InputFile> files = Stream.of(paths).map(path -> InputFile.fromPath(path, null)).toList();
    try (PreparedInput input = new PreparedInput(PLAN, plan, directory)) {
      var state = new ProgressDirectory(directory.resolve(stateName));
      input.readFiles(files, state::hasProgress);
      RidethroughClient jobClient = client.withJobId(new UUID(1, 2));
      FileLoader loader =
          new FileLoader(jobClient, jobClient, "job", input, files, state, trustsTimes);
      loader.setClock(() -> currentTime);
      if (!allowsOverlap) {
        loader.checkOverlap();
      }
      return loader.loadInput();
    }
  }

  void sendLoad(HttpExchange exchange) throws IOException {
    try (exchange) {
      String query = exchange.getRequestURI().getQuery();
      long batchCount = batches.stream().filter(batch -> query.endsWith(batch.producerId)).count();
      String load =
          Base64.getEncoder().encodeToString(new StoredLoad(batchCount, 0, 0, 0).encodeLoad());
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write("{\"load\":\"%s\"}".formatted(load).getBytes(UTF_8));
    }
  }

  void handleRegistration(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (body.length > 0) {
        Optional.ofNullable(concurrentSummaries.poll()).ifPresent(summaries::add);
        if (exchange.getRequestURI().getQuery().endsWith("=" + summaries.size())) {
          summaries.add(LoadSummary.readFrom(new ByteReader(body)));
        }
      }
      String loads =
          Base64.getEncoder()
              .encodeToString(
                  new RegisteredLoads(summaries.size(), finalMillis, summaries).encodeLoads());
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write("{\"loads\":\"%s\"}".formatted(loads).getBytes(UTF_8));
    }
  }

  void storeBatch(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      if (isLogFull && !body.isBlank()) {
        exchange.sendResponseHeaders(429, -1);
        return;
      }
      if (exchange.getRequestMethod().equals("GET")) {
        String problems = isLogFull ? "{\"code\":\"log_full\",\"cause\":\"at its limit\"}" : "";
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write("{\"problems\":[%s]}".formatted(problems).getBytes(UTF_8));
        return;
      }
      if (body.startsWith("\n") && body.isBlank()) {
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write("{\"accepted\":0}".getBytes(UTF_8));
        return;
      }
      if (exchange.getRequestHeaders().containsKey("Producer-Watermark")) {
        watermarkCount.incrementAndGet();
      }
      if (!body.isEmpty()) {
        contentType = exchange.getRequestHeaders().getFirst("Content-Type");
        watermark = exchange.getRequestHeaders().getFirst("Producer-Watermark");
      }
      if (!body.isEmpty() && scriptedReplies.stream().noneMatch(each -> each.statusCode == 412)) {
        batches.add(
            new StoredBatch(
                exchange.getRequestHeaders().getFirst("Producer-Id"),
                exchange.getRequestHeaders().getFirst("Producer-Sequence"),
                body));
      }
      long recordCount = body.lines().filter(line -> !line.startsWith("id,")).count();
      Reply reply = scriptedReplies.poll();
      if (reply == null) {
        reply =
            new Reply(
                batches.size() > answeredBatchLimit ? 503 : 200,
                "{\"accepted\":" + recordCount + "}",
                Duration.ZERO);
      }
      currentTime = currentTime.plus(reply.delay);
      exchange.sendResponseHeaders(reply.statusCode, 0);
      exchange.getResponseBody().write(reply.body.getBytes(UTF_8));
    }
  }
}
