package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.CSV_HEADER;
import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static dev.ridethrough.verification.ingest.CountingJob.createHeaders;
import static dev.ridethrough.verification.ingest.CountingJob.formatCsv;
import static dev.ridethrough.verification.ingest.CountingJob.formatHistory;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import dev.ridethrough.verification.http.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The ingest API, and the situations in which stream processors commonly lose or block input. */
class IngestContractIT {
  private final LocalCluster cluster = SharedCluster.getCluster();
  private final CountingJob job =
      CountingJob.submitJob(cluster.getGateway(0), SharedCluster.createJobName("ingest"));
  private final CountingJob otherGateway = job.selectGateway(cluster.getGateway(1));

  @AfterEach
  void deleteJob() {
    job.close();
  }

  @Test
  void repeatsTheAnswerOnAnyGatewayAndKeepsTheRejections() {
    job.closeWindows(HISTORY_MILLIS);
    String body =
        formatCsv(HISTORY_MILLIS, HISTORY_MILLIS - 1, System.currentTimeMillis() + 90_000)
            + "7,yesterday,1\n";
    JsonNode reply =
        otherGateway.postCsv(body, createHeaders("p", 0)).requireStatus(422).parseJson();
    assertThat(reply.get("accepted").asInt()).isEqualTo(1);
    assertThat(
            reply
                .get("rejected")
                .valueStream()
                .map(r -> r.get("index") + r.get("reason").asString()))
        .containsExactly("1late", "2future", "3invalid");

    job.postCsv(formatHistory(1), createHeaders("p", 0)).requireStatus(200);
    job.closeWindows(HISTORY_MILLIS + 2_000);
    assertThat(job.postCsv(body, createHeaders("p", 0)).parseJson()).isEqualTo(reply);
    assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(2);
    List<JsonNode> kept = job.listRejected();
    assertThat(kept).hasSize(3);
    assertThat(kept.getLast().get("record").asString()).isEqualTo("7,yesterday,1");
    assertThat(kept.getLast().get("producer_id").asString()).isEqualTo("p");
  }

  @Test
  void rejectsARenamedColumnAndWarnsOfOneThatNoJsonRecordHas() {
    String body = "{\"id\": 1, \"ts\": %d, \"quantity\": 5}".formatted(HISTORY_MILLIS);
    assertThat(
            job.gateway()
                .postRecords(job.name(), "application/x-ndjson", body)
                .requireStatus(422)
                .body())
        .contains("amount", "'quantity'", "source.optional_columns");
    JsonNode reply =
        job.gateway()
            .postRecords(
                job.name(),
                "application/x-ndjson",
                "{\"id\": 1, \"ts\": %d}\n".formatted(HISTORY_MILLIS).repeat(100))
            .requireStatus(200)
            .parseJson();

    assertThat(reply.get("warnings").get(0).asString()).contains("amount");
    assertThat(job.postCsv(formatHistory(1)).parseJson().propertyNames())
        .containsExactly("accepted");
  }

  @Test
  void storesNothingOfARefusedRequest() {
    ApiClient gateway = job.gateway();
    String body = formatHistory(0);
    List<ApiResponse> responses =
        List.of(
            job.postCsv("id,amount\n1,1\n").requireStatus(400),
            job.postCsv(body, "Producer-Sequence", "1").requireStatus(400),
            job.postCsv(body, createHeaders("p", -1)).requireStatus(400),
            job.postCsv(body, createHeaders("p", Long.MAX_VALUE)).requireStatus(400),
            job.postCsv(body, "Content-Encoding", "gzip").requireStatus(400),
            job.postCsv(body, "Content-Encoding", "br").requireStatus(415),
            job.postCsv(body, createHeaders("p".repeat(129), 0)).requireStatus(400),
            job.postCsv(body, "Producer-Id", "p", "Producer-Watermark", "noon").requireStatus(400),
            gateway.postRecords("missing", "text/csv", body).requireStatus(404),
            job.postCsv(body + "\n".repeat(64 << 20)).requireStatus(413),
            gateway.postRecords(job.name(), "text/xml", body).requireStatus(415),
            gateway.sendPost(job.getPath("/watermark"), "application/json", "{").requireStatus(400),
            gateway.sendPost(job.getPath("/watermark"), "application/json", "").requireStatus(400),
            gateway.sendGet(job.getPath("/rejected?cursor=1")).requireStatus(400));
    assertThat(responses)
        .allMatch(
            response -> response.getHeader("Content-Type").equals("application/problem+json"));
    job.postCsv(body).requireStatus(200);
    job.closeWindows(HISTORY_MILLIS + 2_000);
    assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(1);
  }

  @Test
  void tellsTheIngestCommandOfAnEarlierReleaseToUpgrade() {
    ApiResponse response = job.gateway().sendGet(job.getPath("/definition?plans=true"));

    assertThat(response.requireStatus(400).body()).contains("command of the cluster's release");
  }

  @Test
  void listsEveryRejectionOfAChunkedBody() throws IOException, InterruptedException {
    byte[] body =
        (CSV_HEADER + ",1700000000000,1\n".repeat(20_000)).getBytes(StandardCharsets.UTF_8);
    HttpRequest request =
        HttpRequest.newBuilder(job.gateway().getBaseUrl().resolve(job.getPath("/records")))
            .header("Content-Type", "text/csv; charset=utf-8")
            .POST(HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      String reply = client.send(request, HttpResponse.BodyHandlers.ofString()).body();
      assertThat(Json.MAPPER.readTree(reply).get("rejected").size()).isEqualTo(20_000);
    }
    assertThat(otherGateway.listRejected()).hasSize(20_000);
  }

  @Test
  void holdsWindowsForANamedProducerUntilItIsDeleted() {
    String[] headers = {"Producer-Id", "site 1/a", "Producer-Watermark", "2023-11-14T22:13:20Z"};
    job.gateway()
        .sendRequest("POST", job.getPath("/records"), new byte[0], headers)
        .requireStatus(200);
    job.postCsv(formatHistory(0, 9_000, 9_001)).requireStatus(200);
    assertThat(job.getStatus().get("holding_producer").asString()).isEqualTo("site 1/a");
    job.postCsv(formatHistory(1)).requireStatus(200);
    otherGateway.gateway().sendDelete(job.getPath("/producers/site%201%2Fa")).requireStatus(204);
    assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(2);
  }

  @Test
  void closesABackfillByEventTimeDespiteWrongClocks() {
    job.postCsv(formatCsv(System.currentTimeMillis() + 30_000)).requireStatus(200);
    for (long second = 0; second < 10; second++) {
      job.postCsv(formatHistory(second * 1_000)).requireStatus(200);
      otherGateway
          .postCsv(formatHistory(second * 1_000, 86_400_000, second * 1_000 + 1))
          .requireStatus(200);
    }
    assertThat(job.waitForRowCount(HISTORY_MILLIS + 6_000)).isEqualTo(6);
    assertThat(job.getStatus().get("mode").asString()).isEqualTo("backfill");
  }

  @Test
  void closesALiveWindowWhenInputStopsInMostlyEmptyPartitions() {
    long timeMillis = System.currentTimeMillis() + 2_000;
    job.postCsv(formatCsv(timeMillis, timeMillis + 50_000, timeMillis)).requireStatus(200);
    otherGateway.postCsv(formatCsv(timeMillis)).requireStatus(200);
    assertThat(job.waitForRowCount(timeMillis)).isEqualTo(3);
    assertThat(job.getStatus().get("mode").asString()).isEqualTo("live");
  }

  @Test
  void countsAProducerThatRestartsAtZeroAndSkipsAMalformedBatch() {
    job.postCsv(formatHistory(0, 1), createHeaders("p", 0)).requireStatus(200);
    job.postCsv(formatHistory(2, 3), createHeaders("p", 1)).requireStatus(200);
    job.postCsv(formatHistory(4, 5), createHeaders("p", 0)).requireStatus(200);
    job.postCsv("unknown\n1\n", createHeaders("p", 1)).requireStatus(400);
    job.postCsv(formatHistory(5_000, 5_001), createHeaders("p", 2)).requireStatus(200);
    assertThat(job.getStatus().at("/producers/0/next_sequence").asInt()).isEqualTo(3);
    assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(6);
  }

  @Test
  void followsSequencesUpToTheMaximum() {
    long maxSequence = Long.MAX_VALUE - 1;
    job.postCsv(formatHistory(0, 1), createHeaders("p", maxSequence - 1)).requireStatus(200);
    otherGateway
        .postCsv(formatHistory(0, 1), createHeaders("p", maxSequence - 1))
        .requireStatus(200);
    job.postCsv(formatHistory(5_000, 5_001), createHeaders("p", maxSequence)).requireStatus(200);
    assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(2);
    assertThat(job.getStatus().at("/producers/0/next_sequence").asLong()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void answersHttp10() throws IOException {
    URI url = job.gateway().getBaseUrl();
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      socket.setSoTimeout(30_000);
      socket
          .getOutputStream()
          .write("GET /healthz HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains(" 200 ", "alive");
    }
  }

  @Test
  void acceptsTheBacklogOfAProducerThatReturnsWithinItsTimeout() {
    long startMillis = System.currentTimeMillis() + 1_000;
    job.postCsv(formatCsv(startMillis, startMillis), createHeaders("p", 0)).requireStatus(200);
    Waits.sleepUntil(startMillis + 3_500);
    otherGateway
        .postCsv(
            formatCsv(startMillis, startMillis + 3_000, startMillis + 3_000), createHeaders("p", 1))
        .requireStatus(200);
    assertThat(job.waitForRowCount(startMillis)).isEqualTo(3);
  }

  @Test
  void sharesNothingWithADeletedJobOfTheSameName() {
    String body = formatHistory(0, 1, -HISTORY_MILLIS - 1);
    otherGateway.postCsv(body, createHeaders("p", 0)).requireStatus(422);
    job.closeWindows(HISTORY_MILLIS + 60_000);
    job.close();
    otherGateway.postCsv(body).requireStatus(404);
    CountingJob.submitJob(job.gateway(), job.name());
    assertThat(otherGateway.listRejected()).isEmpty();
    otherGateway.postCsv(body, createHeaders("p", 0)).requireStatus(422);
    job.closeWindows(HISTORY_MILLIS + 2_000);
    assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(2);
  }

  @Test
  void sumsPastTheRangeOfBigint() {
    job.postCsv(CSV_HEADER + "1,%d,%d\n".formatted(HISTORY_MILLIS, Long.MAX_VALUE).repeat(3))
        .requireStatus(200);
    job.closeWindows(HISTORY_MILLIS + 2_000);
    assertThat(job.waitForTotals(HISTORY_MILLIS).get("total").bigIntegerValue())
        .isEqualTo(BigInteger.valueOf(Long.MAX_VALUE).multiply(BigInteger.valueOf(3)));
  }
}
