package dev.ridethrough.verification.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Updates of a backfill, through the CLI and through HTTP. */
class JobUpdateIT {
  private static final long START_MILLIS = 1_700_000_040_000L;
  private static final String HEADER = "id,site,ts,amount\n";
  private static final String JOB_FILE =
      """
      name: %s
      source:
        name: sales
        columns: {id: BIGINT, site: VARCHAR, ts: TIMESTAMP, amount: INT}
        partition_key: id
        event_time: ts
        watermark_delay: 1h
        partitions: 4
      error_budget: 1%%
      queries:
      """;

  private final LocalCluster cluster = SharedCluster.getCluster();
  private final ApiClient gateway = cluster.getGateway(0);
  private final ApiClient otherGateway = cluster.getGateway(1);
  private final String job = SharedCluster.createJobName("update");
  private final String settings = JOB_FILE.formatted(job);
  private final String taxSettings =
      settings.replace("event_time: ts", "event_time: ts\n  optional_columns: [tax]");
  private final String totals = formatQuery("totals", "SUM(amount)", 60, "");

  @TempDir Path directory;

  @AfterEach
  void deleteJob() {
    gateway.deleteJob(job);
  }

  @Test
  void acceptsABoundaryAfterARecordFarAheadOnlyWithEffectiveAt() throws Exception {
    gateway.submitJob(settings + totals).requireStatus(201);
    postBatch(gateway, 0, HEADER + formatRow(1, "5") + formatRow(7_201, "5")).requireStatus(200);
    String yaml = settings + totals + formatQuery("counts", "COUNT(*)", 60, "");
    String file = Files.writeString(directory.resolve("job.yaml"), yaml).toString();
    String boundary = formatTime(7_260);

    assertThat(gateway.updateJob(job, "", yaml).requireStatus(409).body())
        .contains("effective_at=" + boundary);
    gateway.updateJob(job, "?effective_at=soon", yaml).requireStatus(400);

    assertThat(runCli("job", "update", file, "--effective-at", boundary).requireSuccess().stdout())
        .containsPattern("query added: counts +first window starts " + boundary);
  }

  @Test
  void addsColumnAndQueryThroughCliAndKeepsOpenWindow() throws Exception {
    String ratios = formatQuery("ratios", "SUM(100 / amount)", 10, "");
    String sink = "results: {kafka: {topic: %s}}\n".formatted(job);
    gateway.submitJob(settings + totals + ratios + sink).requireStatus(201);
    String firstBatch = HEADER + formatRow(1, "5") + formatRow(11, "") + formatRow(12, "0");
    String firstReply = postBatch(gateway, 0, firstBatch).requireStatus(422).body();
    String yaml =
        taxSettings.replace("site: VARCHAR", "tax: INT, site: VARCHAR").replace("1%", "2%")
            + totals
            + formatQuery("taxes", "SUM(amount * tax)", 4, "WHERE site <> 'b'")
            + sink.replace("{kafka", "{retention: 2d, kafka")
            + "recovery: {delay_target: 2h}\n";
    String file = Files.writeString(directory.resolve("job.yaml"), yaml).toString();

    assertThat(runCli("job", "update", file).requireSuccess().stdout())
        .contains(
            "Updated job " + job + " to version 1.",
            "retention: 1d to 2d",
            "error budget of totals: 1% to 2%")
        .containsPattern("column added: tax INT +for records from " + formatTime(20))
        .containsPattern("query added: taxes +first window starts " + formatTime(20))
        .containsPattern("query removed: ratios +last window ends " + formatTime(20));
    assertThat(runCli("job", "update", file).requireSuccess().stdout()).contains("already runs");
    assertThat(runCli("job", "status", job).stdout())
        .contains("query added: taxes", "delay target");

    assertThat(postBatch(otherGateway, 0, firstBatch).body()).isEqualTo(firstReply);
    postBatch(otherGateway, 1, HEADER + formatRow(21, "0") + formatRow(22, "10"))
        .requireStatus(200);
    String taxedRows =
        formatRow(13, "20,not-read-yet") + formatRow(23, "100,3") + formatRow(25, "1000,2");
    String taxedBatch = HEADER.replace("\n", ",tax\n") + taxedRows;
    postBatch(gateway, 2, taxedBatch).requireStatus(200);
    gateway.postWatermark(job, START_MILLIS + 60_000).requireStatus(200);

    assertThat(readValue("totals", 0)).isEqualTo(1135);
    assertThat(List.of(readValue("taxes", 20), readValue("taxes", 24)))
        .containsExactly(300L, 2000L);
    assertThat(List.of(readValue("ratios", 0), readValue("ratios", 10))).containsExactly(20L, 5L);
    assertThat(gateway.listResults(job, "taxes")).hasSize(2);
    assertThat(gateway.listResults(job, "ratios")).hasSize(2);
    JsonNode status = otherGateway.getJobStatus(job);
    assertThat(status.path("queries").findValuesAsString("name"))
        .contains("taxes")
        .doesNotContain("ratios");
    assertThat(status.path("definition").asString()).isEqualTo(yaml);
    postBatch(otherGateway, 2, taxedBatch).requireStatus(200);
    Waits.waitUntil(
        "five results in the sink", Duration.ofSeconds(60), () -> readSink().size() >= 5);
    assertThat(readSink()).hasSize(5).filteredOn(line -> line.contains("taxes")).hasSize(2);
  }

  @Test
  void changesSqlDelayAndSinkInPlace() {
    gateway.submitJob(settings + totals).requireStatus(201);
    gateway.postRecords(job, "text/csv", HEADER + formatRow(1, "5")).requireStatus(200);
    String queryId = gateway.getJobStatus(job).at("/queries/0/id").asString();
    String changed =
        settings.replace("1h", "1s") + formatQuery("totals", "SUM(2 * amount)", 60, "");

    gateway
        .updateJob(job, "", changed + "results: {kafka: {topic: %s}}\n".formatted(job))
        .requireStatus(200);
    otherGateway
        .postRecords(job, "text/csv", HEADER + formatRow(2, "1") + formatRow(61, "7"))
        .requireStatus(200);
    // With the delay of an hour, these records would close no window.
    gateway
        .postRecords(
            job,
            "text/csv",
            HEADER
                + IntStream.range(122, 132)
                    .mapToObj(second -> formatRow(second, "1"))
                    .collect(Collectors.joining()))
        .requireStatus(200);

    assertThat(List.of(readValue("totals", 0), readValue("totals", 60))).containsExactly(6L, 14L);
    assertThat(otherGateway.getJobStatus(job).at("/queries/0/id").asString()).isEqualTo(queryId);
    Waits.waitUntil(
        "two results in the sink", Duration.ofSeconds(60), () -> readSink().size() == 2);
    assertThat(gateway.updateJob(job, "", changed).requireStatus(200).body()).contains("none");
  }

  @Test
  void printsResultsOfRemovedQuery() throws Exception {
    gateway
        .submitJob(settings + totals + formatQuery("peaks", "MAX(amount)", 60, ""))
        .requireStatus(201);
    postBatch(gateway, 0, HEADER + formatRow(1, "4711")).requireStatus(200);
    gateway.postWatermark(job, START_MILLIS + 60_000).requireStatus(200);
    assertThat(readValue("peaks", 0)).isEqualTo(4711);

    gateway.updateJob(job, "", settings + totals).requireStatus(200);

    assertThat(runCli("results", job, "peaks", "--format=csv").requireSuccess().stdout())
        .contains("4711");
  }

  @Test
  void refusesConvertedRecordsThatLackAnAddedColumn() {
    gateway.submitJob(settings + totals).requireStatus(201);
    postBatch(gateway, 0, HEADER + formatRow(1, "5")).requireStatus(200);
    gateway
        .updateJob(
            job, "", taxSettings.replace("site: VARCHAR", "tax: INT, site: VARCHAR") + totals)
        .requireStatus(200);

    gateway
        .postRecords(job, "text/csv; source-columns=4", HEADER + formatRow(59, "1"))
        .requireStatus(200);
    gateway
        .postRecords(job, "text/csv; source-columns=4", HEADER + formatRow(60, "1"))
        .requireStatus(412);
    gateway
        .postRecords(job, "text/csv; source-columns=5", HEADER + formatRow(60, "1"))
        .requireStatus(200);
  }

  @Test
  void refusesOtherChangesAndReplacesQueryOnlyOnRequest() {
    String yaml = settings + totals;
    assertThat(gateway.updateJob(job, "", yaml).status()).isEqualTo(404);
    gateway.submitJob(yaml).requireStatus(201);
    postBatch(gateway, 0, HEADER + formatRow(1, "5")).requireStatus(200);
    gateway.postWatermark(job, START_MILLIS + 60_000).requireStatus(200);
    assertThat(readValue("totals", 0)).isEqualTo(5);
    String redefined = settings + formatQuery("totals", "MAX(amount)", 60, "");

    assertThat(
            gateway
                .updateJob(job, "", yaml.replace("partition_key: id", "partition_key: site"))
                .requireStatus(400)
                .body())
        .contains("line 5", "source.partition_key from 'id' to 'site'");
    assertThat(gateway.updateJob(job, "", redefined).requireStatus(400).body())
        .contains("discard=totals");
    gateway.updateJob(job, "?expected_version=x", yaml).requireStatus(400);
    gateway.updateJob(job, "?expected_version=1&discard=totals", redefined).requireStatus(409);
    assertThat(gateway.getJobStatus(job).path("version").asInt()).isZero();

    JsonNode reply =
        gateway.updateJob(job, "?discard=totals", redefined).requireStatus(200).parseJson();
    assertThat(reply.findValuesAsString("kind")).containsExactly("query_discarded", "query_added");
    assertThat(
            otherGateway
                .updateJob(job, "?expected_version=0&discard=totals", redefined)
                .parseJson())
        .isEqualTo(reply);
    postBatch(otherGateway, 1, HEADER + formatRow(61, "7") + formatRow(62, "8")).requireStatus(200);
    gateway.postWatermark(job, START_MILLIS + 120_000).requireStatus(200);
    assertThat(readValue("totals", 60)).isEqualTo(8);
    assertThat(gateway.listResults(job, "totals")).hasSize(1);
  }

  /** With the new queries' panes, the second run would cut other batches from the same file. */
  @Test
  void countsFileOnceThatIsLoadedBeforeAndAfterAnUpdate() throws Exception {
    gateway.submitJob(settings + totals).requireStatus(201);
    String rows =
        IntStream.range(0, 600)
            .mapToObj(second -> formatRow(second, "1"))
            .collect(Collectors.joining());
    String file = Files.writeString(directory.resolve("a.csv"), HEADER + rows).toString();
    runCli("ingest", job, file, "--state-dir=" + directory.resolve("first")).requireSuccess();
    String yaml =
        taxSettings.replace("amount: INT", "amount: INT, tax: INT")
            + totals
            + formatQuery("seconds", "SUM(tax)", 1, "");
    gateway.updateJob(job, "", yaml).requireStatus(200);

    runCli("ingest", job, file, "--close-windows", "--state-dir=" + directory.resolve("second"))
        .requireSuccess();

    assertThat(gateway.listResults(job, "totals"))
        .hasSize(10)
        .allMatch(result -> result.at("/groups/0/rows/0/total").asInt() == 60);
  }

  @Test
  void appliesOneOfConcurrentUpdates() {
    gateway.submitJob(settings + totals).requireStatus(201);
    List<CompletableFuture<Integer>> statuses =
        IntStream.range(0, 6)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () ->
                            cluster
                                .getGateway(index % 2)
                                .updateJob(
                                    job,
                                    "?expected_version=0",
                                    settings + formatQuery("q" + index, "COUNT(*)", 1, ""))
                                .status(),
                        Thread::startVirtualThread))
            .toList();

    List<Integer> codes = statuses.stream().map(CompletableFuture::join).toList();
    assertThat(codes).containsOnly(200, 409).containsOnlyOnce(200);
    assertThat(gateway.getJobStatus(job).at("/queries/0/name").asString())
        .isEqualTo("q" + codes.indexOf(200));
  }

  private static String formatQuery(
      String name, String aggregate, int windowSeconds, String filter) {
    return """
      %s:
        sql: >
          SELECT window_start, window_end, %s AS total
          FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '%d' SECOND)) %s
          GROUP BY window_start, window_end
    """
        .formatted(name, aggregate, windowSeconds, filter);
  }

  private static String formatRow(int second, String values) {
    return "%d,a,%d,%s\n".formatted(second, START_MILLIS + second * 1_000L, values);
  }

  private static String formatTime(int second) {
    return Instant.ofEpochMilli(START_MILLIS).plusSeconds(second).toString();
  }

  private ApiResponse postBatch(ApiClient target, int sequence, String body) {
    return target.postRecords(
        job, "text/csv", body, "Producer-Id", "p", "Producer-Sequence", Integer.toString(sequence));
  }

  private List<String> readSink() {
    List<String> command =
        List.of("kcat", "-C", "-e", "-q", "-b", cluster.getKafkaServers(), "-t", job);
    return Commands.runCommand(command, Map.of()).stdout().lines().toList();
  }

  private long readValue(String query, int startSecond) {
    return gateway
        .waitForExactResult(job, query, START_MILLIS + startSecond * 1_000L)
        .at("/groups/0/rows/0/total")
        .asLong();
  }

  private Commands.Result runCli(String... arguments) {
    return Commands.runCli(
        Stream.concat(Stream.of(arguments), Stream.of("--url=" + cluster.formatGatewayUrls()))
            .toArray(String[]::new));
  }
}
