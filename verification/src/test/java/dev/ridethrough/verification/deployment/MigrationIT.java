package dev.ridethrough.verification.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Directories;
import dev.ridethrough.verification.cluster.PortRange;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.EventStream;
import dev.ridethrough.verification.http.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Starts on a directory of release 0.1.0. Its {@link CountingJob} has a finished window, a late
 * record, a sink without servers, and one batch in the open window, which broker-0 lacks because it
 * was dead.
 */
class MigrationIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern SAMPLE_PORT = Pattern.compile("\\b211(\\d\\d)\\b");

  /** The last event ID that release 0.1.0 sent. */
  private static final String EVENT_ID = "ea0c01bd-03f5-649d-8738-cc00cb74a87d.r15.1704067200000";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsJobResultsAndOpenWindow(boolean losesFirstDisk, @TempDir Path directory)
      throws IOException {
    try (PortRange ports = PortRange.reserveRange();
        Machine machine = unpackSample(directory.resolve("data"), ports.getBasePort())) {
      if (losesFirstDisk) {
        Directories.deleteTree(machine.directory().resolve("broker-0"));
      }
      machine.startCluster();
      ApiClient gateway = new ApiClient(machine.getUrl("gateway"));

      JsonNode oldResult = gateway.listResults(CountingJob.NAME, CountingJob.QUERY).getFirst();
      assertThat(oldResult.get("version").asLong()).isZero();
      assertThat(oldResult.get("closed_at").asString()).isEqualTo("2027-01-08T10:24:10.936Z");
      JsonNode rejected = gateway.sendGet("/v1/jobs/counting/rejected").parseJson();
      assertThat(rejected.at("/rejected/0/rejected_at").asString())
          .isEqualTo("2027-01-08T10:24:11.017Z");

      // The first batch repeats the one in the sample.
      CountingJob job = new CountingJob();
      if (!losesFirstDisk) {
        job.sendBatch(gateway);
      } else {
        job.skipBatch();
      }
      job.sendBatch(gateway);
      job.closeWindow(gateway);
      job.assertCountedOnce(gateway);
      String streamPath = ApiClient.getResultsPath(CountingJob.NAME, CountingJob.QUERY) + "/stream";
      try (EventStream stream = gateway.openEventStream(streamPath, "Last-Event-ID", EVENT_ID)) {
        assertThat(stream.takeEvent(TIMEOUT).parseJson().get("version").asLong())
            .isGreaterThanOrEqualTo(15);
      }

      Waits.waitUntil(
          "sink_error",
          TIMEOUT,
          () ->
              gateway
                  .getJobStatus(CountingJob.NAME)
                  .path("sink_error")
                  .toString()
                  .contains("ridethrough.default=true"));
      Path kafkaLog = machine.directory().resolve("broker-1/log");
      assertThat(kafkaLog.resolve("users-results-0/00000000000000000000.log")).isNotEmptyFile();
      assertThat(kafkaLog).isDirectoryNotContaining("glob:**/ridethrough.*");
    }
  }

  @Test
  void secondUpgradeKeepsKafkaLogThatItHasNotCopied(@TempDir Path directory) throws IOException {
    try (PortRange ports = PortRange.reserveRange();
        Machine machine = unpackSample(directory.resolve("data"), ports.getBasePort())) {
      machine.startCluster();
      machine.stopNodes();

      // The rollback copies the old directory over the upgraded one.
      unpackSample(machine.directory(), ports.getBasePort());
      Commands.Result refusal =
          Commands.runCli("cluster", "start", "--data-dir=" + machine.directory());
      machine.stopNodes();
      assertKafkaLogsExist(machine);
      assertThat(refusal.exitCode()).isNotZero();
      assertThat(refusal.stderr()).contains("of an earlier upgrade");

      // The rollback replaces the directory, but one broker keeps its upgraded disk.
      for (String name : List.of("broker-0", "broker-1", "witness", "logs")) {
        Directories.deleteTree(machine.directory().resolve(name));
      }
      unpackSample(machine.directory(), ports.getBasePort());
      Directories.deleteTree(machine.directory().resolve("broker-2/log"));
      Process start =
          new ProcessBuilder(
                  Commands.buildCliCommand(
                      List.of("cluster", "start", "--data-dir=" + machine.directory())))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      try {
        Waits.waitUntil(
            "the reply of broker-2",
            TIMEOUT,
            () ->
                Files.exists(machine.directory().resolve("logs/broker-0.log"))
                    && machine
                        .readLog("broker")
                        .matches("(?s).*(migration has finished|is not migrating).*"));
        assertKafkaLogsExist(machine);
      } finally {
        start.destroyForcibly().onExit().join();
      }
    }
  }

  @Test
  void refusesABrokerListThatIsShortenedAfterTheFirstStart(@TempDir Path directory)
      throws Exception {
    try (PortRange ports = PortRange.reserveRange();
        Machine machine = unpackSample(directory.resolve("data"), ports.getBasePort())) {
      Path brokerDirectory = machine.directory().resolve("broker-0");
      Path outputFile = directory.resolve("broker.out");
      String servers =
          Json.MAPPER
              .readTree(machine.directory().resolve("cluster.json"))
              .get("bootstrap_servers")
              .asString();
      String allServers = servers + ",127.0.0.1:" + (ports.getBasePort() + 50);
      // The launcher may first build the distribution, which the timeouts below exclude.
      Commands.runCli("--version").requireSuccess();

      runBrokerUntil(
          brokerDirectory,
          allServers,
          outputFile,
          () -> Files.exists(brokerDirectory.resolve("migrating.json")));
      runBrokerUntil(
          brokerDirectory,
          servers,
          outputFile,
          () -> TestFiles.readText(outputFile).matches("(?s).*(Migrating|error: ).*\\n"));

      assertThat(outputFile).content().contains("the upgrade began with 4 brokers");
      assertKafkaLogsExist(machine);
    }
  }

  private static void runBrokerUntil(
      Path directory, String servers, Path outputFile, BooleanSupplier condition)
      throws IOException {
    List<String> arguments =
        List.of(
            "broker",
            "--data-dir=" + directory,
            "--listen=" + servers.split(",", -1)[0],
            "--bootstrap-servers=" + servers);
    Process broker =
        new ProcessBuilder(Commands.buildCliCommand(arguments))
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      Waits.waitUntil("the broker's start", TIMEOUT, condition);
    } finally {
      broker.destroyForcibly().onExit().join();
    }
  }

  private static void assertKafkaLogsExist(Machine machine) {
    for (String broker : List.of("broker-0", "broker-1")) {
      assertThat(machine.directory().resolve(broker, "log/ridethrough.control-0"))
          .isNotEmptyDirectory();
    }
  }

  private static Machine unpackSample(Path directory, int basePort) throws IOException {
    Files.createDirectories(directory);
    Commands.runChecked(
        "tar", "-xzf", "src/test/resources/cluster-0.1.0.tar.gz", "-C", directory.toString());
    Path descriptor = directory.resolve("cluster.json");
    Files.writeString(
        descriptor,
        SAMPLE_PORT
            .matcher(Files.readString(descriptor))
            .replaceAll(port -> Integer.toString(basePort + Integer.parseInt(port.group(1)))));
    // The release derived Kafka's cluster ID from the brokers' addresses.
    String servers = Json.MAPPER.readTree(descriptor).get("bootstrap_servers").asString();
    UUID id = UUID.nameUUIDFromBytes(("cluster@" + servers).getBytes(UTF_8));
    for (int index = 0; index < 3; index++) {
      Files.writeString(
          directory.resolve("broker-" + index, "log/meta.properties"),
          "cluster.id=" + new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits()));
    }
    return new Machine(directory, List.of());
  }
}
