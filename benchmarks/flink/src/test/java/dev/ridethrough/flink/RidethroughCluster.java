package dev.ridethrough.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs cases on real processes, through the launcher and the HTTP API. */
final class RidethroughCluster implements AutoCloseable {
  /** {@code refusal} is the error of the submission or of a record, or else empty. */
  record Outcome(String refusal, List<String> warnings, List<Map<String, String>> rows) {}

  private static final String BASE_PORT = System.getenv().getOrDefault("BASE_PORT", "18100");
  private static final Duration RESULT_TIMEOUT = Duration.ofMinutes(2);
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Path dataDirectory;
  private final String gatewayUrl;

  RidethroughCluster(Path dataDirectory) throws IOException, InterruptedException {
    this.dataDirectory = dataDirectory;
    runCommand(
        "start --skip-warm-up --racks 1 --brokers 1 --gateways 1 --workers 1 --base-port "
            + BASE_PORT);
    gatewayUrl =
        JSON.readTree(dataDirectory.resolve("cluster.json"))
            .get("nodes")
            .valueStream()
            .filter(node -> node.get("role").asString().equals("gateway"))
            .findFirst()
            .orElseThrow()
            .get("url")
            .asString();
  }

  Outcome runCase(ScriptCase scriptCase) throws IOException, InterruptedException {
    String name = "line" + scriptCase.lineNumber();
    String script =
        """
        SET 'pipeline.name' = '%s';
        SET 'table.local-time-zone' = '%s';
        %s WITH ('partition_key' = 'id', 'partitions' = '2', 'mode' = 'backfill');
        CREATE MATERIALIZED VIEW q AS %s;
        """
            .formatted(
                name,
                scriptCase.getTimeZone(),
                scriptCase.formatSource(),
                scriptCase.formatQuery());
    JsonNode submission = sendRequest("POST", "jobs", "application/yaml", script);
    if (submission.has("detail")) {
      return new Outcome(submission.get("detail").asString(), List.of(), List.of());
    }
    String job = "jobs/" + name;
    try {
      JsonNode response =
          sendRequest(
              "POST",
              job + "/records",
              "application/x-ndjson",
              Files.readString(ScriptCase.RECORDS));
      if (!response.path("rejected").isEmpty() || response.has("detail")) {
        return new Outcome(response.toString(), List.of(), List.of());
      }
      closeWindows(job);
      return new Outcome(
          "",
          submission.path("warnings").valueStream().map(JsonNode::asString).toList(),
          readRows(job));
    } finally {
      sendRequest("DELETE", job, "application/json", "");
    }
  }

  private void closeWindows(String job) throws IOException, InterruptedException {
    sendRequest(
        "POST",
        job + "/watermark",
        "application/json",
        "{\"timestamp\": \"2024-11-30T00:00:00Z\"}");
    Instant deadline = Instant.now().plus(RESULT_TIMEOUT);
    while (true) {
      JsonNode status = sendRequest("GET", job, "application/json", "");
      if (status.path("exact_until").asString("").compareTo("2024-11-15") > 0) {
        return;
      }
      assertThat(Instant.now()).as("status=%s", status).isBefore(deadline);
      Thread.sleep(20);
    }
  }

  private List<Map<String, String>> readRows(String job) throws IOException, InterruptedException {
    List<Map<String, String>> rows = new ArrayList<>();
    for (JsonNode result :
        sendRequest("GET", job + "/queries/q/results?limit=1000", "application/json", "")
            .get("results")) {
      for (JsonNode group : result.get("groups")) {
        for (JsonNode values : group.get("rows")) {
          Map<String, String> row = new TreeMap<>();
          row.put("window_start", result.get("window_start").asString());
          row.put("window_end", result.get("window_end").asString());
          for (JsonNode columns : List.of(group.get("key"), values)) {
            columns.forEachEntry((name, value) -> row.put(name, formatValue(value)));
          }
          row.remove("grouping_id");
          rows.add(row);
        }
      }
    }
    return rows;
  }

  private static String formatValue(JsonNode value) {
    return value.isNumber()
        ? value.decimalValue().stripTrailingZeros().toString()
        : value.isString() ? value.asString() : value.toString();
  }

  private JsonNode sendRequest(String method, String path, String contentType, String body)
      throws IOException, InterruptedException {
    HttpResponse<String> response =
        client.send(
            HttpRequest.newBuilder(URI.create(gatewayUrl + "/v1/" + path))
                .header("Content-Type", contentType)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isIn(200, 201, 204, 400, 422);
    return JSON.readTree(response.body());
  }

  private void runCommand(String arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("../../ridethrough", "cluster"));
    command.addAll(List.of(arguments.split(" ")));
    command.add("--data-dir=" + dataDirectory);
    Path output = dataDirectory.resolveSibling("launcher.log");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    int exitCode = process.waitFor();
    assertThat(exitCode).as(Files.readString(output)).isZero();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    runCommand("stop");
  }
}
