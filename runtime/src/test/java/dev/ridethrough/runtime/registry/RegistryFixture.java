package dev.ridethrough.runtime.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.formats.SchemaId;
import dev.ridethrough.formats.WriterSchema;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import tools.jackson.databind.json.JsonMapper;

/** Runs a mock registry on loopback for each test. */
abstract class RegistryFixture {
  static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  static final String NOT_FOUND = "{\"error_code\": 40403}";

  final Map<String, Object> bodiesByTarget = new ConcurrentHashMap<>();
  final List<String> authorizations = new CopyOnWriteArrayList<>();
  final List<HttpServer> servers = new ArrayList<>();
  final Map<String, String> responseHeaders = new ConcurrentHashMap<>();
  volatile int failureStatus = 404;
  volatile String failureBody = NOT_FOUND;
  volatile boolean supportsContexts;
  volatile long nowNanos;
  String url;
  String kafkaKeys = "";
  ObjLongConsumer<String> schemaBinder = (_, _) -> {};

  @BeforeEach
  void startRegistry() throws IOException {
    url = startServer("http", HttpServer.create(ADDRESS, 0));
    bodiesByTarget.put(
        "/schemas/ids/1", Map.of("schema", "{}", "schemaType", "JSON", "subject", "topic-value"));
  }

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  WriterSchema findSchema(int id) {
    return createRegistry(url, Map.of()).findSchema(new SchemaId.Numeric(id));
  }

  SchemaRegistry createRegistry(String urls, Map<String, Object> properties) {
    return new SchemaRegistry(
        planSource(urls),
        RegistryConnection.parseUrls(urls),
        new RegistryConnection(() -> properties),
        schemaBinder,
        () -> nowNanos);
  }

  SourcePlan planSource(String urls) {
    String jobFile =
        """
        name: job
        source:
          name: readings
          kafka: {topic: topic, schema_registry: '%s', %s}
          columns: {meter: VARCHAR, ts: TIMESTAMP}
          partition_key: meter
          event_time: ts
        queries:
          counts:
            sql: >
              SELECT window_start, window_end, COUNT(*) AS row_count
              FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
              GROUP BY window_start, window_end
        """
            .formatted(urls, kafkaKeys);
    return JobPlanner.planJob(jobFile, new ClusterSize(1, 1)).source();
  }

  String startServer(String scheme, HttpServer server) {
    servers.add(server);
    server.createContext("/", this::handleRequest);
    server.start();
    return scheme + "://127.0.0.1:" + server.getAddress().getPort();
  }

  void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      authorizations.add(String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
      String target = exchange.getRequestURI().toString();
      if (!supportsContexts) {
        target = target.replace("?subject=%3A.ridethrough-unused%3A", "");
      }
      Object body =
          bodiesByTarget.getOrDefault(
              target,
              bodiesByTarget.get(
                  target.replaceFirst("subject=topic-value&|\\?subject=topic-value$", "")));
      byte[] bytes =
          body == null ? failureBody.getBytes(UTF_8) : JsonMapper.shared().writeValueAsBytes(body);
      responseHeaders.forEach(exchange.getResponseHeaders()::add);
      exchange.getResponseHeaders().add("Location", url + "/schemas/ids/1");
      exchange.sendResponseHeaders(body == null ? failureStatus : 200, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
