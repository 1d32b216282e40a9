package dev.ridethrough.verification.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands job, ingest and results on a running cluster. */
class CommandLineIT {
  private static final String HEADER = "id,site,ts,amount\n";
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final LocalCluster cluster = SharedCluster.getCluster();
  private final ApiClient gateway = cluster.getGateway(0);
  private final String job = SharedCluster.createJobName("cli");

  @TempDir Path directory;

  @AfterEach
  void deleteJob() {
    gateway.deleteJob(job);
  }

  @Test
  void runsJobFromSubmissionToCancellation() throws Exception {
    String jobFile = writeFile("job.yaml", SampleJob.formatJobFile(job));
    assertThat(Commands.runCli("job", "explain", jobFile).requireSuccess().stdout())
        .contains(SampleJob.QUERY);
    runCli("job", "submit", jobFile).requireSuccess();
    assertThat(runCli("job", "list").stdout()).contains(job);

    String input =
        writeFile(
            "a.csv",
            """
            \uFEFFAMOUNT,Site,ts,id,extra\r
            1.5,"Zoë, east",2023-11-14T23:13:21+01:00,1,x\r
            \r
            2,north,1700000000,2,x\r
            0.25,"Zoë, east",1700000002000,3,x\r
            """);
    Commands.Result load = runIngest(input, "--close-windows");
    assertThat(load.exitCode()).isEqualTo(3);
    assertThat(load.stdout())
        .contains("Accepted 2 records", "1 invalid", "line 4", "epoch_seconds");
    Waits.waitUntil(
        "the rejected list has the record",
        TIMEOUT,
        () ->
            gateway.sendGet("/v1/jobs/" + job + "/rejected").body().contains("2,north,1700000000"));

    assertThat(runCli("results", job, SampleJob.QUERY, "--format=csv").stdout())
        .contains("2023-11-14T22:13:20Z,2023-11-14T22:13:30Z,\"Zoë, east\",1.75,exact")
        .hasLineCount(2);
    JsonNode results =
        new JsonMapper()
            .readTree(runCli("results", job, SampleJob.QUERY, "--format=json").stdout());
    assertThat(results.at("/0/groups/0/rows/0/amount").asDouble()).isEqualTo(1.75);
    assertThat(runCli("job", "status", job).stdout())
        .contains("2023-11-14T22:13:30Z", "Backup mode");

    Files.writeString(Path.of(input), "7,north,1700000003000,4,x\n", StandardOpenOption.APPEND);
    assertThat(runIngest(input).stderr()).contains("counted twice");

    runCli("job", "cancel", job).requireSuccess();
    assertThat(runCli("job", "status", job).stderr()).contains("does not exist").hasLineCount(1);
  }

  @Test
  void countsFileSortedByKeyOnceAcrossKillAndReruns() throws Exception {
    gateway.submitJob(SampleJob.formatJobFile(job));
    int windowCount = 2000;
    StringBuilder text = new StringBuilder(HEADER);
    for (int id = 0; id < 10; id++) {
      for (long step = 0; step < 2 * windowCount; step++) {
        text.append("%d,a,%d,1\n".formatted(id, SampleJob.START_MILLIS + step * 5000 + id));
      }
    }
    String input = writeFile("a.csv", text.toString());
    Process interrupted = startCli("ingest", job, input, formatStateOption());
    try {
      Waits.waitUntil(
          "the first windows close",
          TIMEOUT,
          () -> gateway.getJobStatus(job).hasNonNull("closed_until"));
    } finally {
      interrupted.destroyForcibly().waitFor();
    }

    assertThat(runIngest(input).requireSuccess().stdout()).contains("Accepted 40,000 records");
    assertThat(runIngest(input, "--close-windows").requireSuccess().stdout())
        .contains("Accepted 40,000 records, 40,000 of them in an earlier run");
    String otherState = "--state-dir=" + directory.resolve("other-state");
    assertThat(runCli("ingest", job, input, otherState).requireSuccess().stdout())
        .contains("Accepted 40,000 records.");
    assertThat(runCli("results", job, SampleJob.QUERY, "--format=csv").stdout().lines().skip(1))
        .hasSize(windowCount)
        .allMatch(line -> line.contains(",a,20.00,exact,"));
  }

  @Test
  void admitsOneOfSeveralConcurrentLoadsThatShareARecord() throws Exception {
    gateway.submitJob(SampleJob.formatJobFile(job));
    List<String> files = new ArrayList<>();
    for (int id = 1; id <= 3; id++) {
      files.add(writeFile(id + ".csv", HEADER + "0,a,5,1\n" + id + ",a,5,1\n"));
    }

    List<Commands.Result> loads =
        files.stream()
            .gather(
                Gatherers.mapConcurrent(
                    files.size(),
                    file -> runCli("ingest", job, file, "--state-dir=" + file + "-state")))
            .toList();

    assertThat(loads)
        .filteredOn(load -> load.exitCode() != 0)
        .hasSize(2)
        .allMatch(load -> load.stderr().contains("line 2: another load"));
    runIngest(writeFile("other.csv", HEADER + "4,a,5,1\n"), "--close-windows").requireSuccess();
    assertThat(runCli("results", job, SampleJob.QUERY, "--format=csv").stdout())
        .contains(",a,3.00,exact,");
  }

  /** The 64 MB lie in two panes, so most batches are in flight together. */
  @Test
  void countsConcurrentBatchesOnceAcrossKill() throws Exception {
    gateway.submitJob(SampleJob.formatJobFile(job));
    StringBuilder text = new StringBuilder("note," + HEADER);
    for (int id = 0; id < 64_000; id++) {
      text.append(
          "%s,%d,a,%d,1\n".formatted("n".repeat(1000), id, SampleJob.START_MILLIS + id % 16_000));
    }
    String input = writeFile("a.csv", text.toString());
    Process interrupted = startCli("ingest", job, input, formatStateOption());
    try {
      Waits.waitUntil(
          "a batch of the second group is answered",
          TIMEOUT,
          () ->
              gateway.getJobStatus(job).at("/producers/0/next_sequence").asInt(0) > 6
                  || !interrupted.isAlive());
    } finally {
      interrupted.destroyForcibly().waitFor();
    }

    assertThat(runIngest(input, "--close-windows").requireSuccess().stdout())
        .contains("Accepted 64,000 records");
    assertThat(runCli("results", job, SampleJob.QUERY, "--format=csv").stdout())
        .contains(",a,40000.00,exact,", ",a,24000.00,exact,");
  }

  @Test
  void followsNewWindowsAndReportsLateRecords() throws Exception {
    gateway.submitJob(SampleJob.formatJobFile(job));
    Process follower = startCli("results", job, SampleJob.QUERY, "--follow");
    try {
      String input =
          writeFile("a.json", "[{\"id\":1,\"site\":\"a\",\"ts\":75000,\"amount\":4.25}]");
      runIngest(input, "--close-windows").requireSuccess();
      Waits.waitUntil("the window is printed", TIMEOUT, () -> readOutput().contains("4.25  exact"));
    } finally {
      follower.destroyForcibly().waitFor();
    }
    Commands.Result load = runIngest(writeFile("b.csv", HEADER + "1,a,85000,1\n1,a,75000,1\n"));
    assertThat(load.stdout()).contains("Accepted 1 record", "1 late", "b.csv, line 3");
  }

  @Test
  void reportsFailingExpressionInDryRun() throws Exception {
    gateway
        .submitJob(SampleJob.formatJobFile(job).replace("SUM(amount)", "SUM(100 / id)"))
        .requireStatus(201);

    Commands.Result dryRun =
        runIngest(writeFile("a.csv", HEADER + "1,a,5,1\n0,a,5,1\n"), "--dry-run");

    assertThat(dryRun.exitCode()).isEqualTo(3);
    assertThat(dryRun.stdout()).contains("1 invalid", "line 3", "division by zero");
  }

  @Test
  void printsEveryGivenKeyAndWindowsBefore1970AndReportsWriteError() {
    gateway
        .submitJob(
            SampleJob.formatJobFile(job)
                .replace("TUMBLE", "HOP")
                .replace("(ts),", "(ts), INTERVAL '5' SECOND,"))
        .requireStatus(201);
    gateway
        .postRecords(job, "text/csv", HEADER + "1,a,1,1\n2,b,1,1\n3,Zürich,1,1\n")
        .requireStatus(200);
    gateway.postWatermark(job, 10_000);
    Waits.waitUntil(
        "both windows have a result",
        TIMEOUT,
        () -> gateway.listResults(job, SampleJob.QUERY, -5_000).size() == 2);
    List<String> redirected = new ArrayList<>(List.of("sh", "-c", "exec \"$@\" >/dev/full", "sh"));
    redirected.addAll(buildCommand("results", job, SampleJob.QUERY));

    String table =
        runCli("results", job, SampleJob.QUERY, "--key=site=Zürich", "--key=site=a").stdout();
    Commands.Result truncated = Commands.runCommand(redirected, Map.of());

    SoftAssertions.assertSoftly(
        softly -> {
          softly
              .assertThat(table)
              .contains("Zürich", " a ", "1969-12-31T23:59:55Z")
              .hasLineCount(5);
          softly.assertThat(truncated.exitCode()).isEqualTo(1);
          softly.assertThat(truncated.stderr()).contains("the output is incomplete");
        });
  }

  @Test
  void stopsFollowingRedefinedQuery() throws Exception {
    gateway.submitJob(SampleJob.formatJobFile(job));
    Process follower = startCli("results", job, SampleJob.QUERY, "--follow");
    try {
      gateway.postRecords(job, "text/csv", HEADER + "1,a,1,1\n");
      gateway.postWatermark(job, 10_000);
      Waits.waitUntil("the window is printed", TIMEOUT, () -> readOutput().contains("exact"));

      gateway
          .updateJob(
              job,
              "?discard=" + SampleJob.QUERY,
              SampleJob.formatJobFile(job).replace("SUM(amount) AS amount", "MAX(amount) AS peak"))
          .requireStatus(200);

      assertThat(follower.waitFor(TIMEOUT)).isTrue();
      assertThat(follower.exitValue()).isEqualTo(1);
      assertThat(readOutput()).contains("redefined");
    } finally {
      follower.destroyForcibly().waitFor();
    }
  }

  private String writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text).toString();
  }

  private String readOutput() {
    try {
      return Files.readString(directory.resolve("output"));
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  private String formatStateOption() {
    return "--state-dir=" + directory.resolve("state");
  }

  private Commands.Result runIngest(String... arguments) {
    return runCli(
        Stream.concat(Stream.of("ingest", formatStateOption(), job), Stream.of(arguments))
            .toArray(String[]::new));
  }

  private Commands.Result runCli(String... arguments) {
    return Commands.runCommand(buildCommand(arguments), Map.of("LC_ALL", "C"));
  }

  private Process startCli(String... arguments) throws IOException {
    return new ProcessBuilder(buildCommand(arguments))
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("output").toFile())
        .start();
  }

  private List<String> buildCommand(String... arguments) {
    return Commands.buildCliCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--url=" + cluster.formatGatewayUrls()))
            .toList());
  }
}
