package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.CSV_HEADER;
import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static dev.ridethrough.verification.ingest.CountingJob.createHeaders;
import static dev.ridethrough.verification.ingest.CountingJob.formatHistory;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.http.ApiResponse;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The identity, the responses and the hold of a named producer, over HTTP. */
class ProducerRequestsIT {
  private static final String TIMEOUT_SETTING = "producer_timeout: 4s";

  private final CountingJob job =
      CountingJob.submitJob(
          SharedCluster.getCluster().getGateway(0),
          SharedCluster.createJobName("requests"),
          TIMEOUT_SETTING);

  @AfterEach
  void deleteJob() {
    job.close();
  }

  @Test
  void refusesRepeatWithCorrectedContentTypeUntilItHasNewSequence() {
    String body = formatHistory(0, 1);
    job.gateway()
        .postRecords(job.name(), "application/x-ndjson", body, createHeaders("p", 0))
        .requireStatus(422);

    job.postCsv(body, createHeaders("p", 0)).requireStatus(409);
    job.postCsv(body, createHeaders("p", 1)).requireStatus(200);

    job.closeWindows(HISTORY_MILLIS + 2_000);
    assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(2);
  }

  @Test
  void repeatsResponseAfterAddedColumnHasMadeRecordValid() {
    String body =
        """
        {"id": 1, "ts": %d, "amount": 1}
        {"id": 2, "ts": %d, "amounts": 1}
        """
            .formatted(HISTORY_MILLIS, HISTORY_MILLIS + 60_000);
    Supplier<JsonNode> attempt =
        () ->
            job.gateway()
                .postRecords(job.name(), "application/x-ndjson", body, createHeaders("p", 0))
                .requireStatus(422)
                .parseJson()
                .get("rejected");
    JsonNode rejections = attempt.get();

    job.addColumn("amounts: BIGINT", TIMEOUT_SETTING);

    assertThat(attempt.get()).isEqualTo(rejections);
  }

  @Test
  void countsAnonymousBodyOnceWhenIts422IsRetriedOnAnotherGateway() {
    String body = formatHistory(0) + "7,yesterday,1\n";
    job.postCsv(body).requireStatus(422);

    JsonNode retry =
        job.selectGateway(SharedCluster.getCluster().getGateway(1))
            .postCsv(body)
            .requireStatus(409)
            .parseJson();
    job.closeWindows(HISTORY_MILLIS + 2_000);

    assertThat(retry.get("detail").asString()).contains("rejection_status=200");
    assertThat(job.waitForRowCount(HISTORY_MILLIS)).isOne();
  }

  @Test
  void listsRejectionsWithTheRequestedStatusAndThenCountsEqualBodiesSeparately() {
    String body = formatHistory(0) + "7,yesterday,1\n";
    String path = job.getPath("/records?rejection_status=");

    job.gateway().sendPost(path + 204, "text/csv", body).requireStatus(400);
    for (int index = 0; index < 2; index++) {
      JsonNode reply =
          job.gateway().sendPost(path + 200, "text/csv", body).requireStatus(200).parseJson();
      assertThat(reply.at("/rejected/0/index").asInt()).isOne();
    }
    job.closeWindows(HISTORY_MILLIS + 2_000);

    assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(2);
  }

  @Test
  void repeatsResponseAfterAddedColumnHasMadeTheBodyUnacceptable() {
    String body = CountingJob.formatCsv(HISTORY_MILLIS, System.currentTimeMillis() + 3_600_000);
    String contentType = "text/csv; source-columns=3";
    IntFunction<ApiResponse> attempt =
        sequence ->
            job.gateway().postRecords(job.name(), contentType, body, createHeaders("p", sequence));
    String firstBody = attempt.apply(0).requireStatus(422).body();

    job.addColumn("region: BIGINT", TIMEOUT_SETTING);

    attempt.apply(1).requireStatus(412);
    assertThat(attempt.apply(0).requireStatus(422).body()).isEqualTo(firstBody);
  }

  @Test
  void deletesOnlyTheNamedInstanceOfAProducer() throws IOException {
    for (int instance = 1; instance <= 2; instance++) {
      job.postCsv(
              CSV_HEADER,
              "Producer-Id",
              "p",
              "Producer-Instance",
              "run-" + instance,
              "Producer-Watermark",
              Long.toString(instance * 1_000L))
          .requireStatus(200);
    }

    try (Socket socket = sendHead("DELETE", "/producers/p", "Producer-Instance: run-1")) {
      assertThat(readStatusLine(socket)).contains(" 204 ");
    }

    assertThat(
            job.gateway().getJobStatus(job.name()).get("producers").findValuesAsString("watermark"))
        .contains("1970-01-01T00:00:02Z")
        .doesNotContain("1970-01-01T00:00:01Z");
  }

  @Test
  void createsNoJobForSubmissionThatIsDelayedPastItsDeletion() {
    String name = SharedCluster.createJobName("delayed");
    String jobFile =
        job.gateway()
            .sendGet(job.getPath("/definition"))
            .parseJson()
            .get("definition")
            .asString()
            .replace(job.name(), name);
    Function<String, ApiResponse> attempt =
        id -> job.gateway().sendPost("/v1/jobs", "application/yaml", jobFile, "Submission-Id", id);
    attempt.apply("first").requireStatus(201);
    attempt.apply("first").requireStatus(409);
    job.gateway().deleteJob(name).requireStatus(204);

    attempt.apply("first").requireStatus(404);
    attempt.apply("second").requireStatus(201);
    job.gateway().deleteJob(name).requireStatus(204);
  }

  @Test
  void refusesProducerIdThatIsNotAscii() throws IOException {
    try (Socket socket = startRequest("東京-1", 0)) {
      assertThat(readStatusLine(socket)).contains(" 400 ");
    }
  }

  @Test
  void keepsHoldDuringSlowUpload() throws IOException, InterruptedException {
    byte[] chunk = "1,%d,1\n".formatted(HISTORY_MILLIS).repeat(500).getBytes(UTF_8);
    job.postCsv(CSV_HEADER, "Producer-Id", "p", "Producer-Watermark", Long.toString(HISTORY_MILLIS))
        .requireStatus(200);

    try (Socket socket = startRequest("p", CSV_HEADER.length() + 60 * chunk.length)) {
      socket.getOutputStream().write(CSV_HEADER.getBytes(UTF_8));
      job.postCsv(formatHistory(9_000, 9_001)).requireStatus(200);
      for (int index = 0; index < 60; index++) {
        socket.getOutputStream().write(chunk);
        Thread.sleep(100);
      }

      assertThat(readStatusLine(socket)).contains(" 200 ");
    }
  }

  @Test
  void respondsToConsecutiveRejectionsAsRangesOnRequest() {
    job.closeWindows(HISTORY_MILLIS);

    JsonNode reply =
        job.postCsv(
                formatHistory(-1, -2, -3, 0, -4) + "7,yesterday,1\n",
                "Prefer",
                "wait=10, rejection-ranges")
            .requireStatus(422)
            .parseJson();

    assertThat(
            reply
                .get("rejected")
                .valueStream()
                .map(
                    range ->
                        range.get("index")
                            + "+"
                            + range.get("count")
                            + " "
                            + range.get("reason").asString()))
        .containsExactly("0+3 late", "4+1 late", "5+1 invalid");
  }

  private Socket startRequest(String producerId, int bodyBytes) throws IOException {
    return sendHead(
        "POST",
        "/records",
        "Content-Type: text/csv",
        "Content-Length: " + bodyBytes,
        "Producer-Id: " + producerId);
  }

  private Socket sendHead(String method, String path, String... headers) throws IOException {
    URI url = job.gateway().getBaseUrl();
    Socket socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout(30_000);
    String head =
        String.join(
            "\r\n",
            method + " " + job.getPath(path) + " HTTP/1.1",
            "Host: " + url.getAuthority(),
            String.join("\r\n", headers),
            "\r\n");
    socket.getOutputStream().write(head.getBytes(UTF_8));
    return socket;
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }
}
