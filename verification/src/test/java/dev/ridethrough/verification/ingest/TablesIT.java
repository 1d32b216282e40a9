package dev.ridethrough.verification.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Tables from HTTP, files and Kafka, and the joins with them. */
class TablesIT {
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String SOURCE =
      """
      source:
        name: readings
        columns: {meter_id: VARCHAR, ts: TIMESTAMP, energy_wh: BIGINT}
        partition_key: meter_id
        event_time: ts
        partitions: 4
      """;
  private static final String WINDOW =
      "TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))";
  private static final String METERS =
      """
      tables:
        meters:
          columns: {meter_id: VARCHAR, transformer_id: INT, multiplier: INT, since: TIMESTAMP}
          primary_key: meter_id
          valid_from: since
      """;
  private static final String LOAD_QUERY =
      """
        load:
          sql: >
            SELECT window_start, window_end, t.feeder_id, SUM(r.energy_wh * m.multiplier) AS value
            FROM %s AS r
            JOIN meters FOR SYSTEM_TIME AS OF r.ts AS m ON r.meter_id = m.meter_id
            LEFT JOIN transformers FOR SYSTEM_TIME AS OF r.ts AS t ON m.transformer_id = t.transformer_id
            GROUP BY window_start, window_end, t.feeder_id
      """
          .formatted(WINDOW);
  private static final String TRANSFORMERS =
      "  transformers: {columns: {transformer_id: INT, feeder_id: INT}, primary_key:"
          + " transformer_id%s}\n";
  private static final String METER_HEADER = "meter_id,transformer_id,multiplier,since\n";

  private final LocalCluster cluster = SharedCluster.getCluster();
  private final ApiClient gateway = cluster.getGateway(0);
  private final String job = SharedCluster.createJobName("tables");
  @TempDir private Path directory;

  @AfterEach
  void deleteJob() {
    gateway.deleteJob(job);
  }

  @Test
  void joinsEachRecordWithTheRowsOfItsEventTime() {
    gateway
        .submitJob(formatJob(METERS + TRANSFORMERS.formatted(""), LOAD_QUERY))
        .requireStatus(201);
    JsonNode first =
        changeRows(
            "meters", METER_HEADER + "a,1,1,\nb,2,10,\nc,9,1,\na,2,1," + (START_MILLIS + 5_000));
    changeRows("transformers", "transformer_id,feeder_id\n1,100\n2,200");
    sendReadings("a,0,1", "a,5000,2", "b,1000,4", "c,0,8", "unknown,0,16");
    JsonNode second =
        changeRows("meters", METER_HEADER + "b,1,1,", "Producer-Id", "p", "Producer-Sequence", "0");
    gateway
        .sendPost(
            getRowsPath("meters") + "?action=delete", "application/json", "[{\"meter_id\": \"c\"}]")
        .requireStatus(200);
    sendReadings("b,5000,32", "b,5001,64", "c,6000,128");

    assertThat(first.toString()).isEqualTo("{\"accepted\":4,\"effective_at\":null}");
    assertThat(second.get("effective_at").asString()).isEqualTo("2023-11-14T22:13:25.001Z");
    assertThat(
            changeRows(
                "meters", METER_HEADER + "b,1,1,", "Producer-Id", "p", "Producer-Sequence", "0"))
        .isEqualTo(second);
    assertThat(closeWindow("load", 0)).containsExactly("null=8", "100=65", "200=362");
    assertThat(cluster.getGateway(1).sendGet(getRowsPath("meters") + "?key=a").body())
        .isEqualTo(
            "{\"meter_id\":\"a\",\"transformer_id\":2,\"multiplier\":1,\"since\":\"2023-11-14T22:13:25Z\"}");
    gateway.sendGet(getRowsPath("meters") + "?key=c").requireStatus(404);
    gateway.sendGet(getRowsPath("transformers") + "?key=2").requireStatus(200);
  }

  @Test
  void refusesTheKeyPastTheLimitOfACopiedTableOnEveryGateway() {
    gateway
        .submitJob(formatJob(METERS + TRANSFORMERS.formatted(""), LOAD_QUERY))
        .requireStatus(201);
    String header = "transformer_id,feeder_id\n";
    for (int first = 0; first < 1_000_000; first += 250_000) {
      changeRows(
          "transformers",
          IntStream.range(first, first + 250_000)
              .mapToObj(id -> id + ",1\n")
              .collect(Collectors.joining("", header, "")));
    }
    String path = getRowsPath("transformers");

    for (ApiClient client : List.of(gateway, cluster.getGateway(1))) {
      assertThat(client.sendPost(path, "text/csv", header + "0,2\n-1,2").requireStatus(409).body())
          .contains("more than 1,000,000 keys");
    }
    assertThat(gateway.sendGet(path + "?key=0").body()).contains("\"feeder_id\":1");
    changeRows("transformers", header + "0,2");
    gateway.sendPost(path + "?action=delete", "text/csv", "transformer_id\n7").requireStatus(200);
    changeRows("transformers", header + "-1,2");
    gateway.sendPost(path, "text/csv", header + "7,2").requireStatus(409);
  }

  @Test
  void takesTheFirstRowsOfATableAfterAnUpdateHasAddedLogPartitions() {
    String jobFile = formatJob(METERS + TRANSFORMERS.formatted(""), LOAD_QUERY);
    gateway
        .submitJob(jobFile.replace("partitions: 4", "partitions: 4\n  log_partitions: 2"))
        .requireStatus(201);
    gateway
        .updateJob(job, "", jobFile.replace("partitions: 4", "partitions: 8\n  log_partitions: 4"))
        .requireStatus(200);

    changeRows("transformers", "transformer_id,feeder_id\n1,100");

    gateway.sendGet(getRowsPath("transformers") + "?key=1").requireStatus(200);
  }

  @Test
  void storesNothingOfRequestWithInvalidRow() {
    gateway
        .submitJob(formatJob(METERS + TRANSFORMERS.formatted(""), LOAD_QUERY))
        .requireStatus(201);

    assertThat(
            gateway
                .sendPost(getRowsPath("meters"), "text/csv", METER_HEADER + "a,1,1,\nb,x,1,")
                .requireStatus(400)
                .body())
        .contains("index=1", "transformer_id");
    assertThat(
            gateway
                .sendPost(getRowsPath("meters"), "application/x-ndjson", "{\"multiplier\": 1}")
                .requireStatus(400)
                .body())
        .contains("index=0", "primary key");
    gateway.sendGet(getRowsPath("meters") + "?key=a").requireStatus(404);
    gateway.sendGet(getRowsPath("transformers") + "?key=x").requireStatus(400);
    gateway
        .sendPost(getRowsPath("meters") + "?action=drop", "text/csv", METER_HEADER)
        .requireStatus(400);
    gateway.sendPost(getRowsPath("feeders"), "text/csv", METER_HEADER).requireStatus(404);
  }

  @Test
  void joinsAfterAggregationWithTableThatAnUpdateAddsAndTheCommandLoads() throws IOException {
    String totals =
        "SELECT window_start, window_end, meter_id, SUM(energy_wh) AS total FROM %s GROUP BY window_start, window_end, meter_id"
            .formatted(WINDOW);
    String queries = "  totals:\n    sql: " + totals + "\n";
    gateway.submitJob(formatJob("", queries)).requireStatus(201);
    sendReadings("a,0,1");
    gateway
        .updateJob(
            job,
            "",
            formatJob(
                METERS,
                queries
                    + "  scaled:\n    sql: SELECT window_start, window_end, t.meter_id, total * multiplier AS value FROM (%s) AS t JOIN meters ON t.meter_id = meters.meter_id\n"
                        .formatted(totals)))
        .requireStatus(200);
    Path rows =
        Files.writeString(
            directory.resolve("rows.csv"),
            METER_HEADER + "a,1,2,\nb,1,3,\nc,1,1,\nb,1,5," + (START_MILLIS + 19_999));
    Path keys = Files.writeString(directory.resolve("keys.json"), "[{\"meter_id\": \"c\"}]");
    Path invalid =
        Files.writeString(directory.resolve("invalid.csv"), METER_HEADER + "d,1,1,\ne,x,1,");

    assertThat(loadTable(rows.toString()).requireSuccess().stdout())
        .startsWith("Loaded 4 rows, for event times from 2023");
    loadTable("--delete", keys.toString()).requireSuccess();
    assertThat(loadTable(invalid.toString()).stderr()).contains("invalid.csv: line 3 is invalid");
    sendReadings("a,10000,1", "b,10000,10", "c,10000,100", "d,10000,100");
    assertThat(closeWindow("scaled", 10_000)).containsExactly("a=2", "b=50");
  }

  @Test
  void takesRecordsOnlyOnceItHasReadItsKafkaTable()
      throws InterruptedException, ExecutionException {
    gateway
        .submitJob(
            formatJob(
                METERS + TRANSFORMERS.formatted(", kafka: {topic: %s}".formatted(job)), LOAD_QUERY))
        .requireStatus(201);
    changeRows("meters", METER_HEADER + "a,1,1,\nb,2,1,\nc,3,1,");
    Waits.waitUntil(
        "the table's error",
        TIMEOUT,
        () -> gateway.getJobStatus(job).get("problems").toString().contains("does not exist"));
    assertThat(
            gateway
                .postRecords(job, "text/csv", "meter_id,ts,energy_wh\na,0,1")
                .requireStatus(429)
                .body())
        .contains("table=transformers");
    assertThat(gateway.getJobStatus(job).at("/producers/0/id").asString())
        .startsWith("(refused batch without Producer-Id");
    gateway
        .sendPost(getRowsPath("transformers"), "text/csv", "transformer_id,feeder_id\n1,1")
        .requireStatus(409);

    Map<String, Object> properties = Map.of("bootstrap.servers", cluster.getKafkaServers());
    try (Admin admin = Admin.create(properties);
        var producer =
            new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      admin
          .createTopics(
              List.of(new NewTopic(job, 2, (short) 1).configs(Map.of("cleanup.policy", "compact"))))
          .all()
          .get();
      for (int id = 1; id <= 3; id++) {
        producer
            .send(
                new ProducerRecord<>(
                    job, "" + id, "{\"transformer_id\": %d, \"feeder_id\": %1$d00}".formatted(id)))
            .get();
      }
      producer.send(new ProducerRecord<>(job, "3", "not JSON")).get();
      producer.send(new ProducerRecord<>(job, "3", null)).get();
      waitForRow(1, 200);
      waitForRow(2, 200);
      Waits.waitUntil(
          "no problem", TIMEOUT, () -> gateway.getJobStatus(job).get("problems").isEmpty());
      waitForRow(3, 404);
      sendReadings("a,0,1", "b,0,2", "c,0,4");
      producer.send(new ProducerRecord<>(job, "1", null)).get();
      waitForRow(1, 404);
    }
    sendReadings("a,1000,8");

    assertThat(closeWindow("load", 0)).containsExactly("null=12", "100=1", "200=2");
  }

  @Test
  void loadsAKafkaTableWithVersionsThatAnUpdateAdds() throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", cluster.getKafkaServers());
    try (Admin admin = Admin.create(properties);
        var producer =
            new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      admin.createTopics(List.of(new NewTopic(job, 1, (short) 1))).all().get();
      for (int feederId : List.of(2, 1)) {
        String row =
            "{\"transformer_id\": 1, \"feeder_id\": %d, \"since\": \"2020-01-0%1$dT00:00:00Z\"}";
        producer.send(new ProducerRecord<>(job, "1", row.formatted(feederId))).get();
      }
    }
    String query =
        "  totals:\n    sql: SELECT window_end, COUNT(*) AS total FROM %s GROUP BY window_end\n"
            .formatted(WINDOW);
    gateway.submitJob(formatJob("", query)).requireStatus(201);
    sendReadings("a,0,1");
    String tables =
        "tables:\n"
            + TRANSFORMERS
                .formatted(", valid_from: since, kafka: {topic: %s}".formatted(job))
                .replace("feeder_id: INT", "feeder_id: INT, since: TIMESTAMP");

    gateway.updateJob(job, "", formatJob(tables, query)).requireStatus(200);

    waitForRow(1, 200);
    assertThat(gateway.sendGet(getRowsPath("transformers") + "?key=1").body())
        .contains("\"feeder_id\":2");
  }

  /** A partition that has grown past the table's offset again differs only in its leader epoch. */
  @Test
  void loadsATopicAgainThatHasLostMessages() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaServers()))) {
      admin.createTopics(List.of(new NewTopic(job, 1, (short) 1))).all().get();
    }
    produceTransformers(1);
    List<Node> brokers = cluster.listNodes(Role.KAFKA);
    Path segment =
        brokers.getFirst().dataDirectory().resolve("log/" + job + "-0/00000000000000000000.log");
    long retainedBytes = Files.size(segment);
    produceTransformers(2, 3);
    String tables = METERS + TRANSFORMERS.formatted(", kafka: {topic: %s}".formatted(job));
    gateway.submitJob(formatJob(tables, LOAD_QUERY)).requireStatus(201);
    waitForRow(3, 200);

    cluster.killNodes(brokers);
    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.truncate(retainedBytes);
    }
    cluster.startNodes(brokers);
    produceTransformers(4, 5, 6);

    waitForRow(6, 200);
    waitForRow(4, 200);
    waitForRow(1, 200);
    gateway.sendGet(getRowsPath("transformers") + "?key=3").requireStatus(404);
    changeRows("meters", METER_HEADER + "a,3,1,\nb,4,1,");
    sendReadings("a,0,1", "b,0,2");
    assertThat(closeWindow("load", 0)).containsExactly("null=1", "1=2");
  }

  private void produceTransformers(int... ids) throws InterruptedException, ExecutionException {
    Map<String, Object> properties = Map.of("bootstrap.servers", cluster.getKafkaServers());
    try (var producer =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      for (int id : ids) {
        String row = "{\"transformer_id\": %d, \"feeder_id\": 1}".formatted(id);
        producer.send(new ProducerRecord<>(job, "" + id, row)).get();
      }
    }
  }

  private String formatJob(String tables, String queries) {
    return "name: %s\n%s%squeries:\n%s".formatted(job, SOURCE, tables, queries);
  }

  private String getRowsPath(String table) {
    return "/v1/jobs/%s/tables/%s/rows".formatted(job, table);
  }

  private JsonNode changeRows(String table, String csv, String... headers) {
    return gateway
        .sendPost(getRowsPath(table), "text/csv", csv, headers)
        .requireStatus(200)
        .parseJson();
  }

  private Commands.Result loadTable(String... arguments) {
    return Commands.runCli(
        Stream.concat(
                Stream.of("table", "load", "--url", cluster.formatGatewayUrls(), job, "meters"),
                Stream.of(arguments))
            .toArray(String[]::new));
  }

  private void waitForRow(int transformerId, int expectedStatus) {
    Waits.waitUntil(
        "status=%d for key=%d".formatted(expectedStatus, transformerId),
        TIMEOUT,
        () ->
            gateway.sendGet(getRowsPath("transformers") + "?key=" + transformerId).status()
                == expectedStatus);
  }

  /** A reading is a meter, its time from the start, and its energy. */
  private void sendReadings(String... readings) {
    StringBuilder csv = new StringBuilder("meter_id,ts,energy_wh\n");
    for (String reading : readings) {
      String[] fields = reading.split(",", -1);
      csv.append(
          "%s,%d,%s\n".formatted(fields[0], START_MILLIS + Long.parseLong(fields[1]), fields[2]));
    }
    Waits.waitUntil(
        "the job to take records",
        TIMEOUT,
        () -> gateway.postRecords(job, "text/csv", csv.toString()).status() == 200);
  }

  /** Returns each group as its key and its value. */
  private List<String> closeWindow(String query, long startMillis) {
    gateway.postWatermark(job, START_MILLIS + startMillis + 10_000).requireStatus(200);
    return gateway
        .waitForExactResult(job, query, START_MILLIS + startMillis)
        .get("groups")
        .valueStream()
        .map(
            group ->
                group.get("key").iterator().next().asString("null")
                    + "="
                    + group.at("/rows/0/value"))
        .toList();
  }
}
