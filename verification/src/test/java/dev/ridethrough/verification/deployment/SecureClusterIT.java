package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.generator.Credentials;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.PortRange;
import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three machines, each with a broker, a gateway and a small worker, under TLS. */
class SecureClusterIT {
  @TempDir private static Path directory;
  private static Path credentials;
  private static PortRange ports;
  private static List<Machine> machines;

  @BeforeAll
  static void startMachines() {
    credentials = directory.resolve("credentials");
    Commands.runCli("credentials", "create", credentials.toString()).requireSuccess();
    ports = PortRange.reserveRange();
    machines =
        Machine.createMachines(
            directory,
            ports.getBasePort(),
            "--gateways=1",
            "--worker-java-options=-Xmx96m",
            "--credentials=" + credentials);
    machines.forEach(Machine::joinCluster);
    Waits.waitUntil(
        "all nodes", Duration.ofMinutes(3), () -> machines.stream().allMatch(Machine::isReady));
  }

  @AfterAll
  static void stopMachines() {
    machines.forEach(Machine::close);
    ports.close();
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

  @Test
  void requiresTokenOnWorkersAndGateways() {
    for (String role : List.of("worker", "gateway")) {
      URI url = machines.getFirst().getUrl(role);
      ApiClient anonymous =
          new ApiClient(url, new Credentials(null, credentials.resolve("ca.pem")));

      anonymous.sendGet("/metrics").requireStatus(401);
      anonymous.sendGet("/healthz").requireStatus(200);
      createClient(url, "read").sendGet("/metrics").requireStatus(200);
    }
  }

  @Test
  void refusesKafkaClientWithoutCertificate() {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            Machine.formatBootstrapServers(ports.getBasePort()),
            "security.protocol",
            "SSL",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            credentials.resolve("ca.pem").toString(),
            "request.timeout.ms",
            3000,
            "default.api.timeout.ms",
            3000);
    try (Admin admin = Admin.create(properties)) {
      assertThatThrownBy(() -> admin.listTopics().names().get())
          .isInstanceOf(ExecutionException.class);
    }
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

  private static ApiClient createClient(URI url, String right) {
    return new ApiClient(url, new Credentials(readToken(right), credentials.resolve("ca.pem")));
  }

  private static String readToken(String right) {
    return TestFiles.readText(credentials.resolve(right + ".token")).strip();
  }
}
