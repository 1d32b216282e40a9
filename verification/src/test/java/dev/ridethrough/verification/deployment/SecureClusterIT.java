package dev.ridethrough.verification.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.generator.Credentials;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.PortRange;
import dev.ridethrough.verification.cluster.StockKafka;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import dev.ridethrough.verification.http.EventStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three machines, each with a broker, a gateway and a small worker, under TLS. */
class SecureClusterIT {
  private static final String ENDPOINT_JOB =
      """
      name: %s
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        %s
      error_budget: 0
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS external_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end
      %s
      """;

  @TempDir private static Path directory;
  private static Path credentials;
  private static PortRange ports;
  private static List<Machine> machines;
  private static StockKafka kafka;

  @BeforeAll
  static void startMachines() throws IOException {
    credentials = directory.resolve("credentials");
    Commands.runCli("credentials", "create", credentials.toString()).requireSuccess();
    ports = PortRange.reserveRange();
    Map<String, String> kafkaProperties = new HashMap<>(createTlsProperties());
    kafkaProperties.put("listener.security.protocol.map", "BROKER:SSL,CONTROLLER:PLAINTEXT");
    kafkaProperties.put("ssl.client.auth", "required");
    kafka = new StockKafka(directory, ports.getBasePort() + 100, 1, kafkaProperties);
    kafka.startAllBrokers();
    machines =
        Machine.createMachines(
            directory,
            ports.getBasePort(),
            "--gateways=1",
            "--worker-java-options=-Xmx96m",
            "--external-kafka-config=" + writeExternalConfig(),
            "--credentials=" + credentials);
    machines.forEach(Machine::joinCluster);
    Waits.waitUntil(
        "all nodes", Duration.ofMinutes(3), () -> machines.stream().allMatch(Machine::isReady));
    machines.getFirst().warmUpCluster();
  }

  @AfterAll
  static void stopMachines() {
    machines.forEach(Machine::close);
    kafka.close();
    ports.close();
  }

  @Test
  void warmsUpTheWorkersOfAllMachines() {
    assertThat(machines)
        .allSatisfy(
            machine -> assertThat(machine.readLog("worker")).contains("ridethrough.warm-up."));
  }

  @Test
  void runsJobWithSeparateRights() {
    URI gatewayUrl = machines.getFirst().getUrl("gateway");
    ApiClient admin = createClient(gatewayUrl, "admin");
    ApiClient reader = createClient(machines.getLast().getUrl("gateway"), "read");
    ApiClient producer = createClient(gatewayUrl, "ingest");
    CountingJob job = new CountingJob();

    producer.submitJob(CountingJob.YAML).requireStatus(403);
    admin.submitJob(CountingJob.YAML).requireStatus(201);
    reader.postRecords(CountingJob.NAME, "text/csv", "id,ts\n").requireStatus(403);
    job.sendBatch(producer);
    job.closeWindow(admin);

    job.assertCountedOnce(reader);
    producer
        .sendGet(ApiClient.getResultsPath(CountingJob.NAME, CountingJob.QUERY))
        .requireStatus(403);
  }

  /** The sink's message is no valid record, so the source shows it in its rejected list. */
  @Test
  void writesAndReadsAnExternalClusterUnderTls() {
    ApiClient admin = createClient(machines.getFirst().getUrl("gateway"), "admin");
    String endpoint =
        "{topic: external, bootstrap_servers: '%s'}".formatted(kafka.getBootstrapServers());
    admin
        .submitJob(ENDPOINT_JOB.formatted("writer", "", "results: {kafka: " + endpoint + "}"))
        .requireStatus(201);
    admin.submitJob(ENDPOINT_JOB.formatted("reader", "kafka: " + endpoint, "")).requireStatus(201);
    admin.postRecords("writer", "text/csv", "id,ts\n1,1000\n").requireStatus(200);
    admin.postWatermark("writer", 2_000).requireStatus(200);

    Waits.waitUntil(
        "the writer's result in the reader's rejected list",
        Duration.ofMinutes(2),
        () -> admin.sendGet("/v1/jobs/reader/rejected").body().contains("external_count"));
    List.of("writer", "reader").forEach(admin::deleteJob);
  }

  @Test
  void limitsANamedTokenToItsJobsUntilItIsRevoked() throws IOException {
    ApiClient admin = createClient(machines.getFirst().getUrl("gateway"), "admin");
    String secret =
        runTokenCommand("create", "north", "--rights=admin", "--job-prefix=north-").strip();
    ApiClient team =
        new ApiClient(
            machines.getLast().getUrl("gateway"),
            new Credentials(secret, credentials.resolve("ca.pem")));
    admin.submitJob(ENDPOINT_JOB.formatted("south-grid", "", "")).requireStatus(201);

    team.submitJob(ENDPOINT_JOB.formatted("north-grid", "", "")).requireStatus(201);
    team.postRecords("north-grid", "text/csv", "id,ts\n1,1000\n").requireStatus(200);
    team.postWatermark("north-grid", 2_000).requireStatus(200);
    team.waitForExactResult("north-grid", "totals", 1_000);
    assertThat(
            List.of(
                team.submitJob(ENDPOINT_JOB.formatted("south-new", "", "")),
                team.updateJob("south-grid", "", ENDPOINT_JOB.formatted("south-grid", "", "")),
                team.postRecords("south-grid", "text/csv", "id,ts\n1,1000\n"),
                team.updateJob(
                    "north-grid",
                    "",
                    ENDPOINT_JOB.formatted(
                        "north-grid",
                        "",
                        "results: {kafka: {topic: south-results, bootstrap_servers: '%s'}}"
                            .formatted(kafka.getBootstrapServers()))),
                team.deleteJob("south-grid"),
                team.sendGet("/v1/jobs/south-grid/rejected"),
                team.sendGet("/v1/jobs/south-missing"),
                team.sendGet("/metrics"),
                team.sendGet("/v1/tokens"),
                team.sendDelete("/v1/brokers/broker-0/drain")))
        .allSatisfy(response -> response.requireStatus(403));
    for (String path : List.of("/v1/jobs", "/v1/cluster")) {
      assertThat(team.sendGet(path).body()).contains("north-grid").doesNotContain("south-grid");
    }
    String query = "SELECT external_count FROM \"north-grid\".totals";
    assertThat(runPsql(secret, query, "\\dn"))
        .startsWith("1\n")
        .contains("north-grid")
        .doesNotContain("south");
    assertThat(runPsql(secret, query.replace("north", "south"))).contains("does not exist");
    assertThat(runPsql(readToken("read"), "\\dn")).contains("north-grid", "south-grid");
    assertThat(runTokenCommand("list")).contains("north-").doesNotContain(secret);

    try (EventStream stream =
        team.openEventStream(ApiClient.getResultsPath("north-grid", "totals") + "/stream")) {
      runTokenCommand("revoke", "north");
      assertThatThrownBy(() -> stream.pollEvent(Duration.ofSeconds(30)))
          .hasMessageContaining("has ended");
    }
    team.sendGet("/v1/jobs").requireStatus(401);
    assertThat(runPsql(secret, query)).contains("FATAL");
    assertThat(machines.getLast().readLog("gateway"))
        .contains("token=north method=POST path=/v1/jobs status=201 created=/v1/jobs/north-grid")
        .doesNotContain(secret);
    assertThat(machines.getFirst().readLog("gateway"))
        .contains("token=(admin.token) method=DELETE path=/v1/tokens/north status=204")
        .doesNotContain(secret);
    List.of("north-grid", "south-grid").forEach(admin::deleteJob);
  }

  @Test
  void refusesATokenThatWasRevokedWhileItsGatewayWasPaused() {
    ApiClient admin = createClient(machines.getFirst().getUrl("gateway"), "admin");
    String secret =
        runTokenCommand("create", "east", "--rights=admin", "--job-prefix=east-").strip();
    Credentials token = new Credentials(secret, credentials.resolve("ca.pem"));
    admin.submitJob(ENDPOINT_JOB.formatted("east-grid", "", "")).requireStatus(201);
    List<Function<ApiClient, ApiResponse>> requests =
        List.of(
            client -> client.deleteJob("east-grid"),
            client -> client.postRecords("east-grid", "text/csv", "id,ts\n1,1000\n"),
            client -> client.sendGet(ApiClient.getResultsPath("east-grid", "totals")));
    List<Supplier<ApiResponse>> calls = new ArrayList<>();
    for (Function<ApiClient, ApiResponse> request : requests) {
      ApiClient client = new ApiClient(machines.getLast().getUrl("gateway"), token);
      // On an open connection, the request can overtake the revocation.
      client.getJobStatus("east-grid");
      calls.add(() -> request.apply(client));
    }

    List<CompletableFuture<ApiResponse>> responses;
    EventStream stream =
        new ApiClient(machines.getLast().getUrl("gateway"), token)
            .openEventStream(ApiClient.getResultsPath("east-grid", "totals") + "/stream");
    machines.getLast().signalNode("gateway", "-STOP");
    try {
      admin.sendDelete("/v1/tokens/east").requireStatus(204);
      admin.postRecords("east-grid", "text/csv", "id,ts\n1,1000\n").requireStatus(200);
      admin.postWatermark("east-grid", 2_000).requireStatus(200);
      admin.waitForExactResult("east-grid", "totals", 1_000);
      responses =
          calls.stream()
              .map(call -> CompletableFuture.supplyAsync(call, Thread::startVirtualThread))
              .toList();
      LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
    } finally {
      machines.getLast().signalNode("gateway", "-CONT");
    }

    responses.forEach(response -> response.join().requireStatus(401));
    try (stream) {
      assertThatThrownBy(() -> stream.pollEvent(Duration.ofSeconds(30)))
          .hasMessageContaining("has ended");
    }
    admin.deleteJob("east-grid").requireStatus(204);
  }

  @Test
  void refusesUploadWhoseTokenIsRevokedByItsIdBeforeTheEndOfTheBody() throws IOException {
    URI url = machines.getFirst().getUrl("gateway");
    ApiClient admin = createClient(url, "admin");
    admin.submitJob(ENDPOINT_JOB.formatted("west-grid", "", "")).requireStatus(201);
    JsonNode token =
        admin
            .sendPost(
                "/v1/tokens",
                "application/json",
                """
                {"name": "west", "rights": ["ingest"], "job_prefix": "west-"}\
                """)
            .requireStatus(201)
            .parseJson();
    String body = "id,ts\n1,1000\n";
    var authority = new Credentials(null, credentials.resolve("ca.pem"));
    try (Socket socket =
        authority
            .createHttpClient()
            .sslContext()
            .getSocketFactory()
            .createSocket(url.getHost(), url.getPort())) {
      socket.setSoTimeout(30_000);
      socket
          .getOutputStream()
          .write(
              String.join(
                      "\r\n",
                      "POST /v1/jobs/west-grid/records HTTP/1.1",
                      "Host: " + url.getAuthority(),
                      "Authorization: Bearer " + token.get("token").asString(),
                      "Content-Type: text/csv",
                      "Content-Length: " + body.length(),
                      "Expect: 100-continue",
                      "\r\n")
                  .getBytes(UTF_8));
      var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(reader.readLine() + reader.readLine()).contains(" 100 ");

      admin.sendDelete("/v1/tokens/west", "Token-Id", "of-an-earlier-token").requireStatus(404);
      admin
          .sendDelete("/v1/tokens/west", "Token-Id", token.get("id").asString())
          .requireStatus(204);
      socket.getOutputStream().write(body.getBytes(UTF_8));

      assertThat(reader.readLine()).contains(" 401 ");
    }
    admin.deleteJob("west-grid").requireStatus(204);
  }

  /** A revocation that only the log had would end with the restore of a backup. */
  @Test
  void changesNoTokenWhileRevocationsCannotBeWritten() throws IOException {
    URI url = machines.getFirst().getUrl("gateway");
    ApiClient admin = createClient(url, "admin");
    String secret =
        runTokenCommand("create", "central", "--rights=read", "--job-prefix=central-").strip();
    ApiClient team = new ApiClient(url, new Credentials(secret, credentials.resolve("ca.pem")));
    Path revocations = credentials.resolve("revoked");
    Path movedRevocations = Files.move(revocations, directory.resolve("revoked"));
    // No user can create a file in a file.
    Files.createFile(revocations);
    try {
      String body = "{\"name\": \"other\", \"rights\": [\"read\"], \"job_prefix\": \"\"}";
      assertThat(admin.sendPost("/v1/tokens", "application/json", body).requireStatus(409).body())
          .contains("--revocations-dir");
      ApiResponse refusal = admin.sendDelete("/v1/tokens/central").requireStatus(409);

      assertThat(runTokenCommand("list")).contains("central").doesNotContain("other");
      assertThat(refusal.body()).contains("is not revoked", "--revocations-dir");
    } finally {
      Files.delete(revocations);
      Files.move(movedRevocations, revocations);
    }
    admin.sendDelete("/v1/tokens/central").requireStatus(204);
    team.sendGet("/v1/jobs").requireStatus(401);
  }

  @Test
  void requiresTokenOnEveryRole() {
    for (String role : List.of("worker", "gateway", "broker")) {
      URI url = machines.getFirst().getUrl(role);
      ApiClient anonymous =
          new ApiClient(url, new Credentials(null, credentials.resolve("ca.pem")));

      anonymous.sendGet("/metrics").requireStatus(401);
      anonymous.sendGet("/healthz").requireStatus(200);
      createClient(url, "read").sendGet("/metrics").requireStatus(200);
    }
  }

  @Test
  void refusesBrokerConnectionWithoutCertificate() {
    URI transportUrl = URI.create("https://127.0.0.1:" + (ports.getBasePort() + 6));
    assertThatThrownBy(() -> createClient(transportUrl, "admin").sendGet("/"))
        .isInstanceOf(UncheckedIOException.class);
    Waits.waitUntil(
        "the refusal",
        Duration.ofSeconds(30),
        () -> machines.getFirst().readLog("broker").contains("Empty client certificate chain"));
  }

  @Test
  void keepsTokensOutOfLogsAndProcessListings() throws IOException {
    StringBuilder text =
        new StringBuilder(Commands.runChecked("ps", "-A", "-ww", "-o", "args=").stdout());
    for (Machine machine : machines) {
      text.append(TestFiles.readText(machine.directory().resolve("cluster.json")));
      try (Stream<Path> logs = Files.list(machine.directory().resolve("logs"))) {
        logs.map(TestFiles::readText).forEach(text::append);
      }
    }

    assertThat(text)
        .contains("--credentials=" + credentials)
        .doesNotContain(readToken("admin"), readToken("read"), readToken("ingest"));
  }

  private static String runTokenCommand(String... arguments) {
    return machines.getFirst().runTokenCommand(credentials, arguments);
  }

  /** Returns standard output and standard error. */
  private static String runPsql(String token, String... statements) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("psql", "-XAt", machines.getLast().getPostgresUrl());
    Stream.of(statements).forEach(statement -> builder.command().addAll(List.of("-c", statement)));
    builder.environment().put("PGPASSWORD", token);
    return new String(
        builder.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
  }

  private static Path writeExternalConfig() throws IOException {
    List<String> lines =
        new ArrayList<>(
            List.of("bootstrap.servers=" + kafka.getBootstrapServers(), "security.protocol=SSL"));
    createTlsProperties().forEach((key, value) -> lines.add(key + "=" + value));
    return Files.write(directory.resolve("external.properties"), lines);
  }

  private static Map<String, String> createTlsProperties() {
    return Map.of(
        "ssl.keystore.type", "PKCS12",
        "ssl.keystore.location", credentials.resolve("node.p12").toString(),
        "ssl.keystore.password", "ridethrough",
        "ssl.truststore.type", "PEM",
        "ssl.truststore.location", credentials.resolve("ca.pem").toString());
  }

  private static ApiClient createClient(URI url, String right) {
    return new ApiClient(url, new Credentials(readToken(right), credentials.resolve("ca.pem")));
  }

  private static String readToken(String right) {
    return TestFiles.readText(credentials.resolve(right + ".token")).strip();
  }
}
