package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.PortRange;
import dev.ridethrough.verification.cluster.StockKafka;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import dev.ridethrough.verification.http.Json;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Imports from the directory of a Kafka broker in which commit 9f0999b9 kept its log. The job
 * {@code counting} got its batches over HTTP and has a sink, and the job {@code source} read them
 * from a topic. Each has a finished and an open window of two batches.
 */
class LogImportIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long START_MILLIS = Instant.parse("2024-01-01T00:00:00Z").toEpochMilli();
  private static final long WINDOW_MILLIS = 10_000;
  private static final long LAST_BATCH_MILLIS = START_MILLIS + 15_000;
  private static final int ROWS_PER_BATCH = 100;

  @TempDir private Path directory;
  private PortRange ports;
  private StockKafka kafka;
  private Machine machine;
  private String defaultKafkaOption;

  @BeforeEach
  void unpackSample() throws IOException {
    Commands.runChecked(
        "tar", "-xzf", "src/test/resources/kafka-log-9f0999b9.tar.gz", "-C", directory.toString());
    ports = PortRange.reserveRange();
    kafka =
        new StockKafka(
            directory,
            ports.getBasePort() + 100,
            1,
            Map.of("log.retention.ms", "-1", "offsets.retention.minutes", "100000000"));
    machine = new Machine(directory.resolve("cluster"), List.of());
    defaultKafkaOption =
        "--external-kafka-config="
            + Files.write(
                directory.resolve("default.properties"),
                List.of(
                    "bootstrap.servers=" + kafka.getBootstrapServers(),
                    "ridethrough.default=true"));
  }

  @AfterEach
  void stopProcesses() {
    try (var _ = ports;
        var _ = kafka) {
      machine.close();
    }
  }

  @Test
  void keepsResultsOpenWindowsResponsesAndKafkaPositions() throws IOException {
    startBrokers(3);
    assertRefused(runImport(), "ridethrough.default=true");
    runImport(defaultKafkaOption).requireSuccess();
    machine.startCluster("--gateways=1", "--workers=1", defaultKafkaOption);
    runImport(defaultKafkaOption).requireSuccess();
    ApiClient gateway = new ApiClient(machine.getUrl("gateway"));

    JsonNode oldResult = gateway.listResults("counting", CountingJob.QUERY).getFirst();
    assertThat(readSink()).containsExactly(summarizeResult(oldResult));

    // The first batch repeats the last one in the sample.
    String body = formatBatch("%d,%d\n");
    for (String sequence : List.of("3", "4")) {
      ApiResponse response =
          gateway.postRecords(
              "counting",
              "text/csv",
              "id,ts\n" + body + "invalid,0\n",
              "Producer-Id",
              "test",
              "Producer-Sequence",
              sequence);
      assertThat(response.requireStatus(422).parseJson().get("accepted").asInt())
          .isEqualTo(ROWS_PER_BATCH);
    }
    produceBatch(gateway);

    for (String job : List.of("counting", "source")) {
      gateway.postWatermark(job, START_MILLIS + 2 * WINDOW_MILLIS).requireStatus(200);
      gateway.waitForExactResult(job, CountingJob.QUERY, START_MILLIS + WINDOW_MILLIS);
      assertThat(gateway.listResults(job, CountingJob.QUERY))
          .extracting(result -> result.at("/groups/0/rows/0/row_count").asInt())
          .containsExactly(2 * ROWS_PER_BATCH, 3 * ROWS_PER_BATCH);
    }
    assertRevisesOnlyWindowThatWasOpen(gateway);
    List<String> expectedMessages =
        gateway.listResults("counting", CountingJob.QUERY).stream()
            .map(LogImportIT::summarizeResult)
            .toList();
    Waits.waitUntil(
        "the sink's second result", TIMEOUT, () -> readSink().containsAll(expectedMessages));
    assertThat(readSink()).isEqualTo(expectedMessages);
  }

  /**
   * Byte 7 of a batch is in its base offset, which has no checksum, and byte 70 in its first
   * record.
   */
  @ParameterizedTest
  @CsvSource({"7, Kafka returned offset=1", "70, corrupt (stored crc"})
  void refusesACorruptLedgerBatch(int byteIndex, String expectedText) throws IOException {
    startBrokers(1);
    try (var ledgers = Files.newDirectoryStream(directory.resolve("kafka-0/log"), "*.ledger-0")) {
      for (Path ledger : ledgers) {
        try (var segment =
            new RandomAccessFile(ledger.resolve("00000000000000000000.log").toFile(), "rw")) {
          segment.seek(byteIndex);
          int value = segment.read();
          segment.seek(byteIndex);
          segment.write(value ^ 1);
        }
      }
    }

    assertRefused(runImport(defaultKafkaOption), expectedText);
  }

  /** The job {@code source} states no {@code allowed_lateness}, so it gets today's default. */
  private void assertRevisesOnlyWindowThatWasOpen(ApiClient gateway) throws IOException {
    String format = "{\"id\": 0, \"ts\": %d}\n";
    produceMessages(format.formatted(START_MILLIS) + format.formatted(LAST_BATCH_MILLIS));
    Supplier<List<Integer>> rowCounts =
        () ->
            gateway.listResults("source", CountingJob.QUERY).stream()
                .map(result -> result.at("/groups/0/rows/0/row_count").asInt())
                .toList();
    Waits.waitUntil(
        "the revision", TIMEOUT, () -> rowCounts.get().contains(3 * ROWS_PER_BATCH + 1));
    assertThat(rowCounts.get()).containsExactly(2 * ROWS_PER_BATCH, 3 * ROWS_PER_BATCH + 1);
  }

  private void produceMessages(String lines) throws IOException {
    Path file = Files.writeString(directory.resolve("messages"), lines);
    Commands.runChecked(
        "kcat", "-P", "-b", kafka.getBootstrapServers(), "-t", "events", "-l", file.toString());
  }

  private void startBrokers(int brokerCount) {
    kafka.startAllBrokers();
    machine.startCluster(
        "--brokers=" + brokerCount,
        "--gateways=0",
        "--workers=0",
        "--base-port=" + ports.getBasePort());
  }

  private Commands.Result runImport(String... options) {
    String brokers =
        Json.MAPPER
            .readTree(machine.directory().resolve("cluster.json"))
            .get("bootstrap_servers")
            .asString();
    List<String> arguments =
        new ArrayList<>(List.of("log", "import", "--bootstrap-servers=" + brokers));
    arguments.add("--kafka-bootstrap-servers=" + kafka.getBootstrapServers());
    arguments.addAll(List.of(options));
    return Commands.runCli(arguments.toArray(String[]::new));
  }

  /** Follows the batch with an invalid message, whose rejection shows that all have been read. */
  private void produceBatch(ApiClient gateway) throws IOException {
    produceMessages(formatBatch("{\"id\": %d, \"ts\": %d}\n") + "marker\n");
    Waits.waitUntil(
        "the marker's rejection",
        TIMEOUT,
        () -> gateway.sendGet("/v1/jobs/source/rejected").body().contains("marker"));
  }

  private List<String> readSink() {
    return Commands.runChecked(
            "kcat", "-C", "-e", "-b", kafka.getBootstrapServers(), "-t", "results")
        .stdout()
        .lines()
        .map(line -> summarizeResult(Json.MAPPER.readTree(line)))
        .toList();
  }

  private static String summarizeResult(JsonNode result) {
    return Stream.of("window_start", "version", "closed_at", "groups")
        .map(result::get)
        .toList()
        .toString();
  }

  private static String formatBatch(String rowFormat) {
    return IntStream.range(0, ROWS_PER_BATCH)
        .mapToObj(id -> rowFormat.formatted(id, LAST_BATCH_MILLIS))
        .collect(Collectors.joining());
  }

  private static void assertRefused(Commands.Result result, String expectedText) {
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr()).contains("error: ", expectedText);
  }
}
