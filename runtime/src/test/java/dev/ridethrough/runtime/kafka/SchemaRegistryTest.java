package dev.ridethrough.runtime.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.formats.SchemaUnavailableException;
import dev.ridethrough.formats.WriterSchema;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.json.JsonMapper;

/** Against a mock registry on loopback. */
class SchemaRegistryTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final String NOT_FOUND = "{\"error_code\": 40403}";

  private final Map<String, Object> bodiesByTarget = new ConcurrentHashMap<>();
  private final List<String> authorizations = new CopyOnWriteArrayList<>();
  private final List<HttpServer> servers = new ArrayList<>();
  private volatile int failureStatus = 404;
  private volatile String failureBody = NOT_FOUND;
  private long nowNanos;
  private String url;

  @BeforeEach
  void startRegistry() throws IOException {
    url = startServer("http", HttpServer.create(ADDRESS, 0));
    bodiesByTarget.put("/schemas/ids/1", Map.of("schema", "{}", "schemaType", "JSON"));
  }

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void resolvesAvroReferencesOnceAndCachesTheSchema() {
    String record =
        "{\"type\": \"record\", \"name\": \"%s\", \"fields\": [{\"name\": \"f\", \"type\":"
            + " \"%s\"}]}";
    var leaf = Map.of("name", "Leaf", "subject", "a b/c", "version", 2);
    var middle = Map.of("name", "Middle", "subject", "middle", "version", 1);
    bodiesByTarget.put(
        "/subjects/a%20b%2Fc/versions/2?deleted=true",
        Map.of("schema", record.formatted("Leaf", "long")));
    bodiesByTarget.put(
        "/subjects/middle/versions/1?deleted=true",
        Map.of("schema", record.formatted("Middle", "Leaf"), "references", List.of(leaf)));
    bodiesByTarget.put(
        "/schemas/ids/2",
        Map.of("schema", record.formatted("Root", "Middle"), "references", List.of(middle, leaf)));
    SchemaRegistry registry = createRegistry(url, Map.of());

    WriterSchema.Avro avro = (WriterSchema.Avro) registry.findSchema(2);

    assertThat(avro.schema().getField("f").schema().getField("f").schema().getName())
        .isEqualTo("Leaf");
    assertThat(registry.findSchema(2)).isSameAs(avro);
    assertThat(authorizations).hasSize(3);
  }

  @Test
  void asksForProtobufDescriptors() {
    var field = FieldDescriptorProto.newBuilder().setName("f").setNumber(1).setTypeName("Leaf");
    var day =
        FieldDescriptorProto.newBuilder()
            .setName("day")
            .setNumber(2)
            .setType(FieldDescriptorProto.Type.TYPE_ENUM)
            .setTypeName(".google.type.DayOfWeek");
    var root =
        FileDescriptorProto.newBuilder()
            .addDependency("leaf.proto")
            .addDependency("google/type/dayofweek.proto")
            .addMessageType(
                DescriptorProto.newBuilder().setName("Root").addField(field).addField(day));
    var leaf =
        FileDescriptorProto.newBuilder()
            .addMessageType(DescriptorProto.newBuilder().setName("Leaf"));
    var references = List.of(Map.of("name", "leaf.proto", "subject", "leaf", "version", 1));
    bodiesByTarget.put("/schemas/ids/2", Map.of("schema", "text", "schemaType", "PROTOBUF"));
    bodiesByTarget.put(
        "/schemas/ids/2?format=serialized",
        Map.of("schema", root.build().toByteArray(), "references", references));
    bodiesByTarget.put(
        "/subjects/leaf/versions/1?format=serialized&deleted=true",
        Map.of("schema", leaf.build().toByteArray()));

    var protobuf = (WriterSchema.Protobuf) createRegistry(url, Map.of()).findSchema(2);

    assertThat(
            protobuf
                .file()
                .getMessageTypes()
                .getFirst()
                .findFieldByName("f")
                .getMessageType()
                .getFile()
                .getName())
        .isEqualTo("leaf.proto");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 302, 401, 403, 404, 429, 500})
  void neverConcludesThatASchemaIsAbsentFromAnotherAnswer(int status) {
    failureStatus = status;
    failureBody = "<html>private</html>";
    SchemaRegistry registry = createRegistry(url, Map.of());
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> registry.findSchema(2))
          .isInstanceOf(SchemaUnavailableException.class)
          .hasMessageContaining("status=" + status)
          .hasMessageNotContaining("private");
      nowNanos += Duration.ofHours(1).toNanos();
    }
    assertThat(registry.findSchema(1)).isEqualTo(new WriterSchema.Json());
  }

  @Test
  void waitsForAReplicaBeforeItReportsAnAbsence() {
    SchemaRegistry registry = createRegistry(url, Map.of());
    assertThatThrownBy(() -> registry.findSchema(200))
        .hasMessageContaining("has no schema with id=200");
    nowNanos += SchemaRegistry.REPLICATION_TIMEOUT.toNanos();
    assertThat(registry.findSchema(200)).isNull();
    assertThat(registry.findSchema(300)).isNull();
    nowNanos += Duration.ofMinutes(2).toNanos();
    assertThatThrownBy(() -> registry.findSchema(400))
        .isInstanceOf(SchemaUnavailableException.class);
  }

  @Test
  void doesNotCountAnOutageAsAnAbsence() {
    SchemaRegistry registry = createRegistry(url, Map.of());
    assertUnavailableFor(registry, 200, 2);
    failureStatus = 503;
    assertUnavailableFor(registry, 200, 12);
    failureStatus = 404;
    assertUnavailableFor(registry, 200, 10);
    assertThat(registry.findSchema(200)).isNull();
  }

  @Test
  void waitsLongerForTheIdAfterTheLastOneOfALaggingRegistry() {
    Object schema = bodiesByTarget.get("/schemas/ids/1");
    bodiesByTarget.put("/schemas/ids/100", schema);
    SchemaRegistry registry = createRegistry(url, Map.of());
    assertUnavailableFor(registry, 99, 10);
    assertThat(registry.findSchema(99)).isNull();
    assertUnavailableFor(registry, 102, 15);
    bodiesByTarget.put("/schemas/ids/102", schema);
    assertThat(registry.findSchema(102)).isNotNull();
  }

  @Test
  void takesAForbiddenAdjacentIdToExist() {
    servers
        .getFirst()
        .createContext(
            "/schemas/ids/3",
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(403, -1);
              }
            });
    SchemaRegistry registry = createRegistry(url, Map.of());
    assertUnavailableFor(registry, 2, 10);
    assertThat(registry.findSchema(2)).isNull();
  }

  @Test
  void rejectsAStrayIdAlthoughEveryTenthRequestFails() {
    AtomicInteger requestCount = new AtomicInteger();
    servers
        .getFirst()
        .createContext(
            "/schemas/ids/",
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(
                    requestCount.incrementAndGet() % 10 == 0 ? 503 : 404, 0);
                exchange.getResponseBody().write(NOT_FOUND.getBytes(UTF_8));
              }
            });
    SchemaRegistry registry = createRegistry(url, Map.of());
    assertUnavailableFor(registry, 200, 10);
    assertThat(registry.findSchema(200)).isNull();
  }

  @Test
  void repeatsAFailedProbeOfTheIdsBelowAStrayId() {
    HttpServer server = servers.getFirst();
    server.createContext(
        "/schemas/ids/199",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(503, -1);
          }
        });
    SchemaRegistry registry = createRegistry(url, Map.of());
    assertUnavailableFor(registry, 200, 2);
    server.removeContext("/schemas/ids/199");
    assertUnavailableFor(registry, 200, 10);
    assertThat(registry.findSchema(200)).isNull();
  }

  @Test
  void rejectsANewIdOnceTheRegistryHasPassedIt() {
    SchemaRegistry registry = createRegistry(url, Map.of());
    assertUnavailableFor(registry, 2, 14);
    bodiesByTarget.put("/schemas/ids/3", bodiesByTarget.get("/schemas/ids/1"));
    assertUnavailableFor(registry, 2, 10);
    assertThat(registry.findSchema(2)).isNull();
  }

  @Test
  void rejectsANewIdAfterItsTimeout() {
    SchemaRegistry registry = createRegistry(url, Map.of());
    for (int minute = 0; minute < 10; minute += 2) {
      assertThatThrownBy(() -> registry.findSchema(2)).hasMessageContaining("rejected after 600 s");
      nowNanos += Duration.ofMinutes(2).toNanos();
    }
    assertThat(registry.findSchema(2)).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "A stray ID up to 64 above the registry's last holds results for 10 minutes",
      withExceptions = SchemaUnavailableException.class)
  void rejectsAStrayIdAboveTheLastOneAfterTenSeconds() {
    SchemaRegistry registry = createRegistry(url, Map.of());
    assertUnavailableFor(registry, 29, 10);
    assertThat(registry.findSchema(29)).isNull();
  }

  @Test
  void probesNoAdjacentIdsForFurtherStrayIds() {
    SchemaRegistry registry = createRegistry(url, Map.of());
    assertUnavailableFor(registry, -1, 10);
    assertThat(registry.findSchema(-1)).isNull();
    authorizations.clear();

    assertThat(registry.findSchema(306_116)).isNull();
    assertThat(authorizations).as("requests").hasSizeLessThanOrEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "A registry that lags by 10 minutes rejects messages",
      withExceptions = AssertionError.class)
  void rejectsNoMessageWhileTheRegistryLagsByTenMinutes() {
    assertWaitsForSchema(2, 120);
  }

  @Test
  void rejectsNoMessageWhileTheRegistryLagsByNineSchemas() {
    assertWaitsForSchema(10, 2);
  }

  @Test
  @ExpectedToFail(
      value = "A registry that lags by over 64 schemas for 10 s rejects messages",
      withExceptions = AssertionError.class)
  void rejectsNoMessageWhileTheRegistryLagsBy65Schemas() {
    assertWaitsForSchema(66, 2);
  }

  /** The registry lacks {@code schemaId} for five retry intervals. */
  private void assertWaitsForSchema(int schemaId, int retryIntervalSeconds) {
    SchemaRegistry registry = createRegistry(url, Map.of());
    for (int attempt = 0; attempt < 6; attempt++) {
      assertThatThrownBy(() -> registry.findSchema(schemaId), "attempt=%d", attempt)
          .isInstanceOf(SchemaUnavailableException.class);
      nowNanos += Duration.ofSeconds(retryIntervalSeconds).toNanos();
    }
    bodiesByTarget.put("/schemas/ids/" + schemaId, bodiesByTarget.get("/schemas/ids/1"));

    assertThat(registry.findSchema(schemaId)).isNotNull();
  }

  @Test
  void fetchesAReusedSchemaIdAgainFromARecreatedRegistry() {
    SchemaRegistry registry = createRegistry(url, Map.of());
    registry.findSchema(1);
    bodiesByTarget.put(
        "/schemas/ids/1",
        Map.of("schema", "{\"type\": \"record\", \"name\": \"Row\", \"fields\": []}"));
    nowNanos += Duration.ofHours(1).toNanos();

    assertThat(createRegistry(url, Map.of()).findSchema(1)).isInstanceOf(WriterSchema.Avro.class);
    assertThat(registry.findSchema(1)).as("cached schema").isInstanceOf(WriterSchema.Avro.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {404, 503})
  void keepsACachedSchemaThatTheRegistryCannotConfirm(int status) {
    SchemaRegistry registry = createRegistry(url, Map.of());
    WriterSchema schema = registry.findSchema(1);
    bodiesByTarget.clear();
    failureStatus = status;
    for (int hour = 0; hour < 3; hour++) {
      nowNanos += Duration.ofHours(1).toNanos();
      assertThat(registry.findSchema(1)).isSameAs(schema);
    }
  }

  @Test
  void asksTheOtherUrlsForASchemaThatOneLacks() throws IOException {
    HttpServer lagging = HttpServer.create(ADDRESS, 0);
    String laggingUrl = startServer("http", lagging) + "/empty";
    assertThat(createRegistry(laggingUrl + "," + url, Map.of()).findSchema(1)).isNotNull();
  }

  @Test
  void usesTheNextUrlWhileOneRefusesConnections() throws IOException {
    String stoppedUrl = startServer("http", HttpServer.create(ADDRESS, 0));
    servers.getLast().stop(0);

    assertThatThrownBy(() -> createRegistry(stoppedUrl, Map.of()).findSchema(1))
        .hasMessageContaining("ConnectException");
    assertThat(createRegistry(stoppedUrl + "," + url + "/", Map.of()).findSchema(1)).isNotNull();
  }

  @Test
  void sendsCredentialsOnlyToTheRegistryOfTheirFile(@TempDir Path directory) throws IOException {
    String otherUrl = startServer("http", HttpServer.create(ADDRESS, 0));
    Path file =
        Files.write(
            directory.resolve("kafka.properties"),
            List.of(
                "bootstrap.servers=kafka:1",
                "schema.registry.url=" + url,
                "basic.auth.user.info=a:b"));
    EndpointSettings settings = new EndpointSettings(null, List.of(file), () -> true);

    for (String urls : List.of(url, otherUrl, otherUrl + "," + url)) {
      settings.findSchemaRegistry(new KafkaEndpoint("topic", null, null, null, urls)).findSchema(1);
    }
    createRegistry(url, Map.of("schema.registry.url", url, "bearer.auth.token", "t")).findSchema(1);

    assertThat(authorizations).containsExactly("Basic YTpi", "null", "null", "Bearer t");
    assertThatThrownBy(() -> createRegistry(url, Map.of("bearer.auth.token", "t")))
        .hasMessageContaining("no schema.registry.url");
  }

  @Test
  void trustsTheConfiguredCertificateOnly(@TempDir Path directory) throws Exception {
    Path store = directory.resolve("registry.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    new ProcessBuilder(
            keytool,
            "-genkeypair",
            "-keyalg",
            "EC",
            "-dname",
            "CN=registry",
            "-ext",
            "san=ip:127.0.0.1",
            "-storepass",
            "secret",
            "-keystore",
            store.toString())
        .start()
        .waitFor();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(store.toFile(), "secret".toCharArray()), "secret".toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    HttpsServer server = HttpsServer.create(ADDRESS, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    String secureUrl = startServer("https", server);
    Map<String, Object> properties =
        Map.of(
            "schema.registry.url",
            secureUrl,
            "schema.registry.ssl.truststore.location",
            store.toString(),
            "schema.registry.ssl.truststore.password",
            "secret");

    assertThatThrownBy(() -> createRegistry(secureUrl, Map.of()).findSchema(1))
        .hasMessageContaining("SSLHandshakeException");
    assertThat(createRegistry(secureUrl, properties).findSchema(1)).isNotNull();
  }

  @Test
  void omitsAFailingUrlFromTheRestOfAProbe() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server = HttpServer.create(ADDRESS, 0);
    server.createContext(
        "/schemas",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.sendResponseHeaders(408, -1);
          exchange.close();
        });
    SchemaRegistry registry = createRegistry(url + "," + startServer("http", server), Map.of());

    assertUnavailableFor(registry, 5_000, 10);

    assertThat(registry.findSchema(5_000)).isNull();
    assertThat(requestCount).hasValueLessThan(12);
  }

  @Test
  void finishesAProbeDespiteARateLimit() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server = HttpServer.create(ADDRESS, 0);
    server.createContext(
        "/schemas",
        exchange -> {
          if (requestCount.incrementAndGet() % 50 == 0) {
            exchange.sendResponseHeaders(429, -1);
            exchange.close();
          } else {
            handleRequest(exchange);
          }
        });
    SchemaRegistry registry = createRegistry(startServer("http", server), Map.of());

    assertUnavailableFor(registry, 5_000, 10);

    assertThat(registry.findSchema(5_000)).isNull();
  }

  private void assertUnavailableFor(SchemaRegistry registry, int schemaId, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second += 2) {
      assertThatThrownBy(() -> registry.findSchema(schemaId))
          .isInstanceOf(SchemaUnavailableException.class);
      nowNanos += Duration.ofSeconds(2).toNanos();
    }
  }

  private SchemaRegistry createRegistry(String urls, Map<String, Object> properties) {
    return new SchemaRegistry(
        RegistryConnection.parseUrls(urls), new RegistryConnection(properties), () -> nowNanos);
  }

  private String startServer(String scheme, HttpServer server) {
    servers.add(server);
    server.createContext("/", this::handleRequest);
    server.start();
    return scheme + "://127.0.0.1:" + server.getAddress().getPort();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      authorizations.add(String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
      Object body = bodiesByTarget.get(exchange.getRequestURI().toString());
      byte[] bytes =
          body == null ? failureBody.getBytes(UTF_8) : JsonMapper.shared().writeValueAsBytes(body);
      exchange.getResponseHeaders().add("Location", url + "/schemas/ids/1");
      exchange.sendResponseHeaders(body == null ? failureStatus : 200, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
